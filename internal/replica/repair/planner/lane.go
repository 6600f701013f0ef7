package planner

import (
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/replica/repair/custody"
)

// A lane says what bounds a sync.
type lane uint8

const (
	// usual draws on the share.
	usual lane = iota
	// places is for the items that a place is known to lack. It draws on no share, and is bounded by [Planner.hasWindow].
	places
	// bulk is the same for mirrors, unless clients wait for the machine. Clients gain by each, and the work ends.
	bulk
	// extra is for what the promise does not wait for. It draws on the optional share.
	extra
)

// laneRatio is how many times as slow as the usual lane the extra one is, at a high share.
const laneRatio = 8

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
	isMirror := s.choice != nil && (s.state == custody.Mirror || s.isSpare()) && s.short && s.urgency == routine && !p.mirrors.pressed
	switch order := s.fillOrder(); {
	case order == 0 && (!s.isSpare() || s.urgency != routine) && p.hasTrueGap(s):
		return places
	case isMirror && (p.local.Unasked || !p.local.queued()):
		return bulk
	case isMirror, order == lastInOrder && !s.rescue:
		return extra
	}
	return usual
}

// hasTrueGap reports whether a shard lacks items that no bridge is about to bring, and no partition explains.
// One summary that shows a backfill's growth can come long before most partners have told of the backfill.
func (p *Planner) hasTrueGap(s *shard) bool {
	return !p.loading && !p.partition.suspected && slices.ContainsFunc(s.candidates, func(t *candidate) bool { return s.fallsShortOf(t) && !t.summary.Filling })
}

// extraPrice returns what a byte costs in the extra lane. It slows none below the least share.
func (s *spareTime) extraPrice() float64 { return min(s.share()/MinShare, laneRatio) }

// chargeSync draws on the share for some of a sync's bytes. They count for less if it has fallen since it allowed them.
func (s *spareTime) chargeSync(j *Sync, bytes int64) {
	if bytes = int64(float64(bytes) * min(s.share()/j.share, 1)); j.lane == usual {
		s.charge(j.urgency, bytes)
	} else if j.lane == extra {
		s.extras += j.price * float64(bytes)
	}
}

// turn returns the bytes after which a sync begins no further pull. Each sync costs a plan and its listings, so it takes all that is saved.
// A spare copy is made in long turns, since all the shard's holders poll and list one that is half done.
func (s *spareTime) turn(l lane) int64 {
	return int64(max(s.share()*step.Seconds(), -s.owed, float64(8*holdings.PullSize*bit(l == extra))))
}

// hasTurn reports whether a shard's sync may start in a lane, given the share and the syncs that run.
func (p *Planner) hasTurn(s *shard, l lane, u urgency) bool {
	switch {
	case l == places:
		return u == critical || p.spare.isAmple() || p.hasWindow(s.rank())
	case l == bulk:
		return !p.partition.suspected && !slices.ContainsFunc(p.syncs, func(j *Sync) bool { return j.urgency != routine || j.fillsPlace() && !j.shard.mostHere }) &&
			p.hasWindow(mirrorRank)
	case !p.hasTime(u), l == extra && !p.affords(p.spare.extras):
		return false
	case s.state == custody.Mirror:
		return p.idle()
	}
	return l == usual || !slices.ContainsFunc(p.syncs, (*Sync).fillsPlace)
}

// hasWindow reports whether a shard with so many copies may be copied outside the share. Two go at once, or one on a full machine,
// which from eight copies on is any that clients wait for. There the peer first rests for as long as the last took, for each copy past six.
// So the peers of one machine, who cannot know of each other, leave it to clients and to the scarcer shards, and none stops.
func (p *Planner) hasWindow(copies int) bool {
	running := 0
	for _, j := range p.syncs {
		running += int(bit(j.isInWindow() && j.rivals(copies)))
	}
	if !p.local.isFull() && (copies < item.Copies || !p.local.Waits || p.local.Unasked) {
		return running < 2
	}
	rested := p.spare.copiedAt.Add(p.spare.copyTime * time.Duration(max(min(copies, mirrorRank)-item.Quorum-1, 0)))
	p.wakeAt(rested)
	return running == 0 && !p.before(rested)
}

func (j *Sync) isInWindow() bool { return (j.lane == places || j.lane == bulk) && !j.salvage }
func (j *Sync) fillsPlace() bool { return !j.Mirror && !j.salvage && j.shard.fillOrder() == 0 }

// idle reports whether this peer has capacity that no place needs.
func (p *Planner) idle() bool {
	return !p.mirrors.pressed && !slices.ContainsFunc(p.syncs, (*Sync).fillsPlace)
}
