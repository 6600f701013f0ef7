package fetch

import (
	"runtime"
	"time"
)

const (
	// crowded is the backlog past which a fetch asks few peers, and copies no table.
	crowded = 100 * time.Millisecond
	// A process is starved if it waits this long for a processor, so many times running.
	starvedWait  = 2 * time.Millisecond
	starvedTimes = 3
	// starvedBacklog is taken for the backlog of a starved process, unless replies show more.
	starvedBacklog = 500 * time.Millisecond
)

// starved reports whether the process has more work than processors. It needs
// no reply to find out, so it serves a fetch that has yet to send anything.
func starved() bool {
	for range starvedTimes {
		start := time.Now()
		if runtime.Gosched(); time.Since(start) < starvedWait {
			return false
		}
	}
	return true
}

// backlog returns how much later than a round trip all replies are expected.
func (r *run) backlog() time.Duration {
	backlog := r.f.cfg.Endpoint.Backlog()
	if r.starved {
		return max(backlog, starvedBacklog)
	}
	return backlog
}
