package planner

import (
	"math"
	"math/bits"
	"slices"

	"github.com/larchain/tracewell/internal/overlay/peerselect"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/placement"
)

// firstLook is how many peers a shard's neighbourhood has at first: six shells' worth.
const firstLook = 6 * item.Copies

// A layout is how the table stands. That of a large network changes every second, mostly where no shard of this peer's looks.
type layout struct {
	version uint64
	// vicinity has the peers nearest to this one, and all within its edge. It last changed in the version movedIn.
	vicinity              []transport.Contact
	vicinityEdge, movedIn uint64
	// peers is the network's size, and remembered that by the [placement.Size], which gives the radius.
	peers, remembered int
	size              placement.Size
	radius            uint64
}

func (p *Planner) observeTable() {
	// Tables differ by more than this between peers.
	follow := func(estimate *int, now int) {
		if max(now-*estimate, *estimate-now) > *estimate/128 {
			*estimate = now
		}
	}
	if version := p.Overlay.Version(); version != p.version || p.round == 1 {
		const count = 6 * firstLook
		vicinity := p.Overlay.Nearest(uint64(p.Self.ID), count)
		if p.version, p.vicinityEdge = version, math.MaxUint64; len(vicinity) == count {
			p.vicinityEdge = uint64(p.Self.ID ^ vicinity[count-1].ID)
		}
		if follow(&p.peers, p.Overlay.Size()); !slices.Equal(vicinity, p.vicinity) {
			p.vicinity, p.movedIn = vicinity, version
		}
	}
	follow(&p.remembered, p.size.Observe(p.peers, p.now.Sub(0)))
	p.radius = routing.Radius(p.remembered, item.Copies)
}

// A neighbourhood is the peers around a shard's point, while the table stands still.
type neighbourhood struct {
	version, radius uint64
	peers           int
	// reach is how far from this peer those may lie.
	reach uint64
	// look is how many peers were asked for, and complete says that there are no more.
	look     int
	complete bool
	// sybilClusters are those of this peer's own view, until it is outvoted. They are then those that others must see too.
	sybilClusters placement.PlainSybilClusters
	outvoted      bool
	// edge is the farthest that a peer holds the shard for its distance alone, and within says that this peer does.
	edge   uint64
	within bool
	// inner is the inner core by the table, and steadyInner by the size that is remembered. Between
	// them an owner keeps its place and no other gains one, or every death would set off copying.
	inner, steadyInner uint64
	// candidates are those outside Sybil clusters, nearest first, this peer included.
	candidates []transport.Contact
	// region has the others that should hold the shard for lying in its region, in a Sybil cluster or not.
	// crowded are the farthest in Sybil clusters, as many as may be asked to hold it if the candidates are too few.
	region, crowded []transport.Contact
	// beyond has the nearest peer of each host after the region's, up to twice their number. This peer may be one.
	beyond []transport.Contact
}

// hasMoved reports whether a shard's neighbourhood may be out of date.
func (p *Planner) hasMoved(s *shard) bool {
	n := &s.near
	return n.look == 0 || n.peers != p.peers || n.radius != p.radius || n.version < p.movedIn || n.version != p.version && n.reach > p.vicinityEdge
}

// look fills a shard's neighbourhood from so many of the nearest peers.
func (p *Planner) look(s *shard, count int) {
	distance := func(c transport.Contact) uint64 { return s.point ^ uint64(c.ID) }
	if p.peers <= placement.SmallNetwork {
		count = max(count, placement.SmallNetwork)
	}
	near := p.Overlay.Nearest(s.point, count)
	n := &s.near
	n.version, n.radius, n.look, n.complete = p.version, p.radius, count, len(near) < count
	if n.peers, n.reach = p.peers, math.MaxUint64; !n.complete {
		n.reach >>= bits.LeadingZeros64(distance(near[count-1]) | distance(p.Self))
	}
	if i := slices.IndexFunc(near, func(c transport.Contact) bool { return distance(c) > distance(p.Self) }); i >= 0 {
		near = slices.Insert(near, i, p.Self)
	} else if n.complete {
		near = append(near, p.Self)
	}
	distances, sample := make([]uint64, 0, firstLook+1), placement.Sample{Hosts: p.HostRule, Distances: make([]uint64, 0, firstLook+1)}
	for _, c := range near {
		distances = append(distances, distance(c))
		sample.Add(distance(c), c.Addr.Addr())
	}
	// A Sybil cluster is dense beside the table as it is now. Beside a larger one that is only remembered, it could pass for chance.
	shell := routing.Radius(p.peers, item.Copies)
	n.sybilClusters = append(n.sybilClusters[:0], placement.FindSybilClusters(sample, shell))
	if n.outvoted = n.outvoted && slices.ContainsFunc(distances, n.sybilClusters.Has); n.outvoted {
		n.sybilClusters = placement.FindAgreedSybilClusters(sample, p.peers)
	}
	n.inner, n.steadyInner = n.sybilClusters.InnerCore(shell), n.sybilClusters.InnerCore(p.radius)
	p.findRegion(n, near, distances)
	n.candidates, n.crowded = n.candidates[:0], nil
	lastShell := distances[len(distances)-1] / shell
	for i, c := range near {
		if !n.complete && distances[i]/shell+1 >= lastShell {
			break // the peers that would show a Sybil cluster here are beyond the look
		}
		if !n.sybilClusters.Has(distances[i]) {
			n.candidates = append(n.candidates, c)
		} else if c != p.Self {
			n.crowded = append(n.crowded, c)
		}
	}
	// A table that is still filling can pass for one cluster.
	n.crowded = slices.Clone(n.crowded[max(len(n.crowded)-placement.MaxInRadius-maxPassed, 0):])
}

// findRegion sorts the nearest peers, which are at some distances, into a neighbourhood's region and the hosts beyond.
func (p *Planner) findRegion(n *neighbourhood, near []transport.Contact, distances []uint64) {
	radius := peerselect.RegionRadius(p.remembered)
	region, wider := peerselect.NewRegion(peerselect.RegionSize, radius), peerselect.NewRegion(2*peerselect.RegionSize, radius)
	n.edge, n.within, n.region, n.beyond = max(n.inner, radius), false, n.region[:0], n.beyond[:0]
	for i, c := range near {
		switch distance := distances[i]; {
		case wider.EndsBefore(distance):
			return
		case !wider.Admit(distance, p.Overlay.Host(c)):
		case !region.Admit(distance, p.Overlay.Host(c)):
			n.beyond = append(n.beyond, c)
		case c == p.Self:
			n.edge, n.within = max(n.edge, distance), true
		default:
			n.edge, n.region = max(n.edge, distance), append(n.region, c)
		}
	}
}

// concedeSybilClusters gives up borderline Sybil clusters, once eight peers outside them have declined places. Those count copies
// that this peer does not, and so would all farther ones. Liars can only raise the bar by about two identities.
func (p *Planner) concedeSybilClusters(s *shard, declined int) {
	if declined >= item.Copies && len(s.near.crowded) > 0 && !s.near.outvoted {
		s.near.outvoted, s.near.look = true, 0
		p.planAgain()
	}
}

// pastBound reports whether other peers of this one's host use up the host's bound, so that this one has no place.
// Any liar can put such names in a table, so each must answer a ping.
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

// candidate returns the i-th of a shard's, looking as far out as that takes.
func (p *Planner) candidate(s *shard, i int) (transport.Contact, bool) {
	for i >= len(s.near.candidates) {
		if s.near.complete {
			return transport.Contact{}, false
		}
		p.look(s, 2*s.near.look)
	}
	return s.near.candidates[i], true
}
