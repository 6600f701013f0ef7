package planner

import (
	"cmp"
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

// isSpare reports whether this peer owns a shard only for lying in its region.
func (s *shard) isSpare() bool { return s.state.Owns() && s.duty == placement.InRegion }

// A room is what a peer's disk offers, in bytes.
type room struct {
	// all is what the shards may share.
	all int64
	// unpromised will be left once the owned shards are whole and what can go has gone.
	unpromised int64
	// yieldable is promised to spare copies that could go too, if a place needed it.
	yieldable int64
}

// leftFor returns the room that a further shard could have.
func (r *room) leftFor(duty placement.Duty) int64 {
	if duty == placement.Chosen {
		return r.unpromised + r.yieldable
	}
	return r.unpromised
}

func (p *Planner) room() room {
	r := room{all: p.local.Free, unpromised: p.local.Free}
	for _, s := range p.shards {
		held := s.held.All.Bytes()
		if r.all += held; s.state.Owns() {
			r.unpromised -= s.size - held
		} else if s.redundant || s.state == custody.Mirror {
			r.unpromised += held
		}
		if s.isSpare() && s.redundant {
			r.yieldable += s.size
		} else if s.isSpare() {
			r.yieldable += s.size - held
		}
	}
	return r
}

// isPrepaid reports whether a spare copy's room is set aside already, as a first mirror's.
func (s *shard) isPrepaid() bool { return s.duty == placement.InRegion && s.choice.isFirst() }

// needs lists the shards that compete for room. A peer that has promised
// too much gives up the parts that it cannot complete, if they could go at once.
func (p *Planner) needs(overbooked bool) []placement.Need {
	needs := make([]placement.Need, 0, len(p.shards))
	makeWay := slices.ContainsFunc(p.shards, func(s *shard) bool { return s.homeless && !s.taken() })
	for _, s := range p.shards {
		held := s.held.All.Bytes()
		lacking := s.size - held + (s.size-held)/blobShare
		if !p.isNeeded(s) || s.isPrepaid() || overbooked && !s.whole && lacking > p.local.Free && p.isOutlasted(s, p.ownPart(s)) {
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
	room := p.room()
	kept, spare := placement.Fit(p.needs(room.leftFor(placement.Chosen) < 0), room.all, p.local.Capacity, p.mirrors.reserved)
	fits := make(map[item.Shard]bool, len(kept))
	for _, need := range kept {
		// Surplus that cannot go yet is no room for a new shard.
		s, _ := p.find(need.Shard)
		if lacking := need.Size - s.held.All.Bytes(); !need.Taken && lacking > 0 {
			if lacking > room.leftFor(need.Duty) {
				continue
			}
			room.unpromised -= lacking
		}
		fits[need.Shard] = true
	}
	for _, s := range p.shards {
		switch fit := fits[s.id] || s.isPrepaid(); {
		case !fit && p.mustStandIn(s):
			p.apply(s, custody.StandInNeeded)
		case !p.isNeeded(s), s.duty == placement.InRegion && !fit && s.choice != nil: // the mirror's level has room for it
			if p.apply(s, custody.Displaced); s.choice != nil {
				p.wantMirror(s)
			}
		case p.local.Faulty && p.keepsThroughFault(s), !p.local.Faulty && fit:
			p.apply(s, custody.Placed)
		default:
			p.apply(s, custody.NoRoom)
		}
	}
	if spare = placement.Offer(min(spare, room.leftFor(placement.Chosen))) / (blobShare + 1) * blobShare; p.local.leaving() || p.local.Faulty {
		spare = 0
	}
	p.ready.Notice.Spare = spare
	p.status.noteSpare(spare)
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
		return p.hasRoomFor(s, q) && q.host != p.host && !s.near.sybilClusters.Has(s.distance(q)) && !slices.ContainsFunc(s.candidates, owner)
	})
}

// keepsThroughFault reports whether a peer whose disk takes no writes still answers for a shard. The fault may
// clear, so it keeps a whole copy for a timeout, and then for as long as the other holders get nothing new.
func (p *Planner) keepsThroughFault(s *shard) bool {
	// Its horizon may have stopped with its disk, and then only Newer shows what is new.
	ahead := func(t *candidate) bool {
		return t.claim != nil && t.record.Sound() && (t.summary.Newer || s.held.Settled.Fewer(t.has))
	}
	return s.state.Owns() && s.whole && (p.before(p.faultyAt.Add(usualTimeout)) || !slices.ContainsFunc(s.candidates, ahead))
}

func (p *Planner) isNeeded(s *shard) bool {
	return s.duty != placement.None && s.size > 0 && !p.local.leaving() && s.release == nil
}
