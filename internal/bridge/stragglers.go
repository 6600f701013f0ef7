package bridge

import (
	"time"

	"github.com/larchain/tracewell/internal/replica/placement"
)

// Up to one peer in stragglersOneIn may be left behind. If more are slow, that is the network's
// pace, and to outrun it would leave ever more blocks short of their copies.
const stragglersOneIn = 3

// press takes whether more blocks wait for the memory that a priority's unsettled lots take.
func (pl *planner) press(pr priority, pressed bool) {
	if pl.pressed[pr] = pressed; pressed && pr == backfill { // last copies are then what blocks wait for
		pl.yielding.since, pl.yielding.until = pl.now, time.Time{}
	}
}

// markStragglers finds the few slow peers whose lots keep a backfill from going on. Other hosts then stand in for them.
// They have half as long again as the last wave took to be stored, since machines differ.
func (pl *planner) markStragglers() {
	if !pl.pressed[backfill] || pl.now.Sub(pl.storedAt[backfill]) < max(minSoftTimeout, pl.storedAt[backfill].Sub(pl.fedAt))/2 {
		return
	}
	var (
		atWork []*peer
		others int // a slice has dealings with few of the table's peers
	)
	for _, p := range pl.listing {
		if !p.idleAt(backfill) && p.standing == working {
			atWork = append(atWork, p)
		} else if p.signs || p.standing != working {
			others++
		}
	}
	if len(atWork)*stragglersOneIn > len(atWork)+others {
		return
	}
	for _, p := range atWork {
		if !p.lags(pl.now) {
			p.lagsUntil = pl.now.Add(placement.BridgeWait)
			pl.replan(p)
		}
	}
}

// awaitSlow keeps a stored lot for the slow peers that nobody can stand in for. But storing
// never waits for settling: if other blocks need its memory, it is let go, and its block is offered again.
func (pl *planner) awaitSlow(l *lot) {
	if l.letGo = pl.pressed[l.priority] && !l.patient; l.letGo {
		pl.settle(l)
	} else {
		pl.park(l)
	}
}
