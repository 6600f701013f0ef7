// Package runqueue tells whether this process has to queue for a processor.
package runqueue

import (
	"fmt"
	"io/fs"
	"math/big"
	"os"
	"strings"
	"time"
)

const (
	// starvedRatio is how many times as long as it runs a starved process waits. Among
	// many like it, that is so once the processor is about three quarters full.
	starvedRatio = 3
	// idleShare is the same bound for the cores themselves: with a quarter of one idle, they are not full.
	idleShare = 1.0 / (starvedRatio + 1)
	// leastSpan is the shortest time over which that is judged.
	leastSpan = time.Second
)

// A Gauge reads the kernel's counts of each thread's waits, and of each core's idle time. Where there
// are none, as off Linux, the process never seems starved. It is used by one goroutine at a time.
type Gauge struct {
	root fs.FS

	at      time.Time
	last    counts
	starved bool
}

type counts struct {
	ran, waited time.Duration
	// idle is summed over the cores that the process may use, and ticks is all the time of one.
	idle, ticks int64
	// throttled counts the times that its container has used up a quota.
	throttled string
}

// NewGauge returns the gauge of this process.
func NewGauge() *Gauge { return &Gauge{root: os.DirFS("/")} }

// Starved reports whether the process has waited far longer than it has run since it was last judged, with no idle core to be had.
// Waits alone would not do: processes that wake together wait for each other, however idle their cores are otherwise.
func (g *Gauge) Starved() bool {
	if time.Since(g.at) >= leastSpan {
		now, last := g.last, g.last
		now.ran, now.waited = g.readThreads()
		// The cores' counts are dear to read, and matter only beside such waits. So the first of those is judged over a longer span.
		if g.starved = now.ran > last.ran && now.waited-last.waited > starvedRatio*(now.ran-last.ran); g.starved {
			now.throttled = g.field("sys/fs/cgroup/cpu.stat", "nr_throttled")
			now.idle, now.ticks = g.readCores()
			g.starved = float64(now.idle-last.idle) <= idleShare*float64(now.ticks-last.ticks) || now.throttled != last.throttled
		}
		g.at, g.last = time.Now(), now
	}
	return g.starved
}

// readThreads sums the times of the threads that there are now.
func (g *Gauge) readThreads() (ran, waited time.Duration) {
	threads, _ := fs.Glob(g.root, "proc/self/task/*")
	for _, thread := range threads {
		var r, w time.Duration
		if _, err := fmt.Sscan(g.text(thread+"/schedstat"), &r, &w); err == nil {
			ran, waited = ran+r, waited+w
		}
	}
	return ran, waited
}

func (g *Gauge) readCores() (idle, ticks int64) {
	allowed, ok := new(big.Int).SetString(strings.ReplaceAll(g.field("proc/self/status", "Cpus_allowed:"), ",", ""), 16)
	for line := range strings.Lines(g.text("proc/stat")) {
		var core uint16
		var user, nice, system, unused, ioWait, irq, softIRQ, stolen int64
		if !ok || strings.HasPrefix(line, "cpu ") { // which is the sum of all
			continue
		}
		if _, err := fmt.Sscanf(line, "cpu%d %d %d %d %d %d %d %d %d", &core, &user, &nice, &system, &unused, &ioWait, &irq, &softIRQ, &stolen); err == nil && allowed.Bit(int(core)) == 1 {
			idle, ticks = idle+unused+ioWait, user+nice+system+unused+ioWait+irq+softIRQ+stolen
		}
	}
	return idle, ticks
}

// field returns the rest of a file's line that begins with a name.
func (g *Gauge) field(file, name string) string {
	_, rest, _ := strings.Cut(g.text(file), "\n"+name)
	value, _, _ := strings.Cut(rest, "\n")
	return strings.TrimSpace(value)
}

// text is empty if the kernel has no such file, or a thread has just ended.
func (g *Gauge) text(file string) string {
	text, _ := fs.ReadFile(g.root, file)
	return string(text)
}
