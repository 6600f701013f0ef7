package bridge

import (
	"iter"
	"slices"
)

// A voucher says that a partner has brought a quorum of sound receipts for a lot. But the partner chose their
// signers, which may all be its own. So the lot still goes to every other host in its core, as this bridge's own do.
type voucher struct {
	// tried are the hosts that have signed for the partner, or for which the lot has been queued since.
	tried hostSet
}

// coreOf yields the index of each contact in the core of a point, outside its crowds.
func (r region) coreOf(point uint64) iter.Seq[int] {
	return func(yield func(int) bool) {
		for i, distance := range r.of.nearest(point) {
			if distance > r.core || !r.crowds.Has(distance) && !yield(i) {
				return
			}
		}
	}
}

// planVouched offers a lot once to each such host. It waits for no slow one, since the partner goes on to eight.
func (pl *planner) planVouched(l *lot) {
	for i := range l.region.coreOf(l.point) {
		if p := pl.listing[i]; !l.voucher.tried.has(p.host.prefix) && l.stage(p) == untried && pl.worthOffering(l, p, false) {
			l.move(p, queued)
			l.voucher.tried, p.queues[l.priority] = l.voucher.tried.with(p.host.prefix), append(p.queues[l.priority], l)
		}
	}
	for i, at := range l.placings {
		if at.stage == queued {
			if pl.list(at.peer, l.priority); !pl.worthOffering(l, at.peer, true) {
				l.placings[i].stage = dropped
			}
		}
	}
	if pl.storeIfDue(l); l.stored && !slices.ContainsFunc(l.placings, func(at placing) bool {
		return at.pending() && at.peer.late == 0 && !at.peer.overdue && !at.peer.lags(pl.now)
	}) {
		pl.settle(l)
	}
}
