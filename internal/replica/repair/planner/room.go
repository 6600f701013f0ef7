package planner

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/placement"
)

// Surplus and unwanted mirrors go until this share of the capacity is free.
const freePercent = 15

// shortBy returns the bytes that must go, if what is under way will add so many.
func (l *Local) shortBy(growth int64) int64 {
	short := l.Capacity/100*freePercent - l.Free + growth
	if l.Faulty { // which has no free room, and would gain none
		return 0
	} else if l.Full {
		return max(short, 1)
	}
	return short
}

// farthestFirst sorts shards into the order in which they go.
func (p *Planner) farthestFirst(shards []*shard) []*shard {
	self := uint64(p.Self.ID)
	slices.SortFunc(shards, func(a, b *shard) int { return cmp.Compare(b.point^self, a.point^self) })
	return shards
}

// allot decides which shards this peer owns, given its duties and its room.
func (p *Planner) allot() {
	room, unpromised := p.local.Free, p.local.Free
	needs := make([]placement.Need, 0, len(p.shards))
	for _, s := range p.shards {
		held := s.held.All.Bytes()
		if room += held; s.state == Owned {
			unpromised -= s.size - held
		} else if s.redundant || s.state == Mirror {
			unpromised += held
		}
		if p.isNeeded(s) {
			needs = append(needs, placement.Need{
				Shard: s.id, Duty: s.duty, Taken: s.state == Owned, Copies: s.copies, Distance: s.point ^ uint64(p.Self.ID),
				Size: s.size + (s.size-held)/4, // for the blobs that will come with it
			})
		}
	}
	kept, spare := placement.Fit(needs, room, p.local.Capacity)
	fits := make(map[item.Shard]bool, len(kept))
	for _, need := range kept {
		// Surplus that cannot go yet is no room for a new shard.
		s, _ := p.find(need.Shard)
		if lacking := need.Size - s.held.All.Bytes(); !need.Taken && lacking > 0 {
			if lacking > unpromised {
				continue
			}
			unpromised -= lacking
		}
		fits[need.Shard] = true
	}
	for _, s := range p.shards {
		switch {
		case !p.isNeeded(s):
			p.disown(s, s.idleState())
		case p.local.Faulty && p.keepsThroughFault(s), !p.local.Faulty && fits[s.id]:
			p.own(s)
		default:
			p.disown(s, Yielded)
		}
	}
	if spare = max(min(spare, unpromised), 0); p.local.leaving() || p.local.Faulty {
		spare = 0
	}
	// Three significant bits, so that the status does not change with every byte stored.
	rough := max(bits.Len64(uint64(spare))-3, 0)
	p.ready.Notice.Spare = spare >> rough << rough
}

// keepsThroughFault reports whether a peer whose disk takes no writes still answers for a shard. The fault may
// clear, so it keeps a whole copy for a patience, and then for as long as the other holders get nothing new.
func (p *Planner) keepsThroughFault(s *shard) bool {
	// Its horizon may have stopped with its disk, and then only Newer shows what is new.
	ahead := func(t *candidate) bool {
		return t.claim != nil && t.record.Sound() && (t.summary.Newer || s.held.Settled.Fewer(t.has))
	}
	return s.state == Owned && s.whole && (p.wakeAt(p.faultyAt.Add(usualPatience)) || !slices.ContainsFunc(s.candidates, ahead))
}

func (p *Planner) isNeeded(s *shard) bool {
	return s.duty != placement.None && s.size > 0 && !p.local.leaving() && s.state != Dropping
}

func (p *Planner) own(s *shard) {
	if s.state == Proving {
		p.stop(s.proof)
		s.proof = nil
	}
	p.enter(s, Owned)
}

func (p *Planner) disown(s *shard, state State) {
	if s.state < Proving {
		p.enter(s, state)
	}
}

func (p *Planner) enter(s *shard, state State) {
	if (s.state == Yielded) != (state == Yielded) {
		p.ready.Wake = p.now // the walk took the opposite for granted
	}
	s.state = state
}
