package bridge

import (
	"slices"
	"time"
)

// Five of an item's nine copies store it, and a full host gives each of its peers the same time. So one slice's last copies
// hold up the first ones of a slice whose peers own more. No slice knows whether others still wait, but it sees whether hosts
// are full. As in LEDBAT (RFC 6817), last copies take only what keeps offers quick. journal/last-copies-yield.md has the figures.

const (
	// An offer is quick if it takes no longer than on a [slowLine], or than the round trips of the smallest do.
	quickTrips = time.Second
	// longestYield is how long a peer goes without a write. After twice that it would take the backfill for over, and repair the gaps.
	longestYield = 40 * time.Second
)

// A yielding is a slice's window for offers with last copies.
type yielding struct {
	// enabled says that other bridges may share the hosts.
	enabled bool
	// window is how many may be open.
	window int
	// since is when the quorums that are being made began to wait. Peers may be slow with no load at all, so the
	// window applies only until a time: half as long again as those have taken. Nearly all slices are that close together.
	since, until time.Time
	// held are the peers whose next lots are last copies, and wait for the window. heldAt is when there last was one.
	held   []*peer
	heldAt time.Time
}

// stored notes that a lot has got its quorum.
func (y *yielding) stored(now time.Time) {
	if until := now.Add(now.Sub(y.since) / 2); y.enabled && until.After(y.until) {
		y.until = until
	}
}

// observe takes a receipt, and how many offers with last copies are open. The window settles where half of all offers are quick, so a few slow hosts do not close it.
func (y *yielding) observe(o *offer, took time.Duration, open int) {
	switch {
	case o.priority != backfill, o.keepsFilling:
	case took < max(quickTrips, time.Duration(o.size)*time.Second/slowLine):
		y.window++
	default:
		y.window = max(min(y.window, open)-1, 0)
	}
}

// lastCopiesWait reports whether no further offer may have last copies. Once there are no others, it takes one to see how full the hosts are.
func (pl *planner) lastCopiesWait() bool {
	window := pl.yielding.window
	if pl.unstored[backfill] == 0 {
		window++
	}
	return pl.now.Before(pl.yielding.until) && pl.loads[backfill].last >= window
}

// hold has a peer wait for the window. That is not its fault.
func (pl *planner) hold(p *peer) {
	if !p.held {
		p.held, pl.yielding.held = true, append(pl.yielding.held, p)
	}
	if p.open[backfill] == 0 && p.idleAt(urgent) && p.strikes == 0 {
		p.behind, p.overdue = time.Time{}, false
	}
}

// release gives the peers that are held another turn, in their order, if they may now be made an offer.
func (pl *planner) release() {
	y, wait := &pl.yielding, pl.lastCopiesWait()
	if len(y.held) > 0 {
		y.heldAt = pl.now
	}
	y.held = slices.DeleteFunc(y.held, func(p *peer) bool {
		if p.held = wait && !p.needsWrite(pl.now); !p.held {
			pl.list(p, backfill)
		}
		return !p.held
	})
}

func (p *peer) needsWrite(now time.Time) bool {
	return p.open[backfill] == 0 && now.Sub(p.tried) >= longestYield
}
