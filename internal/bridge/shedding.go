package bridge

import "github.com/larchain/tracewell/internal/proof/item"

// minJury is the fewest peers, if there are so many, of which most must turn clients away for that to be an overload.
const minJury = 2 * item.Copies

// noteShedding takes a spot check that has got its item. A peer might serve clients only the small kind.
func (pl *planner) noteShedding(o outcome) {
	p := o.peer
	if refusedRead := o.verdict == shed || p.refusedRead && o.shown < p.proof; refusedRead != p.refusedRead {
		p.refusedRead = refusedRead
		pl.markDistrusted()
	}
}

// markDistrusted finds the peers that turn clients away while most others serve them. Other hosts then stand in for them.
// If most do so, that is the network's load, to which further copies would only add.
func (pl *planner) markDistrusted() {
	checked, shedding := 0, 0
	for _, p := range pl.listing {
		if p.proof > noProof {
			if checked++; p.refusedRead {
				shedding++
			}
		}
	}
	overload := 2*shedding > max(checked, min(len(pl.listing), minJury))
	for _, p := range pl.listing {
		p.distrusted = p.refusedRead && !overload
	}
}

// discounts reports whether a peer's copy does not count, though it may be offered one.
func (l *lot) discounts(p *peer) bool {
	return l.crowded(p) || (p.distrusted || p.unproved) && l.fallback < sybilClustersCount
}
