package transport

import (
	"net/netip"
	"time"

	"github.com/larchain/tracewell/internal/base/recent"
)

const (
	// forgetPath is how long a least round trip is believed, as routes change.
	forgetPath = 10 * time.Minute
	// callersKept is more than pull at once.
	callersKept = 256
)

// paths has the least round trip to each recent caller.
type paths struct{ *recent.Map[netip.Addr, path] }

type path struct {
	rtt       time.Duration
	at, first time.Time
}

func newPaths() paths { return paths{recent.New[netip.Addr, path](callersKept)} }

// queueing takes the time from sending a piece until its caller spoke of it, and returns how much of that was spent in queues.
// The first round trips on a path cannot tell, since they may all have met the same queue.
func (ps paths) queueing(caller netip.Addr, rtt time.Duration, now time.Time) (wait time.Duration, known bool) {
	p, known := ps.Get(caller)
	if !known {
		p.first = now
	}
	if rtt <= p.rtt || now.Sub(p.at) > forgetPath {
		p.rtt, p.at = rtt, now
		ps.Put(caller, p)
	}
	return rtt - p.rtt, now.Sub(p.first) > 2*tallyTime
}
