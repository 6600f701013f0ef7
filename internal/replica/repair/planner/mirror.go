package planner

import (
	"cmp"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/placement"
	"github.com/larchain/tracewell/internal/replica/repair/custody"
)

// mirrorRank is the rank of a mirror's syncs, which is below that of any durable copy.
const mirrorRank = item.Copies + 1

// probation is how long an empty peer waits to offer mirrors, if it joins a network
// that has them. Those who leave mostly leave early, and each costs its mirrors twice.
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

// mirrors is how a peer stands towards mirrors as a whole.
type mirrors struct {
	// willing says that it keeps those that it has room for, which it does from offerAt at the earliest.
	willing bool
	offerAt Time
	// It has room for the level kept, and tells others of the level offered, which is no higher.
	kept, offered hint.Level
	// filling says that clients should not count on the mirrors that it offers yet.
	filling bool
	// size is what a shard is expected to take: the mean of those that it owns.
	size int64
	// reserved is the room that spare copies must leave for the first mirrors of the level kept.
	reserved int64
	// missing counts the mirrors that it should have and has not begun.
	missing int
	// spares says that it tells clients to count on its spare copies.
	spares bool
	// pressed says that the peer has a queue, or a backfill is writing to it. That needs all it has, and queues pass for distances.
	pressed bool
	choosing
	// auditAt is when a partner's mirrors are next audited.
	auditAt Time
}

// A mirror is what a shard has for being in the state [custody.Mirror].
type mirror struct {
	// choice is nil unless the hints expect this peer to mirror the shard, and it has the room.
	choice *choice
	// releasedAt is when it last became surplus to make room.
	releasedAt Time
	// items is how many the copy had in the last plan.
	items int
	following
}

// observeMirrors decides which shards this peer should mirror, and which mirrors must make room.
func (p *Planner) observeMirrors() {
	if p.Hints == nil {
		return
	}
	m := &p.mirrors
	var owned, count int64
	m.pressed = p.local.jammed() || p.local.Filling
	for _, s := range p.shards {
		if s.choice = nil; s.state.Owns() {
			owned, count = owned+s.size, count+1
		}
		p.observeReceipts(s)
	}
	m.size, m.missing = owned/max(count, 1), 0
	p.decideWilling()
	// The end of a backfill is known only a minute or two after it, so the choice is ready by then.
	if !p.local.jammed() && (!p.local.Filling || !p.local.Starved) || m.lookedAt == 0 {
		p.watchHints()
	} else if p.local.Filling && m.willing {
		m.missing++ // it cannot tell how many
	}
	wanted := slices.DeleteFunc(slices.Clone(m.chosen), func(c *choice) bool {
		s, _ := p.find(c.shard)
		// A shard that has no items yet is left for a bridge to give to its owners.
		return s != nil && s.state.Owns() && !s.isSpare() || c.standIn && (s == nil || !s.hasItems()) && !p.isOwnedNearby(c.shard)
	})
	p.fitMirrors(wanted)
	m.spares = p.hasSpares()
	for _, c := range wanted {
		if c.level > m.kept {
			break
		}
		s, _ := p.find(c.shard)
		p.wakeAt(c.from)
		// What is here already costs nothing to keep.
		if s != nil && s.held.All.Count() > 0 || count > 0 && !m.pressed && !p.before(c.from) && p.mayBeginMirror() {
			p.shard(c.shard).choice = c
		} else if count > 0 {
			m.missing++
		}
	}
	p.releaseMirrors()
}

// observeReceipts notes that a bridge may have counted a copy. Surplus grows only by a bridge's writes, and any that a start finds may have.
func (p *Planner) observeReceipts(s *shard) {
	items := s.held.All.Count()
	if s.held.Counted || items > s.items && s.state != custody.Mirror {
		p.apply(s, custody.Receipted)
	}
	if s.items = items; items == 0 {
		p.apply(s, custody.Covered)
	}
}

// wantMirror makes a mirror of surplus. A copy that may have been counted waits until eight owners have all of it.
func (p *Planner) wantMirror(s *shard) {
	mayLack := func(t *candidate) bool { return !t.covers(&s.held) }
	if s.held.All.Count() == 0 || s.redundant && !p.local.Filling && !p.before(s.countedUntil) && !slices.ContainsFunc(s.places, mayLack) {
		p.apply(s, custody.Covered)
	}
	p.apply(s, custody.MirrorWanted)
}

// covers reports whether an owner's claim shows that it has all of a copy. A larger count does not: the owner may have
// other blocks, which only positions tell apart. Those are not given for the newest blocks, or while a bridge fills it.
func (t *candidate) covers(h *Holding) bool {
	return t.has.Same(h.All) || h.All.Same(h.Settled) && t.claim.Positions[0] != nil && !t.lacks(h.All, h.Positions)
}

func (p *Planner) isOwnedNearby(id item.Shard) bool {
	return slices.ContainsFunc(p.partners, func(q *partner) bool {
		if !p.believed(q) || !q.record.Sound() {
			return false
		}
		claim, _ := q.summary.Claim(id)
		return claim.Contents.Count() > 0 && !claim.Surplus
	})
}

func (p *Planner) decideWilling() {
	m := &p.mirrors
	// Peers that start together make no offer until each has seen that the others have none.
	if p.round == 1 && len(p.local.Held) == 0 {
		m.offerAt = p.now.Add(usualTimeout)
	}
	if p.now < m.offerAt && m.established {
		m.offerAt = p.startedAt.Add(probation)
	}
	m.willing = !p.before(m.offerAt) && !p.local.leaving() && !p.local.Faulty && !p.local.NoMirrors
}

// releaseMirrors makes surplus of the mirrors that are not wanted, farthest first, as far as their room is needed.
// One that is too far behind to be kept current goes at once: owners compare their copies with surplus, and it may have what they lack.
func (p *Planner) releaseMirrors() {
	var growth int64
	var unwanted []*shard
	for _, s := range p.shards {
		switch held := s.held.All.Bytes(); {
		case s.state.Owns(), s.choice != nil:
			growth += max(s.size-held, 0)
		case s.state == custody.Mirror:
			unwanted = append(unwanted, s)
		case s.redundant, p.now < s.releasedAt.Add(usualTimeout):
			growth -= held
		}
	}
	shortBy := p.local.shortBy(growth)
	for _, s := range p.farthestFirst(unwanted) {
		if held := s.held.All; shortBy > 0 || !s.mostHere || p.local.leaving() {
			shortBy -= held.Bytes()
			s.releasedAt = p.now
			p.apply(s, custody.MirrorEvicted)
		}
	}
	// Whole surplus that eight others cover is as good as a mirror, and costs less as one.
	roomy := p.mirrors.willing && !p.local.Full && p.local.Free > p.local.Capacity/100*placement.SpareFreePercent && shortBy <= 0
	for _, s := range p.shards {
		if s.choice != nil || roomy && s.redundant && s.whole && s.mostHere {
			p.wantMirror(s)
		}
	}
}

// pulls reports whether this peer fetches what it lacks of a shard. A mirror that is no longer wanted is kept current, if it is whole.
func (p *Planner) pulls(s *shard) bool {
	if s.state != custody.Mirror {
		return s.state.Owns()
	}
	return s.mostHere || s.choice != nil && !p.before(s.choice.from)
}

// countMirror enters a shard in the counts, if it is a mirror or a spare copy that serves as one.
func (c *Counts) countMirror(s *shard) {
	if s.state != custody.Mirror && !s.isSpare() {
		return
	}
	if s.state == custody.Mirror && s.held.All.Count() > 0 {
		c.Mirrors, c.MirrorBytes = c.Mirrors+1, c.MirrorBytes+s.held.All.Bytes()
	}
	if s.choice != nil && !s.whole && s.hasItems() {
		c.MirrorsDue++
	}
}

// Unmirror makes surplus of a mirror for which a bridge is to get a receipt, as the next plan will.
func (n *Notice) Unmirror(id item.Shard) {
	i, found := slices.BinarySearchFunc(n.Shards, n.Grain.Group(id), func(s Standing, id item.Shard) int { return cmp.Compare(s.Shard, id) })
	if found && n.Shards[i].State == custody.Mirror {
		n.Shards = slices.Clone(n.Shards) // earlier copies of the notice are being read
		n.Shards[i].State, n.Shards[i].Followed = custody.Next(custody.Mirror, custody.Receipted).Claim(), false
	}
}
