package planner

import (
	"math"
	"time"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
)

// All of repair but last copies and the [places] and [bulk] lanes gets a share of the peer's time. No peer can know what the others on its machine or line are about
// to do, so the share is found as a congestion window is: it grows slowly while nothing queues, and halves when something does.
// It is counted in bytes. A call counts for as many as would take the same packets and processor time, with the plans at both ends.

const (
	// MinShare is the bytes a second that spare-time work gets on a machine that is always full.
	MinShare = 16 << 10
	// maxHalvings separates that from the full share, which is more than a peer's other limits let it use.
	maxHalvings = 10
	// At the least share, twenty peers take a third of a slow core. So optional work goes yieldHalvings lower while clients wait for that.
	yieldHalvings = 2
	// The share halves in each halvingTime of a queue, and doubles in each doublingTime without.
	halvingTime, doublingTime = time.Second, 10 * time.Second
	// It so settles on a core that is over half idle. The bold one halves and doubles in these times instead.
	boldHalving, boldDoubling = 2 * time.Second, 4 * time.Second
	// auditCost is what an audit draws on it: about a bundle.
	auditCost = minCost
	// callCost stands for a poll, a nudge or a listing, and pingCost for a ping of a stranger.
	callCost, pingCost = 16 << 10, 4 << 10
	// lossShares is how many times as fast as other copies those for a loss are made.
	lossShares = 4
)

// An urgency orders repair's work.
type urgency uint8

const (
	routine urgency = iota
	// lost work follows a loss. It goes before the routine, within the share.
	lost
	// critical work is for a shard that is down to its last copies, or of a peer that retires. It waits for no share, only for the jobs in flight.
	critical
)

// spareTime is the share, and what is left of it.
type spareTime struct {
	// halvings is how far the share is below the full one.
	halvings float64
	// boldHalvings is the same for a share that only a full core lowers, while no client asks.
	boldHalvings float64
	// owed is the bytes that have been spent ahead of the share, as of the time at. It is negative if some are saved.
	owed float64
	// forLosses is the same for the copies that follow a loss, which need not wait for the others to be paid for.
	// calls is that for polls and nudges, so that neither kind of work can keep the other out. Routine ones are in routineCalls too.
	forLosses, calls, routineCalls float64
	// extras is that for the syncs of the [extra] lane, and offered for the spare copies that this peer has asked others to make.
	extras, offered float64
	at              Time
	// The last sync outside the share ended at copiedAt, after copyTime.
	copiedAt Time
	copyTime time.Duration
	// yields says that clients have waited for the processor since the share was last ample.
	yields bool
}

// share returns the bytes a second, and optionalShare those of the work that no place waits for: mirrors, spare copies and routine calls.
func (s *spareTime) share() float64         { return max(s.optionalShare(), MinShare) }
func (s *spareTime) optionalShare() float64 { return shareAt(s.halvings) }

// slowdown returns how many times as long optional work takes for giving way to clients.
func (s *spareTime) slowdown() float64 { return s.share() / s.optionalShare() }

func shareAt(halvings float64) float64 { return MinShare * math.Exp2(maxHalvings-halvings) }

// adapt returns a share's halvings after some time. A queue is known only of the last few seconds, however long that is.
func adapt(halvings, most float64, passed time.Duration, queued bool, halving, doubling time.Duration) float64 {
	if queued {
		return min(halvings+float64(min(passed, 2*step))/float64(halving), most)
	}
	return max(halvings-float64(passed)/float64(doubling), 0)
}

// advance accounts for the time since the last plan. Debts fall with the share, so work that a high one allowed takes no longer to pay for at a low one.
func (s *spareTime) advance(now Time, l *Local) {
	passed, was := now.Sub(s.at), *s
	most := maxHalvings + yieldHalvings*float64(bit(l.Waits && !l.Unasked))
	s.at = now
	s.halvings = adapt(s.halvings, most, passed, l.queued(), halvingTime, doublingTime)
	s.yields = !l.Unasked && s.pause() > step && (s.yields || l.Waits)
	if s.boldHalvings = adapt(s.boldHalvings, maxHalvings, passed, l.isFull(), boldHalving, boldDoubling); !l.Unasked {
		s.boldHalvings = min(s.halvings, maxHalvings)
	}
	earn := func(share func(*spareTime) float64, accounts ...*float64) {
		for _, owed := range accounts {
			left := *owed - share(&was)*passed.Seconds()
			*owed = max(min(left, left*share(s)/share(&was)), -share(s)*doublingTime.Seconds())
		}
	}
	earn((*spareTime).share, &s.owed, &s.forLosses, &s.calls)
	earn((*spareTime).optionalShare, &s.routineCalls, &s.extras, &s.offered)
}

func (s *spareTime) spend(bytes int64) { s.owed += float64(bytes) }

// charge draws on the share for a sync or an audit.
func (s *spareTime) charge(u urgency, bytes int64) {
	switch u {
	case routine:
		s.spend(bytes)
	case lost:
		s.spend(bytes / lossShares)
		s.forLosses += float64(bytes / lossShares)
	case critical:
	}
}

// pause returns how far the share lets a peer fall behind its partners' growth: two minutes at the least share, and next to none at the full one.
func (s *spareTime) pause() time.Duration { return s.timeFor(4 * holdings.PullSize) }

// isAmple reports whether the peer has time to spare, so that more haste cannot feed an overload.
func (s *spareTime) isAmple() bool { return s.pause() <= step }

func (s *spareTime) timeFor(bytes float64) time.Duration {
	return time.Duration(bytes / s.share() * float64(time.Second))
}

// fillingPause returns the bold share's pause if a bridge is filling this peer. Partners are taken to be as busy.
func (p *Planner) fillingPause() time.Duration {
	if !p.local.Filling {
		return 0
	}
	return time.Duration(float64(p.spare.pause()) * (p.spare.share() / shareAt(p.spare.boldHalvings)))
}

// overrun reports whether a backfill has filled the cores. Every holder then differs from every other, so a loss costs a sync of each
// with each, and audits meet every liar for the first time. So only deaths and shrunken claims are losses, and the rest wait until it is over.
func (p *Planner) overrun() bool { return p.fillingPause() > urgentTimeout }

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
}

// gapAt returns when a difference from a partner is no longer left to a bridge that is filling this peer.
func (p *Planner) gapAt(t *candidate) Time { return t.differsSince.Add(lease + 3*p.fillingPause()) }

// within returns the urgency of one more job of a kind, beside so many that are running. On a full
// machine only a few pass the share at once, so that those slow down as their answers do.
func (p *Planner) within(u urgency, running int) urgency {
	const window = 4
	if running >= window && p.local.queued() {
		return min(u, lost)
	}
	return u
}

// hasTime reports whether a sync, an audit or a proof may start.
func (p *Planner) hasTime(u urgency) bool {
	return u == critical || u == lost && p.affords(p.spare.forLosses) || u == routine && !p.partition.suspected && p.affords(p.spare.owed)
}

// affords reports whether work may start that owes the share so much. If not, it books a plan.
// A plan costs more than a small job, so at a low share one starts several seconds' worth.
func (p *Planner) affords(owed float64) bool {
	if owed > 0 {
		p.wakeAt(p.now.Add(min(p.spare.timeFor(owed+4*callCost), doublingTime)))
	}
	return owed <= 0
}

// spareTimeout is a [usualTimeout] for copying so many bytes in spare time. Without the rest, a busy network would recruit ever more peers.
func (p *Planner) spareTimeout(bytes int64) time.Duration {
	unpolled := time.Duration(p.spare.slowdown() * float64(p.spare.pause()))
	return usualTimeout + (unpolled + 3*p.fillingPause() + p.spare.timeFor(float64(bytes))).Truncate(time.Second)
}

// lossPause returns how much longer a recruit may take with a shard that has had a loss, since that waits for the share too.
func (p *Planner) lossPause(s *shard) time.Duration {
	if s.urgency == critical {
		return 0
	}
	return ((p.spare.pause() + p.spare.timeFor(float64(s.size))) / lossShares).Truncate(time.Second)
}

// queued reports whether anything waits for this peer's processor or line. Liars that answer late cannot make it so.
func (l *Local) queued() bool { return l.Waits || l.isFull() }

// isFull reports whether that processor or line has no time to spare at all.
func (l *Local) isFull() bool { return l.Starved || l.jammed() }

// jammed reports whether the peer is strained, and too few hosts answer in time for the fault to be the others'.
func (l *Local) jammed() bool { return l.Strained && l.PromptHosts < item.Quorum }

// isPressed reports whether the peer needs room now, and not only for comfort. A proof has eight holders
// read the whole shard, so on cores that clients wait for it takes a disk that its places would overfill.
func (p *Planner) isPressed(shortBy int64) bool {
	l := &p.local
	return l.Retiring || l.Full || l.Faulty || shortBy > l.Capacity/100*freePercent/3 && (l.Free < 0 || shortBy > l.Capacity/100*(freePercent-1) || !p.spare.yields)
}
