package planner

import (
	"cmp"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/proof/item"
)

// A bridge may stop for good at five copies while others go on, and no peer can tell that from one that is late.
// So nothing is left to bridges for longer than this.
const (
	// longestLag leaves repair three of the ten minutes in which an item must have eight copies.
	longestLag = 7 * time.Minute
	// calmLag is how long a gap may stand unchanged on a machine that keeps up with its bridges.
	calmLag = 2 * lease
)

// gaps are the last few differences between a partner's digest of a shard and this peer's. Digests are
// sums, so the same items make the same difference, whatever else both have gained meanwhile.
type gaps struct {
	seen [4]gap
	// stoodAt is when a difference was last found to have lasted a [calmLag].
	stoodAt Time
}

type gap struct {
	difference uint64
	since      Time
}

func (g *gaps) noteGap(at Time, difference uint64) {
	switch i := slices.IndexFunc(g.seen[:], func(old gap) bool { return old.difference == difference }); {
	case difference == 0:
	case i >= 0 && at.Sub(g.seen[i].since) >= calmLag:
		g.stoodAt = at
	case i < 0 && at.Sub(g.seen[0].since) >= lease/2: // or quick polls would push the old ones out
		copy(g.seen[1:], g.seen[:])
		g.seen[0] = gap{difference, at}
	}
}

// isOverdue reports whether bridges have had their time to bring this peer what a partner has.
func (p *Planner) isOverdue(t *candidate) bool {
	alikeAt := max(t.syncedAt, min(p.loadBegan, t.syncedAt.Add(longestPause))) // before a load, plans are that rare
	return !p.busy && t.stoodAt > t.syncedAt || !p.before(alikeAt.Add(longestLag))
}

// recountOwners notes since when a shard has been short of hosts that own any of it.
func (p *Planner) recountOwners(s *shard) {
	var hosts hostSet
	if s.state.Owns() {
		hosts.add(p.host)
	}
	for _, t := range s.candidates {
		if hosts.len < item.Copies && t.owns() && t.has.Count() > 0 && !t.failing() {
			hosts.add(t.host)
		}
	}
	if s.shortSince = cmp.Or(s.shortSince, p.now); hosts.len == item.Copies {
		s.shortSince = 0
	}
}

// lacksOwners reports whether bridges have had their time to bring a shard to eight hosts.
func (p *Planner) lacksOwners(s *shard) bool {
	lag := calmLag
	if p.busy {
		lag = longestLag
	}
	return s.shortSince != 0 && !p.before(s.shortSince.Add(lag))
}
