package planner

import (
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/repair/custody"
)

// An order among one peer's syncs is not enough. After a load its places have small differences to settle for many
// minutes, and mirrors would wait for all of those. And the peers that need no mirrors would take the machine from those that need many.

// A lane says how a sync draws on the share.
type lane uint8

const (
	usual lane = iota
	// places is for the items that a place is known to lack. It draws on no share: on a busy machine it runs one sync
	// at a time, which slows as the machine does.
	places
	// bulk is for the mirrors that clients wait for. It has a share and a [budget] of its own.
	bulk
	// extra is for what neither they nor the promise wait for.
	extra
)

// laneRatio is how many times its share the bulk lane gets while no client asks, and how many times as slow as the usual lane the extra one is.
const laneRatio = 8

// The share settles where there is a queue for an eleventh of the time, which leaves a core over half idle. The bold one halves and
// doubles in these times instead, and only a full core is a queue to it. It is only for work that ends: a peer that
// no client asks may share its machine with many that they do.
const boldHalving, boldDoubling = 2 * time.Second, 4 * time.Second

// A bulkShare is the bulk lane's share, which is the usual one unless the peer is unasked.
type bulkShare struct {
	// unasked says that no client has come lately.
	unasked      bool
	boldHalvings float64
	// bulk is what the lane owes.
	bulk float64
}

func (s *spareTime) boldShare() float64 {
	if s.unasked {
		return shareAt(s.boldHalvings)
	}
	return s.optionalShare()
}

// isShunned reports whether a quorum of partners doubt this peer. Clients then avoid it, so that their absence says nothing.
func (p *Planner) isShunned() bool {
	distrusts := 0
	for _, q := range p.partners {
		distrusts += int(bit(p.believed(q) && q.summary.Distrusts))
	}
	return distrusts >= item.Quorum
}

// fillOrder ranks a sync by what it is for: a place, a site's only copy, another that clients are sent to as a mirror, or anything else.
// That includes a place's check of a smaller copy, which seldom brings anything.
func (s *shard) fillOrder() int {
	switch {
	case s.state != custody.Mirror && (!s.isSpare() && (s.short || s.rescue) || s.atRisk):
		return 0
	case s.choice.isFirst() && s.short:
		return 1
	case s.choice != nil && s.short:
		return 2
	}
	return lastInOrder
}

const lastInOrder = 3

func (p *Planner) laneOf(s *shard) lane {
	switch order := s.fillOrder(); {
	case order == 0 && (!s.isSpare() || s.urgency != routine) && p.hasTrueGap(s):
		return places
	case s.choice != nil && (s.state == custody.Mirror || s.isSpare()) && s.short && s.urgency == routine && !p.mirrors.pressed:
		return bulk
	case order == lastInOrder && !s.rescue:
		return extra
	}
	return usual
}

// hasTrueGap reports whether a shard lacks items that no bridge is about to bring, and no partition explains.
// One summary that shows a backfill's growth can come long before most partners have told of the backfill.
func (p *Planner) hasTrueGap(s *shard) bool {
	return !p.loading && !p.partition.suspected && slices.ContainsFunc(s.candidates, func(t *candidate) bool { return s.fallsShortOf(t) && !t.summary.Filling })
}

// price returns what a byte costs in a lane. It slows none below the least share.
func (s *spareTime) price(l lane) float64 {
	switch {
	case l == bulk && s.unasked:
		return 1.0 / laneRatio
	case l == extra:
		return min(s.share()/MinShare, laneRatio)
	}
	return 1
}

func (s *spareTime) shareOf(l lane) float64 {
	if l == bulk {
		return s.boldShare()
	}
	return s.share()
}

// chargeSync draws on the share for some of a sync's bytes. They count for less if it has fallen since it allowed them.
func (s *spareTime) chargeSync(j *Sync, bytes int64) {
	switch bytes = int64(float64(bytes) * min(s.shareOf(j.lane)/j.share, 1)); j.lane {
	case places:
	case bulk:
		s.bulk += j.price * float64(bytes)
	case extra:
		s.extras += j.price * float64(bytes)
		fallthrough
	case usual:
		s.charge(j.urgency, bytes)
	}
}

// turn returns the bytes after which a sync begins no further pull. Each sync costs a plan and its listings, so it takes all that is saved.
func (s *spareTime) turn(l lane) int64 {
	if l == bulk {
		return int64(max(s.boldShare()*step.Seconds(), -s.bulk) / s.price(l))
	}
	return int64(max(s.share()*step.Seconds(), -s.owed))
}

// hasTurn reports whether a shard's sync may start in a lane, given the share and the syncs that run.
func (p *Planner) hasTurn(s *shard, l lane, u urgency) bool {
	switch {
	case l == places:
		return u == critical || p.spare.isAmple() || !slices.ContainsFunc(p.syncs, func(j *Sync) bool { return j.lane == places && !j.salvage && j.rivals(s.rank()) })
	case l == bulk:
		return !p.partition.suspected && p.affords(p.spare.bulk*p.spare.share()/p.spare.boldShare()) &&
			!slices.ContainsFunc(p.syncs, func(j *Sync) bool { return j.urgency != routine || j.fillsPlace() && !j.shard.mostHere })
	case !p.hasTime(u), l == extra && !p.affords(p.spare.extras):
		return false
	case s.state == custody.Mirror:
		return p.idle()
	}
	return l == usual || !slices.ContainsFunc(p.syncs, (*Sync).fillsPlace)
}

func (j *Sync) fillsPlace() bool { return !j.Mirror && !j.salvage && j.shard.fillOrder() == 0 }

// idle reports whether this peer has capacity that no place needs.
func (p *Planner) idle() bool {
	return !p.mirrors.pressed && !slices.ContainsFunc(p.syncs, (*Sync).fillsPlace)
}
