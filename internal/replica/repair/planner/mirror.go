package planner

import (
	"cmp"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/repair/custody"
)

// mirrorRank is the rank of a mirror's syncs, which come after those of any
// owned shard.
const mirrorRank = item.Copies + 1

// probation is how long an empty peer waits to offer mirrors, if it joins a
// network that has them. Peers that leave mostly leave early, and their mirrors
// must then be copied a second time.
const probation = 2 * time.Hour

// Hints tells where the other peers are, and how they stand. No method may block.
type Hints interface {
	// Walk returns the n other peers nearest to a point, nearest first.
	Walk(point uint64, n int) []hint.Entry
	// HintsVersion changes whenever the answers of Walk do.
	HintsVersion() uint64
	// Own returns what this peer has measured of itself.
	Own() hint.Hint
}

// mirrors is the peer's overall state for mirrors: the extra copies that it
// keeps in idle room, to be near clients.
type mirrors struct {
	// enabled says that the peer keeps the mirrors that it has room for, which
	// it does from offerAt at the earliest.
	enabled bool
	offerAt Time
	// A level says how many mirrors a peer keeps. This one has room for the
	// level kept, and advertises the level offered, which is no higher.
	kept, offered hint.Level
	// size is what a mirror is expected to take: the mean size of the owned
	// shards.
	size int64
	// missing counts the mirrors that the peer should have and has not begun.
	missing int
	// paused says that the peer is congested, or is being backfilled. It then
	// has no capacity for new mirrors, and queues distort its measured round
	// trips.
	paused bool
	mirrorSelection
	// auditAt is when a partner's mirrors are next audited.
	auditAt Time
}

// A mirror is one shard's state as a mirror, or as a possible one.
type mirror struct {
	// choice is nil unless the hints expect this peer to mirror the shard, and it has the room.
	choice *mirrorChoice
	// releasedAt is when the mirror last became surplus to make room.
	releasedAt Time
	// items is how many items the copy had in the last plan.
	items int
	following
}

// observeMirrors decides which shards this peer should mirror: those that the
// hints assign to it, as far as they fit in the room that owned shards leave.
// It then releases the mirrors whose room is needed.
func (p *Planner) observeMirrors() {
	if p.Hints == nil {
		return
	}
	m := &p.mirrors
	var owned, count int64
	m.paused = p.local.Congested || p.local.Backfilling
	for _, s := range p.shards {
		if s.choice = nil; s.state.Owns() {
			owned, count = owned+s.size, count+1
		}
		p.observeReceipts(s)
	}
	m.size, m.missing = owned/max(count, 1), 0
	p.decideMirrorsEnabled()
	if !m.paused || m.lookedAt == 0 {
		p.watchHints()
	}
	wanted := slices.DeleteFunc(slices.Clone(m.chosen), func(c *mirrorChoice) bool {
		s, _ := p.find(c.shard)
		// A shard that has no items yet is left for a bridge to give to its owners.
		return s != nil && s.state.Owns() || c.asOwner && (s == nil || !s.hasItems()) && !p.isOwnedNearby(c.shard)
	})
	p.fitMirrors(wanted, owned)
	for _, c := range wanted {
		if c.level > m.kept {
			break
		}
		p.wakeAt(c.since.Add(normalTimeout))
		s, _ := p.find(c.shard)
		// What is here already costs nothing to keep.
		if s != nil && s.held.All.Count() > 0 || count > 0 && !m.paused && p.isStable(c) && p.mayBeginMirror() {
			p.shard(c.shard).choice = c
		} else if count > 0 {
			m.missing++
		}
	}
	p.releaseMirrors()
}

// observeReceipts keeps a copy from being a mirror if a bridge may have counted
// it, since mirrors do not count as copies. Surplus grows only by a bridge's
// writes, so growth is taken as a receipt.
func (p *Planner) observeReceipts(s *shard) {
	items := s.held.All.Count()
	if s.held.Receipted || items > s.items && p.round > 1 && s.state != custody.Mirror {
		p.apply(s, custody.Receipted)
	}
	if s.items = items; items == 0 {
		p.apply(s, custody.Covered)
	}
}

// wantMirror turns surplus into a mirror. A copy that others may have counted
// stays surplus until eight owners have all of it.
func (p *Planner) wantMirror(s *shard) {
	lacks := func(t *candidate) bool { return t.has.Fewer(s.held.All) }
	if s.held.All.Count() == 0 || s.redundant && !p.local.Backfilling && !slices.ContainsFunc(s.slots, lacks) {
		p.apply(s, custody.Covered)
	}
	p.apply(s, custody.MirrorWanted)
}

// isOwnedNearby reports whether an audited partner owns items of a shard and is
// not being backfilled, so that there is something to mirror.
func (p *Planner) isOwnedNearby(id item.Shard) bool {
	return slices.ContainsFunc(p.partners, func(q *partner) bool {
		if !p.hasValidSummary(q) || !q.record.Passing() {
			return false
		}
		claim, _ := q.summary.Claim(id)
		return claim.Contents.Count() > 0 && !claim.Surplus && !q.backfilling
	})
}

// isStable reports whether the hints have assigned a mirror for a
// [normalTimeout], so that a brief change in them starts no copying.
func (p *Planner) isStable(c *mirrorChoice) bool { return !p.before(c.since.Add(normalTimeout)) }

// decideMirrorsEnabled decides whether this peer keeps mirrors at all. It does
// not while it is leaving, faulty or told not to, or while it is new: see
// [probation].
func (p *Planner) decideMirrorsEnabled() {
	m := &p.mirrors
	// Peers that start together make no offer until each has seen that the others have none.
	if p.round == 1 && len(p.local.Held) == 0 {
		m.offerAt = p.now.Add(normalTimeout)
	}
	if p.now < m.offerAt && m.established {
		m.offerAt = p.startedAt.Add(probation)
	}
	m.enabled = !p.before(m.offerAt) && !p.local.leaving() && !p.local.Faulty && !p.local.NoMirrors
}

// releaseMirrors turns unwanted mirrors into surplus, which can be dropped: the
// farthest first, and only as far as their room is needed. A mirror that is too
// far behind to be kept current is released at once, since it may have items
// that the owners lack, and they compare their copies with surplus. It then
// turns the wanted shards into mirrors.
func (p *Planner) releaseMirrors() {
	var growth int64
	var unwanted []*shard
	for _, s := range p.shards {
		switch held := s.held.All.Bytes(); {
		case s.state.Owns(), s.choice != nil:
			growth += max(s.size-held, 0)
		case s.state == custody.Mirror:
			unwanted = append(unwanted, s)
		case s.redundant, p.now < s.releasedAt.Add(normalTimeout):
			growth -= held
		}
	}
	shortBy := p.local.shortBy(growth)
	for _, s := range p.farthestFirst(unwanted) {
		if held := s.held.All; shortBy > 0 || !s.mostlyComplete || p.local.leaving() {
			shortBy -= held.Bytes()
			s.releasedAt = p.now
			p.apply(s, custody.MirrorEvicted)
		}
	}
	// If there is room, complete surplus that eight others cover becomes a
	// mirror too, since a mirror needs fewer pings and audits.
	roomy := p.mirrors.enabled && !p.local.Full && p.local.Free > p.local.Capacity/100*furtherFreePercent && shortBy <= 0
	for _, s := range p.shards {
		if s.choice != nil || roomy && s.redundant && s.complete && s.mostlyComplete {
			p.wantMirror(s)
		}
	}
}

// pulls reports whether this peer fetches the items that it lacks of a shard.
// An owner always does, and surplus never. A mirror does once the backfill of
// its sources is over, if it is mostly complete or has been wanted for a while.
func (p *Planner) pulls(s *shard) bool {
	if s.state != custody.Mirror {
		return s.state.Owns()
	}
	backfilling := func(t *candidate) bool { return t.claim != nil && t.backfilling && t.record.Passing() }
	loaded := !slices.ContainsFunc(s.candidates, backfilling) || slices.ContainsFunc(s.sources, func(t *candidate) bool { return t.counts() && !t.backfilling })
	return loaded && (s.mostlyComplete || s.choice != nil && p.isStable(s.choice))
}

// idle reports whether this peer has capacity to spare for mirrors: it is
// neither congested nor being backfilled, and runs no normal sync of an owned
// shard.
func (p *Planner) idle() bool {
	return !p.mirrors.paused && !slices.ContainsFunc(p.syncs, func(j *Sync) bool { return !j.Mirror && !j.slow })
}

// countMirror adds a mirrored shard to the counts of held and unfinished
// mirrors.
func (c *Counts) countMirror(s *shard) {
	if s.held.All.Count() > 0 {
		c.Mirrors, c.MirrorBytes = c.Mirrors+1, c.MirrorBytes+s.held.All.Bytes()
	}
	if s.choice != nil && !s.complete && s.hasItems() {
		c.MirrorsDue++
	}
}

// Unmirror marks a mirror as surplus in the snapshot, because a bridge is about
// to get a receipt for it. Partners must count that copy at once, and cannot
// wait for the next plan.
func (n *Snapshot) Unmirror(id item.Shard) {
	i, found := slices.BinarySearchFunc(n.Shards, n.Grain.Group(id), func(s ShardStatus, id item.Shard) int { return cmp.Compare(s.Shard, id) })
	if found && n.Shards[i].State == custody.Mirror {
		n.Shards = slices.Clone(n.Shards) // Earlier copies of the snapshot are being read.
		n.Shards[i].State, n.Shards[i].Followed = custody.Next(custody.Mirror, custody.Receipted).Claim(), false
	}
}
