package bridge

import "github.com/larchain/tracewell/internal/proof/item"

// leastJury is the fewest peers, if there are so many, of which most must turn clients away for that to be an overload.
const leastJury = 2 * item.Copies

// noteShedding takes a spot check that has got its item. A peer might serve clients only the small kind.
func (pl *planner) noteShedding(o outcome) {
	p := o.peer
	if sheds := o.verdict == shed || p.sheds && o.shown < p.proof; sheds != p.sheds {
		p.sheds = sheds
		pl.markAloof()
	}
}

// markAloof finds the peers that turn clients away while most others serve them. Other hosts then stand in for them.
// If most do so, that is the network's load, to which further copies would only add.
func (pl *planner) markAloof() {
	checked, shedding := 0, 0
	for _, p := range pl.listing {
		if p.proof > noProof {
			if checked++; p.sheds {
				shedding++
			}
		}
	}
	overload := 2*shedding > max(checked, min(len(pl.listing), leastJury))
	for _, p := range pl.listing {
		p.aloof = p.sheds && !overload
	}
}

// discounts reports whether a peer's copy does not count, though it may be offered one.
func (l *lot) discounts(p *peer) bool { return l.crowded(p) || p.aloof && l.resort < crowdsCount }
