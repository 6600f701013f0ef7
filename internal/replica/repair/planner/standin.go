package planner

import (
	"slices"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/replica/repair/custody"
)

// Where disks fill faster than shards move, a shard is left in a dozen parts, of which under eight are owned and fewer
// whole. Its old items then take the room that its new ones need. So a part needs only eight owners of its own
// items to go, and the holders of the fullest parts stand in for the owners that are missing.

// A part is what one host has of a shard.
type part struct {
	has      holdings.Contents
	distance uint64
	owned    bool
}

func (s *shard) partOf(t *candidate) part { return part{t.has, s.distance(t.partner), t.owns()} }

func (p *Planner) ownPart(s *shard) part {
	return part{has: s.held.Settled, distance: s.point ^ uint64(p.Self.ID)}
}

// outlasts reports whether a part may have every item of one that is surplus, and is to stay for longer.
func (a part) outlasts(b part) bool {
	if a.has.Same(b.has) {
		return a.owned || a.distance < b.distance
	}
	for k, tally := range a.has {
		if tally.Count <= b.has[k].Count && !tally.Same(b.has[k]) {
			return false
		}
	}
	return true
}

// hasPart reports whether the walk has come to a partner with some of a shard, whose proof would count if it owned that.
func (p *Planner) hasPart(s *shard, t *candidate) bool {
	return t.met == s.round && t.claim != nil && !t.claim.Mirror && t.has.Count() > 0 && t.liveness == live && t.record.Sound() &&
		!t.hidden && !p.bars(t) && !s.near.sybilClusters.Has(s.distance(t.partner))
}

// isOutlasted reports whether eight hosts' parts outlast one.
func (p *Planner) isOutlasted(s *shard, surplus part) bool {
	var hosts hostSet
	if p.ownPart(s).outlasts(surplus) {
		hosts.add(p.host)
	}
	for _, t := range s.candidates {
		if p.hasPart(s, t) && s.partOf(t).outlasts(surplus) {
			hosts.add(t.host)
		}
	}
	return hosts.len >= item.Copies
}

// mustStandIn reports whether this peer's part of a shard has to stay in any case, and a full partner's could go if it were owned.
// It would keep a place from a host with room, so it does that only where there are too few of those.
func (p *Planner) mustStandIn(s *shard) bool {
	if !s.homeless || s.held.Settled.Count() == 0 || s.release != nil || s.state == custody.Mirror || s.redundant || p.local.leaving() || p.local.Faulty {
		return false
	}
	ours := p.ownPart(s)
	return !p.isOutlasted(s, ours) && slices.ContainsFunc(s.candidates, func(t *candidate) bool {
		return p.hasPart(s, t) && !t.owns() && !s.fits(t) && ours.outlasts(s.partOf(t)) && p.isOutlasted(s, s.partOf(t))
	})
}
