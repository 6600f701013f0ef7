package transport

import (
	"net/netip"
	"time"

	"github.com/larchain/tracewell/internal/base/recent"
)

const (
	// toleratedQueue is the standing queue past which background replies slow down.
	toleratedQueue = 25 * time.Millisecond
	// scavengerPeriod is the least time over which a queue must stand.
	scavengerPeriod = 200 * time.Millisecond
	// lossMemory is how long a lost piece shows that the waits are a link's.
	lossMemory = 10 * time.Second
	// forgetPath is how long a least round trip is believed, as routes change.
	forgetPath = 10 * time.Minute
	// backgroundShare is the part of the link that background replies always keep.
	backgroundShare = 8
	// callersKept is more than pull at once.
	callersKept = 256
)

// A scavenger slows background replies while a queue stands on the link, so that
// the owner's other traffic, which only slows for losses, gets the link, as with LEDBAT (RFC 6817).
//
// It goes by the least wait that any caller has met in a period. So a slow or
// lying caller holds no other back. Waits for a busy processor look the same,
// but lose nothing, and are not yielded to.
type scavenger struct {
	pace  int       // zero while nothing is held back
	lost  time.Time // when a caller last found a gap
	paths *recent.Map[netip.Addr, path]

	// These are of the present period.
	start  time.Time
	least  time.Duration
	timed  bool // least is set
	sent   int  // bytes
	sentTo map[netip.Addr]int
	// first is the first caller to have told of a wait, and several says that another has.
	first   netip.Addr
	several bool
}

// A path is the least round trip to a caller, and when that was seen.
type path struct {
	rtt time.Duration
	at  time.Time
}

func newScavenger() scavenger {
	return scavenger{paths: recent.New[netip.Addr, path](callersKept), sentTo: map[netip.Addr]int{}}
}

// sending counts bytes on their way to a caller.
func (c *scavenger) sending(caller netip.Addr, bytes int) {
	if c.sent += bytes; len(c.sentTo) < callersKept {
		c.sentTo[caller] += bytes
	}
}

// lone reports whether the period's waits are all of one caller, who has had under half of its bytes. The others may just have had no cause to pull.
func (c *scavenger) lone() bool { return !c.several && 2*c.sentTo[c.first] < c.sent }

// limit returns the pace of background replies on a link with the given pace.
func (c *scavenger) limit(pace int) int {
	if c.pace == 0 {
		return pace
	}
	return min(c.pace, pace)
}

// roundTrip takes the time from sending a piece until its caller spoke of it.
func (c *scavenger) roundTrip(caller netip.Addr, rtt time.Duration, now time.Time, link *uplink) {
	p, known := c.paths.Get(caller)
	if !known || rtt <= p.rtt || now.Sub(p.at) > forgetPath {
		p = path{rtt, now}
		c.paths.Put(caller, p)
	}
	age := now.Sub(c.start)
	if wait := rtt - p.rtt; !c.timed || wait < c.least {
		c.least = wait
	}
	if !c.timed {
		c.start, c.timed, c.sent = now, true, 0
		clear(c.sentTo)
		c.first, c.several = caller, false
		return
	}
	if c.several = c.several || caller != c.first; age < max(scavengerPeriod, rtt) {
		return
	}
	if c.least > toleratedQueue && !c.lone() && now.Sub(c.lost) < lossMemory {
		carried := int(float64(c.sent) / age.Seconds())
		c.pace = max(min(c.limit(link.pace()), 2*carried)/4*3, link.speed/backgroundShare, leastCeiling)
	} else if c.pace += c.pace / 8; c.pace > 2*link.speed {
		c.pace = 0
	}
	c.timed = false
}
