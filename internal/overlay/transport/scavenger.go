package transport

import (
	"net/netip"
	"time"
)

const (
	// toleratedQueue is the standing queue past which background replies slow down.
	toleratedQueue = 25 * time.Millisecond
	// scavengerPeriod is the least time over which a queue must stand.
	scavengerPeriod = 200 * time.Millisecond
	// lossMemory is how long a lost piece shows that the waits are a link's.
	lossMemory = 10 * time.Second
	// backgroundShare is the part of the link that background replies always keep.
	backgroundShare = 8
)

// A scavenger slows background replies while a queue stands on the link, so that
// the owner's other traffic, which only slows for losses, gets the link, as with LEDBAT (RFC 6817).
//
// It goes by the least wait that any caller has met in a period. So a slow or
// lying caller holds no other back. Waits for a busy processor look the same,
// but lose nothing, and are not yielded to.
type scavenger struct {
	pace int       // zero while nothing is held back
	lost time.Time // when a caller last found a gap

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

func newScavenger() scavenger {
	return scavenger{sentTo: map[netip.Addr]int{}}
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

// waited takes the time that a piece and its caller's pull have spent in queues, of a round trip of rtt.
func (c *scavenger) waited(caller netip.Addr, wait, rtt time.Duration, now time.Time, link *uplink) {
	age := now.Sub(c.start)
	if !c.timed || wait < c.least {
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
		c.pace = max(min(c.limit(link.pace()), 2*carried)/4*3, link.speed/backgroundShare, minCeiling)
	} else if c.pace += c.pace / 8; c.pace > 2*link.speed {
		c.pace = 0
	}
	c.timed = false
}
