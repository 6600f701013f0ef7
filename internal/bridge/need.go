package bridge

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"github.com/larchain/tracewell/internal/proof/item"
)

// A need is how much a lot wants one more peer's copy. A peer takes the neediest of its queue first. So the first five
// copies of every lot go to whichever of its hosts are free, and fast machines make more of those than slow ones do.
type need uint8

const (
	// spare and spareInCore are last copies, for which no block waits.
	spare need = iota
	spareInCore
	// forOwnQuorum is for a stored lot that farther hosts have stood in for.
	forOwnQuorum
	// backup and awaitedInCore are for a lot whose quorum is on offer, which may yet take long.
	backup
	awaitedInCore
	forQuorum
	forQuorumInCore
	needs // their number
)

// needOf returns what the lot last needed of a peer.
func (l *lot) needOf(p *peer) need {
	inCore, short := l.inCore(p), !l.promised
	switch {
	case short && l.spread: // others can make its quorum
		return awaitedInCore
	case short && inCore:
		return forQuorumInCore
	case short:
		return forQuorum
	case inCore && !l.stored:
		return awaitedInCore
	case !l.stored:
		return backup
	case l.spread && !l.ownPromised:
		return forOwnQuorum
	case inCore:
		return spareInCore
	}
	return spare
}

// notePromises works out whether the lot will have a quorum once its open offers to proven, prompt peers have ended.
func (l *lot) notePromises() {
	promises := func(at placing) bool {
		p := at.peer
		return l.counts(at) || at.stage == offered && p.prompt() && !p.host.window.swamped && p.proof > noProof && !l.discounts(p)
	}
	l.promised = !l.unanswered && l.hostsWithin(math.MaxUint64, promises) >= item.Quorum && !l.lacksSpreadQuorum(promises)
	l.ownPromised = l.spread && l.hostsWithin(l.own, promises) >= item.Quorum
}

func (p *peer) neededForQuorum() bool {
	return slices.ContainsFunc(p.queues[backfill], func(l *lot) bool { return !l.promised })
}

// queued yields a queue's lots, the neediest first. Of new blocks that are not stored, the oldest go first instead:
// the chain never ends, so on a line that is too slow each peer would for ever find a newer lot of its own core, and none would reach five.
func (p *peer) queued(pr priority) iter.Seq[*lot] {
	if pr == urgent {
		turn := func(l *lot) uint64 {
			if l.stored {
				return math.MaxUint64
			}
			return l.wave
		}
		return slices.Values(slices.SortedStableFunc(slices.Values(p.queues[pr]), func(a, b *lot) int {
			if order := cmp.Compare(turn(a), turn(b)); order != 0 {
				return order
			}
			return cmp.Compare(b.needOf(p), a.needOf(p))
		}))
	}
	return func(yield func(*lot) bool) {
		ranks := make([]need, len(p.queues[pr]))
		for i, l := range p.queues[pr] {
			ranks[i] = l.needOf(p)
		}
		for above := needs; above > 0; above-- {
			for i, rank := range ranks {
				if rank == above-1 && !yield(p.queues[pr][i]) {
					return
				}
			}
		}
	}
}
