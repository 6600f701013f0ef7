package bridge

import (
	"iter"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/proof/item"
)

// A need is how much a lot wants one more peer's copy. A peer takes the neediest of its queue first. So the first five
// copies of every lot go to whichever of its hosts are free, and fast machines make more of those than slow ones do.
type need uint8

const (
	// spare and spareInCore are last copies, for which no block waits.
	spare need = iota
	spareInCore
	// backup and awaitedInCore are for a lot whose quorum is on offer, which may yet take long.
	backup
	awaitedInCore
	forQuorum
	forQuorumInCore
	// forManyBlocks is an owner's locators, if they have any of those three needs. Until they are stored, no bundle completes a block.
	forManyBlocks
	needs // their number
)

// needOf returns what the lot last needed of a peer.
func (l *lot) needOf(p *peer) need {
	inCore, short := l.inCore(p), !l.promised
	switch awaited := inCore && (!l.stored || l.owned && !p.excused); { // builders wait for it, if this bridge does not
	case (short || awaited) && l.owned && l.records[0].Key.Kind == item.Locator:
		return forManyBlocks
	case short && inCore:
		return forQuorumInCore
	case short:
		return forQuorum
	case awaited:
		return awaitedInCore
	case !l.stored:
		return backup
	case inCore:
		return spareInCore
	}
	return spare
}

// notePromises works out whether the lot will have a quorum once its open offers to proven, prompt peers have ended.
func (l *lot) notePromises() {
	set := make(hostSet, 0, 2*item.Copies)
	for _, at := range l.placings {
		if p := at.peer; l.counts(at) || at.stage == offered && p.prompt() && p.proof > noProof && !l.discounts(p) {
			set = set.with(p.host.prefix)
		}
	}
	l.promised = len(set) >= max(item.Quorum, l.wanted)
}

// queued yields a queue's lots that have at least some need of the peer, the neediest first.
func (p *peer) queued(pr priority, least need) iter.Seq[*lot] {
	return func(yield func(*lot) bool) {
		ranks := make([]need, len(p.queues[pr]))
		for i, l := range p.queues[pr] {
			ranks[i] = l.needOf(p)
		}
		for above := needs; above > least; above-- {
			for i, rank := range ranks {
				if rank == above-1 && !yield(p.queues[pr][i]) {
					return
				}
			}
		}
	}
}

const (
	// Partners share hosts, so one's last copies would slow the copies that another's blocks wait for. They yield as
	// LEDBAT (RFC 6817) does, by delay: a pause that grows with the square of the time over the last offer, and equals it at yieldAt.
	yieldAt = 500 * time.Millisecond
	// longestYield is well within the time for which a peer takes a load to be under way after its last write.
	longestYield = 40 * time.Second
)

// yieldAfter returns how long a peer is offered no last copies, after it has taken some time over an offer.
func yieldAfter(took time.Duration) time.Duration {
	return min(time.Duration(float64(took)*float64(took)/float64(yieldAt)), longestYield)
}

// leastNeed returns the least that a lot must have to be offered to a peer now. If the peer's last copies
// must wait, a tick lists it again.
func (pl *planner) leastNeed(p *peer, pr priority) need {
	if !pl.yields || pr == urgent || !pl.now.Before(p.yieldsUntil) {
		return spare
	}
	if !slices.Contains(pl.yielding, p) {
		pl.yielding = append(pl.yielding, p)
	}
	return awaitedInCore
}

// endYields lists the peers whose last copies may go on.
func (pl *planner) endYields() {
	pl.yielding = slices.DeleteFunc(pl.yielding, func(p *peer) bool {
		due := !pl.yields || !pl.now.Before(p.yieldsUntil)
		if due {
			pl.list(p, backfill)
		}
		return due
	})
}
