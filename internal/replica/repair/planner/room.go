package planner

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/placement"
	"github.com/larchain/tracewell/internal/replica/repair/custody"
)

// Surplus and unwanted mirrors go until this share of the capacity is free.
const freePercent = 15

// For so many bytes of items that are to come, one more is set aside for their blobs.
const blobShare = 4

// shortBy returns the bytes that must go, if what is under way will add so many.
func (l *Local) shortBy(growth int64) int64 {
	short := l.Capacity/100*freePercent - l.Free + growth
	if l.Faulty { // which would gain no room, and need only get within its capacity
		return max(-l.Free+min(growth, 0), 0)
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

// room returns the bytes that all shards may share, and those that will be left
// once the owned ones are whole and what can go has gone.
func (p *Planner) room() (all, unpromised int64) {
	all, unpromised = p.local.Free, p.local.Free
	for _, s := range p.shards {
		held := s.held.All.Bytes()
		if all += held; s.state.Owns() {
			unpromised -= s.size - held
		} else if s.redundant || s.state == custody.Mirror {
			unpromised += held
		}
	}
	return all, unpromised
}

// needs lists the shards that compete for room. A peer that has promised
// too much gives up the parts that it cannot complete, if they could go at once.
func (p *Planner) needs(overbooked bool) []placement.Need {
	needs := make([]placement.Need, 0, len(p.shards))
	makeWay := slices.ContainsFunc(p.shards, func(s *shard) bool { return s.homeless && !s.taken() })
	for _, s := range p.shards {
		held := s.held.All.Bytes()
		lacking := s.size - held + (s.size-held)/blobShare
		if !p.isNeeded(s) || overbooked && !s.whole && lacking > p.local.Free && p.isOutlasted(s, p.ownPart(s)) {
			continue
		}
		needs = append(needs, placement.Need{
			Shard: s.id, Duty: s.duty, Taken: s.taken(), Copies: s.copies, Distance: s.point ^ uint64(p.Self.ID), Size: held + lacking,
			Homeless: s.homeless, Movable: makeWay && s.taken() && p.canHandOver(s),
		})
	}
	return needs
}

// allot decides which shards this peer owns, given its duties and its room.
func (p *Planner) allot() {
	room, unpromised := p.room()
	kept, spare := placement.Fit(p.needs(unpromised < 0), room, p.local.Capacity)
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
		case !fits[s.id] && p.mustStandIn(s):
			p.apply(s, custody.StandInNeeded)
		case !p.isNeeded(s), s.duty == placement.InCore && !fits[s.id] && s.choice != nil: // a mirror may use room that the core may not
			if p.apply(s, custody.Displaced); s.choice != nil {
				p.wantMirror(s)
			}
		case p.local.Faulty && p.keepsThroughFault(s), !p.local.Faulty && fits[s.id]:
			p.apply(s, custody.Placed)
		default:
			p.apply(s, custody.NoRoom)
		}
	}
	if spare = max(min(spare, unpromised), 0) / (blobShare + 1) * blobShare; p.local.leaving() || p.local.Faulty {
		spare = 0
	}
	// Three significant bits, so that the status does not change with every byte stored.
	rough := max(bits.Len64(uint64(spare))-3, 0)
	p.ready.Notice.Spare = spare >> rough << rough
	p.status.noteSpare(p.ready.Notice.Spare)
}

// hasRoomFor reports whether a partner whose copies count could take a shard of this size.
func (p *Planner) hasRoomFor(s *shard, q *partner) bool {
	return q.liveness == live && p.believed(q) && q.record.Sound() && !q.hidden && q.summary.Spare > s.size
}

// hostsWithRoom counts the hosts that have places, and those that the walk passed over although they have room.
// Those run out of time because they see eight nearer owners, and take the shard once they do not.
func (p *Planner) hostsWithRoom(s *shard, placed hostSet) int {
	for _, t := range s.candidates {
		if t.met == p.round && p.hasRoomFor(s, t.partner) {
			placed.add(t.host)
		}
	}
	return placed.len
}

// isRoomLeft reports whether any holder of a shard could take another like it.
func (p *Planner) isRoomLeft(s *shard) bool {
	return p.ready.Notice.Spare > s.size || slices.ContainsFunc(s.places, func(t *candidate) bool { return p.hasRoomFor(s, t.partner) })
}

// canHandOver reports whether a shard would have eight owners without this peer.
func (p *Planner) canHandOver(s *shard) bool {
	return s.kept > item.Copies || s.kept == item.Copies && slices.ContainsFunc(p.partners, func(q *partner) bool {
		owner := func(t *candidate) bool { return t.host == q.host && t.owns() }
		return p.hasRoomFor(s, q) && q.host != p.host && !s.near.crowds.Has(s.distance(q)) && !slices.ContainsFunc(s.candidates, owner)
	})
}

// keepsThroughFault reports whether a peer whose disk takes no writes still answers for a shard. The fault may
// clear, so it keeps a whole copy for a patience, and then for as long as the other holders get nothing new.
func (p *Planner) keepsThroughFault(s *shard) bool {
	// Its horizon may have stopped with its disk, and then only Newer shows what is new.
	ahead := func(t *candidate) bool {
		return t.claim != nil && t.record.Sound() && (t.summary.Newer || s.held.Settled.Fewer(t.has))
	}
	return s.state.Owns() && s.whole && (p.before(p.faultyAt.Add(usualPatience)) || !slices.ContainsFunc(s.candidates, ahead))
}

func (p *Planner) isNeeded(s *shard) bool {
	return s.duty != placement.None && s.size > 0 && !p.local.leaving() && s.release == nil
}
