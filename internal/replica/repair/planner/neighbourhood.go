package planner

import (
	"slices"

	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/placement"
)

const (
	// firstLookup is how many of the nearest peers a shard's neighbourhood has
	// at first.
	firstLookup = 5 * item.Copies
)

// A neighbourhood is the peers around a shard's point. It is cached until the
// routing table changes.
type neighbourhood struct {
	version, radius uint64
	// requested is how many peers the table was asked for, and complete says
	// that it has no more.
	requested int
	complete  bool
	// crowds has the Sybil clusters in this peer's own view. Once it is
	// outvoted, they are only those that other peers must see too: see
	// [Planner.concedeCrowds].
	crowds   placement.PlainCrowds
	outvoted bool
	// core is the distance within which a peer holds the shard however many are
	// nearer.
	core uint64
	// inner is the edge of the inner core by the table's present size, and
	// steadyInner by the remembered size. Between the two, an owner keeps its
	// slot and no other peer gains one, or every death would set off copying.
	inner, steadyInner uint64
	// candidates are the peers outside Sybil clusters, nearest first, this peer
	// included.
	candidates []transport.Contact
	// inCore has the other peers in the core, in a Sybil cluster or not.
	// crowded has the peers in Sybil clusters, which are asked to hold the
	// shard if the candidates are too few.
	inCore, crowded []transport.Contact
	// joinedAt is when a newcomer last became one of the eight nearest.
	joinedAt Time
}

// updateNeighbourhood reloads the peers around a shard if the routing table has
// changed. It notes when a new peer joins the eight nearest, since a backfill
// treats that as a loss.
func (p *Planner) updateNeighbourhood(s *shard) {
	if s.near.requested > 0 && s.near.version == p.version && s.near.radius == p.radius {
		return
	}
	before := append(make([]transport.Contact, 0, firstLookup+1), s.near.candidates...) // on the stack
	p.loadNeighbourhood(s, firstLookup)
	isNew := func(c transport.Contact) bool { return !slices.Contains(before, c) }
	if len(before) > 0 && !p.before(p.startedAt.Add(normalTimeout)) && slices.ContainsFunc(s.near.candidates[:min(len(s.near.candidates), item.Copies)], isNew) {
		s.near.joinedAt = p.now
	}
}

// loadNeighbourhood reads the count peers nearest to a shard from the routing
// table. It finds the Sybil clusters among them, works out the core, and lists
// the peers that may get slots.
func (p *Planner) loadNeighbourhood(s *shard, count int) {
	distance := func(c transport.Contact) uint64 { return s.point ^ uint64(c.ID) }
	if p.peers <= placement.SmallNetwork {
		count = max(count, placement.SmallNetwork)
	}
	near := p.Overlay.Nearest(s.point, count)
	n := &s.near
	n.version, n.radius, n.requested, n.complete = p.version, p.radius, count, len(near) < count
	if i := slices.IndexFunc(near, func(c transport.Contact) bool { return distance(c) > distance(p.Self) }); i >= 0 {
		near = slices.Insert(near, i, p.Self)
	} else if n.complete {
		near = append(near, p.Self)
	}
	distances := make([]uint64, 0, firstLookup+1)
	for _, c := range near {
		distances = append(distances, distance(c))
	}
	// Density is judged against the table's present size. Against a larger,
	// remembered size, a cluster could pass for chance.
	shell := routing.Radius(p.peers, item.Copies)
	n.crowds = append(n.crowds[:0], placement.FindCrowds(distances, shell))
	if n.outvoted = n.outvoted && slices.ContainsFunc(distances, n.crowds.Has); n.outvoted {
		n.crowds = placement.FindAgreedCrowds(distances, p.peers)
	}
	n.inner, n.steadyInner = n.crowds.InnerCore(shell), n.crowds.InnerCore(p.radius)
	n.core = max(n.inner, placement.Core(p.radius))
	n.candidates, n.inCore, n.crowded = slices.Grow(n.candidates[:0], len(near)), n.inCore[:0], n.crowded[:0]
	lastShell := distances[len(distances)-1] / shell
	for i, c := range near {
		if !n.complete && distances[i]/shell+1 >= lastShell {
			break // A cluster here could be seen only with peers that were not requested.
		}
		if !n.crowds.Has(distances[i]) {
			n.candidates = append(n.candidates, c)
		} else if c != p.Self {
			n.crowded = append(n.crowded, c)
		}
		if distances[i] <= placement.Core(p.radius) && c != p.Self {
			n.inCore = append(n.inCore, c)
		}
	}
}

// concedeCrowds stops treating borderline groups of peers around a shard as
// Sybil clusters, once eight peers outside them have declined slots. Those
// peers count copies that this one does not, and so would every farther peer
// that it asked. Liars gain little by declining: the threshold for a cluster
// rises by about two identities, which they could as well leave out.
func (p *Planner) concedeCrowds(s *shard, declined int) {
	if declined >= item.Copies && len(s.near.crowded) > 0 && !s.near.outvoted {
		s.near.outvoted, s.near.requested = true, 0
		p.planAgain()
	}
}

// pastBound reports whether this peer gets no slots, because other peers on its
// host use up the root file's limit of peers per host. A liar can put invented
// peers in a table, so each must answer a ping, and pastBound watches them.
func (p *Planner) pastBound() bool {
	rivals, answering := p.Overlay.Rivals(), 0
	for _, c := range rivals {
		q := p.partner(c)
		if p.watch(q); q.liveness == live {
			answering++
		}
	}
	return answering > 0 && answering == len(rivals)
}

// nthNearest returns the i-th nearest peer to a shard, outside Sybil clusters.
// It loads more of the routing table as needed, and reports false if there are
// too few peers.
func (p *Planner) nthNearest(s *shard, i int) (transport.Contact, bool) {
	for i >= len(s.near.candidates) {
		if s.near.complete {
			return transport.Contact{}, false
		}
		p.loadNeighbourhood(s, 2*s.near.requested)
	}
	return s.near.candidates[i], true
}
