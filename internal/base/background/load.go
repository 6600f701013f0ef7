package background

import (
	"sync"
	"time"
)

const (
	// From crowdedPercent of a machine's time, waits for the processor show in the slowest reads.
	crowdedPercent = 40
	// loadSpan is the least time over which that is measured.
	loadSpan = 10 * time.Second
)

// cpuTicks is the time that a machine's processors have had since it started, and the part in which they were idle.
type cpuTicks struct{ all, idle uint64 }

// A gauge says whether the machine was crowded between its last two readings.
type gauge struct {
	mu      sync.Mutex
	readAt  time.Time
	ticks   cpuTicks
	crowded bool
}

var machine gauge

// Crowded reports whether clients are being served on a machine that has much else to do, so that work which can wait should.
// Other peers may be doing that, so it goes by the whole machine. It is false until [Enable], and on any system but Linux.
func Crowded() bool { return enabled.Load() && hasClients() && machine.check(time.Now(), readTicks) }

func (g *gauge) check(now time.Time, read func() cpuTicks) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if now.Sub(g.readAt) >= loadSpan {
		before := g.ticks
		g.readAt, g.ticks = now, read()
		g.crowded = 100*(g.ticks.idle-before.idle) < (100-crowdedPercent)*(g.ticks.all-before.all)
	}
	return g.crowded
}

// Stretch returns the pause between two steps of a chore, which is four times as long while [Crowded].
func Stretch(pause time.Duration) time.Duration {
	if Crowded() {
		return 4 * pause
	}
	return pause
}
