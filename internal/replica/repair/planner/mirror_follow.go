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

// following is how a mirror stays current: it follows two of its shard's
// owners, its sources.
//
// A walk would watch, poll and audit all eight, and a peer's mirrors have up to
// 256 owners between them. One audited owner is enough to show that somebody is
// responsible for the shard.
type following struct {
	sources []*candidate
	// followed says that the sources replace a walk in this plan.
	followed bool
	// Until trustUntil, the sources replace a walk even before they have been
	// polled and audited.
	trustUntil Time
}

// followOwners keeps two owners of a mirrored shard watched, replacing any that
// are of no use, and reports whether that is enough, so that
// [Planner.assignSlots] can be skipped. It is not enough if the shard is no
// mirror, if no source has all that this peer has, or if the shard may belong
// on this peer.
func (p *Planner) followOwners(s *shard) bool {
	if s.followed { // This peer knows little of the other holders, so a later walk must begin as a newcomer's does.
		s.since = p.now
	}
	if s.state != custody.Mirror {
		s.following = following{}
		return false
	}
	if s.trustUntil == 0 {
		s.trustUntil = p.now.Add(normalTimeout)
	}
	s.sources = slices.DeleteFunc(slices.Clone(s.sources), func(t *candidate) bool { return p.rejectSource(s, t) })
	if len(s.sources) < sourcesPerMirror {
		p.findSources(s)
	}
	covered := false
	for _, t := range s.sources {
		if p.watch(t.partner); t.liveness == silent {
			p.wakeAt(t.since.Add(normalTimeout))
		}
		covered = covered || t.counts() && (!t.comparable || !t.has.Fewer(s.held.BelowHorizon))
	}
	if covered {
		s.trustUntil = p.now
	}
	safe := covered || s.held.All.Count() == 0 || len(s.sources) > 0 && p.before(s.trustUntil)
	mayOwn := s.point^uint64(p.Self.ID) <= placement.Core(p.radius) || s.choice != nil && s.choice.asOwner || p.before(s.consideredUntil)
	if s.followed = safe && !mayOwn; s.followed {
		s.likelyCopies, s.slots, s.duty, s.redundant, s.lacksHosts = item.Copies, s.slots[:0], placement.None, false, false
		for _, t := range s.candidates {
			t.visitedIn, t.hasSlot, t.waitingSince = 0, false, 0
		}
	}
	return s.followed
}

// rejectSource reports whether a mirror should not follow a partner, because
// the partner does not own the shard, is gone, or fails audits or syncs. It
// remembers that for a [lease], since nothing more is heard of a partner that
// is not watched.
func (p *Planner) rejectSource(s *shard, t *candidate) bool {
	if t.unreachable && p.now < s.trustUntil { // Peers that start together have yet to learn that they are reachable.
		return false
	}
	// An owner claims nothing of a shard that has no items yet.
	lacks := p.hasValidSummary(t.partner) && !t.owns() && (len(t.summary.Claims) == 0 || s.hasItems())
	// A silent source that has passed audits gets a timeout, or a partition
	// would have every mirror find and audit others.
	gone := t.liveness == silent && (!t.record.Passing() || !slices.Contains(s.sources, t) || !p.before(t.since.Add(normalTimeout)))
	if lacks || gone || t.failing() || t.record.Faulted() || t.failedSyncs > 0 && p.now < t.nextSync {
		t.rejectedUntil = p.now.Add(lease)
		return true
	}
	return p.now < t.rejectedUntil && !t.counts()
}

// hasItems reports whether a shard is known to have any items: this peer holds
// some, or an audited owner claims some.
func (s *shard) hasItems() bool {
	return s.held.All.Count() > 0 || slices.ContainsFunc(s.candidates, func(t *candidate) bool {
		return t.owns() && t.record.Passing() && t.claim.Contents.Count() > 0
	})
}

// findSources gives a mirror up to [sourcesPerMirror] owners to follow, from
// those that the hints predict or a walk has found. It prefers peers that are
// already watched, which cost no more pings, and then the fastest.
func (p *Planner) findSources(s *shard) {
	durable, _ := hint.Holders(p.Hints.Walk(s.point, watchedDepth), p.Overlay.Host)
	for _, t := range s.candidates {
		if t.counts() {
			durable = append(durable, hint.Entry{Contact: t.Contact})
		}
	}
	watched := func(e hint.Entry) bool {
		q := p.byID[e.ID]
		return q != nil && q.watchedIn != 0 && q.watchedIn+1 >= p.round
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

// pullTime estimates how long the smallest sync from a peer takes: three round
// trips, for a listing, a pull and its blobs, plus the sending.
func (p *Planner) pullTime(h hint.Hint) time.Duration {
	return 3*cmp.Or(p.mirrors.own.Coordinates.RTT(h.Coordinates), step) + minSyncCost*time.Second/time.Duration(cmp.Or(h.Uplink.Bytes(), assumedSpeed))
}
