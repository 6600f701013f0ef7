// Package runqueue tells whether this process has to queue for a processor.
package runqueue

import (
	"fmt"
	"io/fs"
	"os"
	"time"
)

const (
	// starvedRatio is how many times as long as it runs a starved process waits. Among
	// many like it, that is so once the processor is about three quarters full.
	starvedRatio = 3
	// leastSpan is the shortest time over which that is judged.
	leastSpan = time.Second
)

// A Gauge reads the kernel's count of each thread's waits. Where there is none, as off
// Linux, the process never seems starved. It is used by one goroutine at a time.
type Gauge struct {
	threads fs.FS

	at          time.Time
	ran, waited time.Duration
	starved     bool
}

// NewGauge returns the gauge of this process.
func NewGauge() *Gauge { return &Gauge{threads: os.DirFS("/proc/self/task")} }

// Starved reports whether the process has waited far longer than it has run, since it was last judged.
func (g *Gauge) Starved() bool {
	if time.Since(g.at) >= leastSpan {
		ran, waited := g.read()
		g.starved = ran > g.ran && waited-g.waited > starvedRatio*(ran-g.ran)
		g.at, g.ran, g.waited = time.Now(), ran, waited
	}
	return g.starved
}

// read sums the times of the threads that there are now.
func (g *Gauge) read() (ran, waited time.Duration) {
	threads, _ := fs.ReadDir(g.threads, ".")
	for _, thread := range threads {
		var r, w time.Duration
		text, _ := fs.ReadFile(g.threads, thread.Name()+"/schedstat") // it may just have ended
		if _, err := fmt.Sscan(string(text), &r, &w); err == nil {
			ran, waited = ran+r, waited+w
		}
	}
	return ran, waited
}
