package fetch

import (
	"runtime"
	"time"
)

const (
	// crowded is the backlog past which a fetch asks few peers, and copies no table.
	crowded = 100 * time.Millisecond
	// A process is starved if it waits starvedWait for a processor, so many times running.
	starvedWait  = 2 * time.Millisecond
	starvedTimes = 3
	// A reply then waits about so many times as long, on its way through the process, up to a bound.
	waitsPerReply = 50
	maxStarvation = 500 * time.Millisecond
)

// starvation returns the backlog to expect if the process has more work than
// processors, and otherwise zero. It serves a fetch that has had no reply to learn from.
func starvation() time.Duration {
	backlog := maxStarvation
	for range starvedTimes {
		start := time.Now()
		runtime.Gosched()
		wait := time.Since(start)
		if wait < starvedWait {
			return 0
		}
		backlog = min(backlog, waitsPerReply*wait)
	}
	return backlog
}

// backlog returns how much later than a round trip all replies are expected.
func (r *run) backlog() time.Duration { return max(r.f.cfg.Endpoint.Backlog(), r.starvation) }
