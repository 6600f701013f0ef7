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

// sourcesPerMirror is how many owners a mirror follows. With two, neither a
// death nor an owner that hides new items leaves it behind.
const sourcesPerMirror = 2

// following is how a mirror keeps in touch with its shard's owners.
//
// A walk would watch, poll and audit all eight, and a peer's mirrors have up to
// 256 between them. One audited owner is enough to show that somebody answers for the shard.
type following struct {
	sources []*candidate
	// followed says that the sources stand in for a walk in this plan.
	followed bool
	// Until trustUntil, they do so while their first answers and audits are awaited.
	trustUntil Time
}

// follow watches a mirror's sources, and reports whether the shard needs no walk. It
// needs one if it may be scarce, or may belong here, and is then like any surplus.
func (p *Planner) follow(s *shard) bool {
	if s.followed { // it knows little of the other holders, so a walk would begin as a newcomer's does
		s.since = p.now
	}
	if s.state != custody.Mirror {
		s.following = following{}
		return false
	}
	if s.trustUntil == 0 {
		s.trustUntil = p.now.Add(usualTimeout)
	}
	s.sources = slices.DeleteFunc(s.sources, func(t *candidate) bool { return p.rejectSource(s, t) })
	if len(s.sources) < sourcesPerMirror {
		p.findSources(s)
	}
	vouched := false
	for _, t := range s.sources {
		p.watch(t.partner)
		vouched = vouched || t.counts() && (!t.current || !t.has.Fewer(s.held.Settled))
	}
	if vouched {
		s.trustUntil = p.now
	}
	safe := vouched || s.held.All.Count() == 0 || len(s.sources) > 0 && p.before(s.trustUntil)
	mayOwn := s.near.within || s.choice != nil && s.choice.standIn || p.before(s.consideredUntil)
	if s.followed = safe && !mayOwn; s.followed {
		// It has seen only its sources, so the shard would seem scarce.
		s.likely, s.urgency = item.Copies, routine
		s.places, s.duty, s.redundant, s.homeless = s.places[:0], placement.None, false, false
		for _, t := range s.candidates {
			t.met, t.placed, t.waitingSince = 0, false, 0
		}
	}
	return s.followed
}

// rejectSource rules a partner out as a mirror's source if it is of no use, and reports whether it is
// ruled out. That lasts for a [lease], since nothing more is heard of one that is not watched.
func (p *Planner) rejectSource(s *shard, t *candidate) bool {
	if t.hidden && p.now < s.trustUntil { // peers that start together have yet to find that they are reachable
		return false
	}
	// An owner claims nothing of a shard that has no items yet.
	lacks := p.believed(t.partner) && !t.owns() && (len(t.summary.Claims) == 0 || s.hasItems())
	if lacks || t.liveness == silent || t.failing() || t.record.Faulted() || t.emptySyncs > 0 && p.now < t.nextSync {
		t.rejectedUntil = p.now.Add(lease)
		return true
	}
	return p.now < t.rejectedUntil && !t.counts()
}

// hasItems reports whether a shard is known to have any. A claim of a mirror does not show that.
func (s *shard) hasItems() bool {
	return s.held.All.Count() > 0 || slices.ContainsFunc(s.candidates, func(t *candidate) bool {
		return t.owns() && t.record.Sound() && t.claim.Contents.Count() > 0
	})
}

// findSources takes those that the hints expect to own a shard, or that a walk has found.
// It prefers those that cost no more pings, and then those that should deliver soonest.
func (p *Planner) findSources(s *shard) {
	durable, _ := hint.Holders(p.Hints.Walk(s.point, watchedDepth), p.Overlay.Host)
	for _, t := range s.candidates {
		if t.counts() {
			durable = append(durable, hint.Entry{Contact: t.Contact})
		}
	}
	watched := func(e hint.Entry) bool {
		q := p.byID[e.ID]
		return q != nil && q.watched != 0 && q.watched+1 >= p.round
	}
	slices.SortStableFunc(durable, func(a, b hint.Entry) int {
		return cmp.Or(trueFirst(watched(a), watched(b)), cmp.Compare(p.pullTime(a.Hint), p.pullTime(b.Hint)))
	})
	for _, e := range durable {
		if len(s.sources) == sourcesPerMirror {
			return
		}
		if t := s.candidate(p.partner(e.Contact)); !slices.Contains(s.sources, t) && !p.rejectSource(s, t) {
			s.sources = append(s.sources, t)
		}
	}
}

// pullTime guesses how long the smallest sync takes from a peer: a listing, a pull and its blobs.
func (p *Planner) pullTime(h hint.Hint) time.Duration {
	return 3*cmp.Or(p.mirrors.own.Place.RTT(h.Place), step) + minCost*time.Second/time.Duration(cmp.Or(h.Uplink.Bytes(), usualSpeed))
}

// needsNoPointer reports whether clients find all of a shard without being pointed to this peer's copy.
func (s *shard) needsNoPointer() bool {
	return s.followed && s.state == custody.Mirror && s.choice != nil || s.isSpare() && s.kept > item.Copies
}
