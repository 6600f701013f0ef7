package bridge

import "time"

// A block is stored only with the last of its items, and needs five of their nine copies. Peers share
// processors and lines, so one peer's ninth copy holds up another's fifth. While offers are slow, a
// backfill therefore defers the copies of stored lots. journal/load-redesign.md has the measurements.

// defers reports whether it does so now. It stops once nothing is left to store, storing has stalled, or more blocks need the room.
func (pl *planner) defers() bool {
	return pl.delay.mean > minPatience/4 && pl.unstored[backfill] > 0 && pl.now.Sub(pl.storedAt[backfill]) < maxPatience && !pl.pressed[backfill]
}

// deferRest leaves the stored lots in a peer's queue for later. That wait is not the peer's fault.
func (pl *planner) deferRest(p *peer, nothingElse bool) {
	if !p.deferred {
		p.deferred, pl.deferred = true, append(pl.deferred, p)
	}
	if nothingElse && p.open[backfill] == 0 && p.idleAt(urgent) {
		p.behind, p.overdue = time.Time{}, false
	}
}

func (pl *planner) resumeDeferred() {
	if pl.defers() {
		return
	}
	for _, p := range pl.deferred {
		p.deferred = false
		pl.list(p, backfill)
	}
	pl.deferred = nil
}
