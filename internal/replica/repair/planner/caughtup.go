package planner

import (
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/proof/item"
)

// CaughtUp reports whether the peer has all of a shard that it should, as far as it can find out. The shard is at a distance from it, and the notice has an age.
func (n *Notice) CaughtUp(id item.Shard, distance uint64, age time.Duration) bool {
	s := n.StandingAt(0, id)
	return n.Placed && !s.Lagging && (s.State == Owned || distance >= n.Unheard || age >= n.UnheardFor)
}

// unheard returns the distance within which shards may belong on this peer before it has been nudged about them, and for how long.
// A starting peer that has had to copy one shard is likely to lack others.
func (p *Planner) unheard() (uint64, time.Duration) {
	if p.refilled = p.refilled || slices.ContainsFunc(p.syncs, func(j *Sync) bool { return !j.Mirror }); p.refilled {
		return p.radius, p.startedAt.Add(usualPatience).Sub(p.now)
	}
	return 0, 0
}

// starting reports whether partners may have yet to tell this peer what it lacks.
func (p *Planner) starting() bool { return p.wakeAt(p.startedAt.Add(usualPatience)) }

// lagging reports whether a shard may have stored items that belong on this peer, and that it cannot serve.
func (p *Planner) lagging(s *shard) bool {
	if s.held.Unknown || s.held.Unread.Count() > 0 || s.state == Yielded && p.local.Faulty {
		return true
	}
	if s.state != Owned {
		return false
	}
	heard := 0
	for _, t := range s.places {
		heard += int(bit(p.believed(t.partner)))
	}
	// An old disk looks whole until it has been compared with others.
	return 2*heard < len(s.places) && p.starting() ||
		s.behind && slices.ContainsFunc(s.candidates, func(t *candidate) bool { return !t.discredited() && p.offers(s, t) && !s.onlyTrails(t) })
}

// onlyTrails reports whether what this peer lacks of a partner's copy is taken to be on its way from a bridge.
// A difference that has been there since they met, or since a loss here, may be of any age.
func (s *shard) onlyTrails(t *candidate) bool { return s.leftToBridge && t.levelAt > s.shrankAt }
