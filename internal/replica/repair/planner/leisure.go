package planner

import (
	"slices"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/placement"
)

// Some work makes no copy safer that is in any danger: filling the places past the eighth, and freeing room that is not yet needed.
// Twenty peers may share one core with their clients, so a peer does one such job at a time, and rests after each.
// A job takes longer on a busy machine, at either end, and the rest grows with it.

// restFactor is how many times as long as such a job the rest after it is, up to half a [usualPatience].
const restFactor = 3

// atLeisure reports whether such a job may start.
func (p *Planner) atLeisure() bool {
	return !p.loading && !p.local.Strained && p.proofs == 0 && !p.before(p.leisureAt) && !slices.ContainsFunc(p.syncs, func(j *Sync) bool { return !j.Mirror && !j.salvage })
}

// restAfter begins the rest after a job.
func (p *Planner) restAfter(began Time) {
	p.leisureAt = p.now.Add(min(restFactor*p.now.Sub(began), usualPatience/2))
}

// isExtra reports whether this peer is to copy a shard that has eight owners without it.
func (s *shard) isExtra() bool {
	return s.state.Owns() && !s.mostHere && s.kept >= item.Copies && s.leaver == nil && s.duty != placement.Chosen
}

// isPressed reports whether the peer needs room now, and not only for comfort.
func (l *Local) isPressed(shortBy int64) bool {
	return l.Retiring || l.Full || l.Faulty || shortBy > l.Capacity/100*freePercent/3
}
