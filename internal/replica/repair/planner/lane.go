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
	// bulk is for whole shards that clients wait for. It has a share and a [budget] of its own.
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
	order := s.fillOrder()
	switch awaited := s.choice != nil && (s.state == custody.Mirror || s.isSpare()) || order == 0 && !s.mostHere && p.spare.unasked; {
	case awaited && s.short && s.urgency == routine && !p.mirrors.pressed:
		return bulk
	case order == lastInOrder && !s.rescue:
		return extra
	}
	return usual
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

// chargeSync draws on the share for some of a sync's bytes.
func (s *spareTime) chargeSync(j *Sync, bytes int64) {
	switch j.lane {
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

// hasTimeIn reports whether a sync may start in a lane.
func (p *Planner) hasTimeIn(l lane, u urgency) bool {
	if l == bulk {
		return !p.partition.suspected && p.affords(p.spare.bulk*p.spare.share()/p.spare.boldShare())
	}
	return p.hasTime(u) && (l == usual || p.affords(p.spare.extras))
}

// hasTurn reports whether a shard's sync may run beside those that do.
func (p *Planner) hasTurn(s *shard, l lane) bool {
	switch {
	case l == bulk:
		return !slices.ContainsFunc(p.syncs, func(j *Sync) bool { return j.urgency != routine || j.fillsPlace() && !j.shard.mostHere })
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
