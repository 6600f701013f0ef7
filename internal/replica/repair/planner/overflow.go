package planner

import (
	"slices"

	"github.com/larchain/tracewell/internal/overlay/peerselect"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

// A host without room protects no shard, so the next one beyond the region keeps its spare copy. Otherwise a fifth of full
// disks would multiply the losses by thousands: see journal/region.md. That goes no further than twice the region's hosts.

// overflow asks hosts beyond a shard's region to make up for those in it that have declined.
// Only a peer with room for all its own spare copies asks, so a network of full disks spends nothing on it.
func (p *Planner) overflow(s *shard) {
	if p.mirrors.spares && s.state.Owns() {
		p.makeUp(s, func(t *candidate) bool { return t.declined != nil || !s.fits(t) })
	}
}

// takesOverflow reports whether this peer, which has been asked or has begun, is needed beyond a shard's region.
// Whoever asked has waited for the nearer hosts, so it counts only those that own the shard.
func (p *Planner) takesOverflow(s *shard) bool {
	return (s.taken() || p.before(max(s.invitedUntil, s.offeredUntil))) && slices.Contains(s.near.beyond, p.Self) && p.makeUp(s, func(*candidate) bool { return true })
}

// makeUp asks the hosts beyond a region until it has its number of keepers, and reports whether this peer is among
// those. One that does not own the shard is no keeper if it is full. One that is silent or failing says nothing of its room.
func (p *Planner) makeUp(s *shard, full func(*candidate) bool) (self bool) {
	var keepers hostSet
	count := func(c transport.Contact) {
		if t := s.candidate(p.partner(c)); t.owns() || !p.believed(t.partner) || t.failing() || !full(t) {
			keepers.add(t.host)
		}
	}
	if s.near.within {
		keepers.add(p.host)
	}
	for _, c := range s.near.region[:min(len(s.near.region), 2*peerselect.RegionSize)] {
		count(c)
	}
	for i, c := range s.near.beyond {
		switch {
		case keepers.len >= peerselect.RegionSize:
			return self
		case c == p.Self:
			self = true
			keepers.add(p.host)
		default:
			p.ask(s, s.near.beyond[i:i+1], 1, 0)
			count(c)
		}
	}
	return self
}
