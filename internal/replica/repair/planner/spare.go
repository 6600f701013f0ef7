package planner

import (
	"math"
	"time"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
)

// Work that no loss calls for gets a share of the peer's time. No peer can know what the others on its machine or line are about
// to do, so the share is found as a congestion window is: it grows slowly while nothing queues, and halves when something does.
// It is counted in bytes, since those cost the processor and the line, and round trips do not.

const (
	// LeastShare is the bytes a second that spare-time work gets on a machine that is always full. Twenty peers on one slow core then take under a tenth of it.
	LeastShare = 16 << 10
	// mostHalvings separates that from the full share, which is more than a peer's other limits let it use.
	mostHalvings = 10
	// The share halves in each halvingTime of a queue, and doubles in each doublingTime without.
	halvingTime, doublingTime = time.Second, 10 * time.Second
	// auditCost is what an audit draws on it: about a bundle.
	auditCost = leastCost
	// leastSyncCost stands for a listing.
	leastSyncCost = 16 << 10
)

// spareTime is the share, and what is left of it.
type spareTime struct {
	// halvings is how far the share is below the full one.
	halvings float64
	// owed is the bytes that have been spent ahead of the share, as of the time at. It is negative if some are saved.
	owed float64
	at   Time
	// awaited says that the last plan has booked the next for when there is time to spare.
	awaited bool
	// overdrawn says that losses have used up what they may: see [Planner.overdraw].
	overdrawn bool
}

// share returns the bytes a second.
func (s *spareTime) share() float64 { return LeastShare * math.Exp2(mostHalvings-s.halvings) }

// advance accounts for the time since the last plan. A queue is known only of the last few seconds, however long that is.
func (s *spareTime) advance(now Time, queued bool) {
	passed := now.Sub(s.at)
	s.owed, s.at, s.awaited = s.owed-s.share()*passed.Seconds(), now, false
	if queued {
		s.halvings = min(s.halvings+float64(min(passed, 2*step))/float64(halvingTime), mostHalvings)
	} else {
		s.halvings = max(s.halvings-float64(passed)/float64(doublingTime), 0)
	}
	s.owed = max(s.owed, -s.share()*doublingTime.Seconds())
}

func (s *spareTime) spend(bytes int64) { s.owed += float64(bytes) }

func (s *spareTime) timeFor(bytes float64) time.Duration {
	return time.Duration(bytes / s.share() * float64(time.Second))
}

// fillingPause returns how far the share lets a peer fall behind the news of a backfill: two minutes at the least share,
// next to none at the full one, and none if no bridge is filling it. Partners are taken to be as busy as this peer.
func (p *Planner) fillingPause() time.Duration {
	if !p.local.Filling {
		return 0
	}
	return p.spare.timeFor(4 * holdings.PullSize)
}

// overrun reports whether a backfill has filled the cores. Every holder then differs from every other, so a loss costs a sync of each
// with each, and audits meet every liar for the first time. So only deaths and shrunken claims are losses, and the rest wait until it is over.
func (p *Planner) overrun() bool { return p.fillingPause() > urgentPatience }

// observeFilling keeps a peer filling for a [Planner.fillingPause] more, since on full cores a bridge's writes are as late as all else.
// On those it is filling too if most partners are, or the peers that a bridge passes over would do all that the others leave.
func (p *Planner) observeFilling(was bool) {
	written := p.local.Filling
	if p.local.Filling = true; written || p.overrun() && p.partnersFill() {
		p.filledAt, was = p.now, true
	}
	ends := p.filledAt.Add(p.fillingPause())
	if p.local.Filling = written || was && p.before(ends); p.local.Filling && !written {
		p.wakeAt(min(ends, p.now.Add(doublingTime))) // the share may grow meanwhile
	}
	s := &p.spare
	if s.overdrawn = p.overrun() && (s.overdrawn && s.owed > 0 || s.timeFor(s.owed) > lossLife); s.overdrawn {
		p.wakeAt(p.now.Add(doublingTime))
	}
}

// overdraw charges the share for the work of a loss, if a backfill has filled the cores. Slow peers then pass for dead, and
// that work would slow more of them. So it may run a [lossLife] ahead of the share. Until that is repaid, only a last copy or a grave loss is urgent.
// Those are not charged, or the others would wait without bound.
func (p *Planner) overdraw(bytes int64) {
	if p.overrun() && !p.spare.overdrawn {
		p.spare.spend(bytes)
	}
}

// gapAt returns when a difference from a partner is no longer left to a bridge that is filling this peer.
func (p *Planner) gapAt(t *candidate) Time { return t.differsSince.Add(lease + 3*p.fillingPause()) }

// turn returns the bytes after which a spare-time sync begins no further pull.
func (s *spareTime) turn() int64 { return int64(s.share() * step.Seconds()) }

// hasSpareTime reports whether spare-time work may start. If not, it books a plan.
// A plan costs more than a small job, so at a low share one starts several seconds' worth.
func (p *Planner) hasSpareTime() bool {
	if p.spare.owed > 0 {
		p.spare.awaited = true
		p.wakeAt(p.now.Add(min(p.spare.timeFor(p.spare.owed+leastCost), doublingTime)))
	}
	return p.spare.owed <= 0
}

// sparePatience is a [usualPatience] for copying so many bytes in spare time. Without the rest, a busy network would recruit ever more peers.
func (p *Planner) sparePatience(bytes int64) time.Duration {
	return usualPatience + (4*p.fillingPause() + p.spare.timeFor(float64(bytes))).Truncate(time.Second)
}

// queued reports whether anything waits for this peer's processor or line. Liars that answer late cannot make it so.
func (l *Local) queued() bool { return l.Starved || l.Strained && l.PromptHosts < item.Quorum }

// isPressed reports whether the peer needs room now, and not only for comfort.
func (l *Local) isPressed(shortBy int64) bool {
	return l.Retiring || l.Full || l.Faulty || shortBy > l.Capacity/100*freePercent/3
}
