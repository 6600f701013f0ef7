// Package runqueue tells whether this process has to queue for a processor.
package runqueue

import (
	"math/big"
	"strconv"
	"strings"
	"time"
)

// A Queue says how long a process waits for a processor.
type Queue uint8

// Among many processes like it, one waits as long as it runs once the processor is half full, and three times as long at three quarters.
const (
	// Short is anything less.
	Short Queue = iota
	// Long is as long as it runs, with under half of a core idle.
	Long
	// Starving is three times as long, with under a quarter idle.
	Starving
)

// minSpan is the shortest time over which a queue is judged.
const minSpan = time.Second

// queueOf returns the queue in which a process waits for so much time in each of work.
func queueOf(wait, work int64) Queue {
	switch {
	case wait > 3*work:
		return Starving
	case wait > work:
		return Long
	}
	return Short
}

// A Gauge reads the kernel's counts of each thread's waits, and of each core's idle time. Where there
// are none, as off Linux, the queue always seems short. It is used by one goroutine at a time.
type Gauge struct {
	root files

	at    time.Time
	last  counts
	queue Queue
}

// files gives nothing for a name that the kernel lacks, as when a thread has just ended.
type files interface {
	text(file string) string
	names(folder string) []string
}

type counts struct {
	ran, waited time.Duration
	// idle is summed over the cores that the process may use, and ticks is all the time of one.
	idle, ticks int64
	// throttled counts the times that its container has used up a quota.
	throttled string
}

// NewGauge returns the gauge of this process.
func NewGauge() *Gauge { return &Gauge{root: &kernelFiles{}} }

// Queue returns the queue since it was last judged: the shorter of what the process has met, and of what its cores' idle time explains.
// Waits alone would not do: processes that wake together wait for each other, however idle their cores are otherwise.
func (g *Gauge) Queue() Queue {
	if time.Since(g.at) < minSpan {
		return g.queue
	}
	now, last := g.last, g.last
	if now.ran, now.waited = g.readThreads(); now.ran > last.ran {
		g.queue = queueOf(int64(now.waited-last.waited), int64(now.ran-last.ran))
	} else {
		g.queue = Short
	}
	// The cores' counts are dear to read, and matter only beside such waits. So the first of those is judged over a longer span.
	if g.queue > Short {
		now.throttled = g.field("sys/fs/cgroup/cpu.stat", "nr_throttled")
		if now.idle, now.ticks = g.readCores(); now.throttled == last.throttled && now.ticks > last.ticks {
			idle := now.idle - last.idle
			g.queue = min(g.queue, queueOf(now.ticks-last.ticks-idle, idle))
		}
	}
	g.at, g.last = time.Now(), now
	return g.queue
}

// readThreads sums the times of the threads that there are now.
func (g *Gauge) readThreads() (ran, waited time.Duration) {
	for _, thread := range g.root.names("proc/self/task") {
		var times [2]int64
		readNumbers(g.root.text("proc/self/task/"+thread+"/schedstat"), times[:])
		ran, waited = ran+time.Duration(times[0]), waited+time.Duration(times[1])
	}
	return ran, waited
}

func (g *Gauge) readCores() (idle, ticks int64) {
	allowed, ok := new(big.Int).SetString(strings.ReplaceAll(g.field("proc/self/status", "Cpus_allowed:"), ",", ""), 16)
	for line := range strings.Lines(g.root.text("proc/stat")) {
		name, rest, _ := strings.Cut(line, " ")
		core, err := strconv.ParseUint(strings.TrimPrefix(name, "cpu"), 10, 16)
		if !ok || err != nil || allowed.Bit(int(core)) == 0 {
			continue
		}
		const unused, ioWait, stolen = 3, 4, 7
		var times [stolen + 1]int64
		readNumbers(rest, times[:])
		idle, ticks = idle+times[unused]+times[ioWait], 0
		for _, t := range times {
			ticks += t
		}
	}
	return idle, ticks
}

// readNumbers reads the first words of a text. One that is missing, or is no number, gives zero.
func readNumbers(text string, numbers []int64) {
	for i := range numbers {
		var word string
		word, text, _ = strings.Cut(text, " ")
		numbers[i], _ = strconv.ParseInt(word, 10, 64)
	}
}

// field returns the rest of a file's line that begins with a name.
func (g *Gauge) field(file, name string) string {
	_, rest, _ := strings.Cut(g.root.text(file), "\n"+name)
	value, _, _ := strings.Cut(rest, "\n")
	return strings.TrimSpace(value)
}
