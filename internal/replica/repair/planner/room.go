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

// For every blobShare bytes of items still to be copied, one more is reserved
// for their contracts' code.
const blobShare = 4

// shortBy returns how many bytes must be dropped to leave [freePercent] of the
// capacity free, once work under way has added growth bytes. It is zero or less
// if there is enough room.
func (l *Local) shortBy(growth int64) int64 {
	short := l.Capacity/100*freePercent - l.Free + growth
	if l.Faulty { // A faulty disk cannot use freed room, so it need only get within its capacity.
		return max(-l.Free+min(growth, 0), 0)
	} else if l.Full {
		return max(short, 1)
	}
	return short
}

// farthestFirst sorts shards by distance from this peer, farthest first, which
// is the order in which they are dropped.
func (p *Planner) farthestFirst(shards []*shard) []*shard {
	self := uint64(p.Self.ID)
	slices.SortFunc(shards, func(a, b *shard) int { return cmp.Compare(b.point^self, a.point^self) })
	return shards
}

// room returns the bytes that all shards may share, which is the free room plus
// what they hold. unpromised is what will be left once the owned shards are
// complete, and mirrors and redundant surplus are dropped.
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

// needs lists the shards that belong on this peer, with their sizes and
// priorities, for [placement.Fit] to choose from. If the peer is overbooked, it
// leaves out the shards that it has no room to complete and that eight other
// hosts hold.
func (p *Planner) needs(overbooked bool) []placement.Need {
	needs := make([]placement.Need, 0, len(p.shards))
	makeWay := slices.ContainsFunc(p.shards, func(s *shard) bool { return s.lacksHosts && !s.state.Owns() })
	for _, s := range p.shards {
		held := s.held.All.Bytes()
		lacking := s.size - held + (s.size-held)/blobShare
		if !p.isNeeded(s) || overbooked && !s.hasFullCopy() && lacking > p.local.Free && p.isHeldByEightOthers(s) {
			continue
		}
		needs = append(needs, placement.Need{
			Shard: s.id, Duty: s.duty, Taken: s.state.Owns(), Copies: s.auditedCopies, Distance: s.point ^ uint64(p.Self.ID), Size: held + lacking,
			LacksHosts: s.lacksHosts, Movable: makeWay && s.state.Owns() && p.canHandOver(s),
		})
	}
	return needs
}

// isHeldByEightOthers reports whether eight audited hosts claim all that this
// peer has of a shard, so that giving it up loses nothing.
func (p *Planner) isHeldByEightOthers(s *shard) bool {
	var hosts hostSet
	for _, t := range s.candidates {
		hosts.addIf(t.caughtUp && t.hasAuditedCopy() && p.mayCount(s, t), t.host)
	}
	return hosts.len >= item.Copies
}

// allotRoom sets each shard's custody state. Of the shards that belong on this
// peer, it owns those that fit and yields the rest to other hosts. Any other
// shard is surplus or a mirror. It also sets the spare room that the peer
// advertises.
func (p *Planner) allotRoom() {
	room, unpromised := p.room()
	kept, spare := placement.Fit(p.needs(unpromised < 0), room, p.local.Capacity)
	fits := make(map[item.Shard]bool, len(kept))
	for _, need := range kept {
		// Surplus that cannot be dropped yet does not count as room for a new
		// shard.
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
		case !p.isNeeded(s), s.duty == placement.InCore && !fits[s.id] && s.choice != nil: // A mirror may use room that a slot in the core may not.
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
	p.ready.Snapshot.Spare = spare >> rough << rough
	p.status.noteSpare(p.ready.Snapshot.Spare)
}

// hasRoomFor reports whether a partner is live, reachable and audited, and says
// that it has room for a shard of this size.
func (p *Planner) hasRoomFor(s *shard, q *partner) bool {
	return q.liveness == live && p.hasValidSummary(q) && q.record.Passing() && !q.unreachable && q.summary.Spare > s.size
}

// hostsWithRoom counts the hosts with slots, which are given, plus those that
// the walk skipped although they have room. Such peers time out because they
// see eight nearer owners, and take the shard once they do not. So they show
// that the shard does not lack hosts.
func (p *Planner) hostsWithRoom(s *shard, hosts hostSet) int {
	for _, t := range s.candidates {
		if t.visitedIn == p.round && p.hasRoomFor(s, t.partner) {
			hosts.add(t.host)
		}
	}
	return hosts.len
}

// isRoomLeft reports whether this peer, or any peer with a slot, has room for
// another shard as large as s. If so, a full peer could make room for s by
// handing one of its own shards over.
func (p *Planner) isRoomLeft(s *shard) bool {
	return p.ready.Snapshot.Spare > s.size || slices.ContainsFunc(s.slots, func(t *candidate) bool { return p.hasRoomFor(s, t.partner) })
}

// canHandOver reports whether a shard would have eight owners without this
// peer: it has more than eight already, or a partner on another host has room
// for it. This peer may then yield it, to make room for a shard that lacks
// hosts.
func (p *Planner) canHandOver(s *shard) bool {
	return s.owners > item.Copies || s.owners == item.Copies && slices.ContainsFunc(p.partners, func(q *partner) bool {
		owner := func(t *candidate) bool { return t.host == q.host && t.owns() }
		return p.hasRoomFor(s, q) && q.host != p.host && !s.near.crowds.Has(s.distance(q)) && !slices.ContainsFunc(s.candidates, owner)
	})
}

// keepsThroughFault reports whether a peer whose disk takes no writes still
// owns a shard. The fault may clear, so it keeps a complete copy for a
// [normalTimeout], and then for as long as the other holders get nothing new.
func (p *Planner) keepsThroughFault(s *shard) bool {
	// This peer's horizon may have stopped with its disk, and then only Newer
	// shows new items.
	ahead := func(t *candidate) bool {
		return t.claim != nil && t.record.Passing() && (t.summary.Newer || s.held.BelowHorizon.Fewer(t.has))
	}
	return s.state.Owns() && s.complete && (p.before(p.faultyAt.Add(normalTimeout)) || !slices.ContainsFunc(s.candidates, ahead))
}

// isNeeded reports whether this peer is to own a shard, if it has the room.
func (p *Planner) isNeeded(s *shard) bool {
	return s.duty != placement.None && s.size > 0 && !p.local.leaving() && s.release == nil
}
