package plan

import (
	"net/netip"
	"slices"
	"time"
)

// A Load is what a client believes of the whole network.
type Load uint8

const (
	// Normal is any load at which asking more peers helps.
	Normal Load = iota
	// Overloaded has a fetch ask one peer at a time, and wait out that peer's queue.
	Overloaded
	// Swamped also ends a fetch that has been turned away. Asking on would only take the peers from those whom they have let in.
	Swamped
)

const (
	// A fifth of the canaries may feign a queue. They then bring a client to overloadedAt for 2% of the time, and to swampedAt for 0.1%.
	// The count stops at maxStrain, so that the few who get through an overload do not end it.
	overloadedAt, swampedAt, maxStrain = 3, 5, 8
	// A network is swamped only after swampedAfter, which outlasts a stall, and
	// only within swampedFor of a canary's answer, so that recovery is seen as soon. New fetches are rationed for twice as long.
	swampedAfter, swampedFor = 2 * time.Second, time.Second
	// OverloadLife is how long a sign of overload counts. Overload seldom passes sooner.
	OverloadLife = 5 * time.Second
	// Debt is a retry budget. A fetch adds one to its client's debt when it begins, and n when it is turned away for the nth time. It pays off two if it is served.
	// So peers are offered about two traces for each that they serve, however many are wanted.
	maxDebt = 8
	// usualSharers is more fetches than a client has in hand, unless it reads in bulk.
	usualSharers = 4
)

// A RetryBudget is a client's one budget for asking an overloaded network, over all of its fetches. The zero value is ready.
type RetryBudget struct {
	// level counts the canaries that were busy or had a queue, less those that had none.
	// Peers round the key could feign that, and those near the client may be alone in it.
	level       int
	since, last time.Time // since when it has been at overloadedAt, and when it last changed
	rising      bool      // at that time
	debt        int
	tried       time.Time // when a fetch last began
	confirmed   time.Time // when the latest call was sent that a canary met with a queue
	senders     []sender  // the latest few, oldest first
	fed         time.Time // when they last were many
	shunned     bool
}

// A sender is a peer from which parts of a bundle were coming at some time.
type sender struct {
	addr netip.AddrPort
	at   time.Time
}

// Shunned reports whether the root file's peers have turned away a client that has no table, and so no canaries, since it was last served or shown the way.
// Each of its searches would ask those same few, so one at a time is as good as many.
func (s *RetryBudget) Shunned() bool { return s.shunned }

// Add takes what a fetch has heard since it last did.
func (s *RetryBudget) Add(p *Planner, now time.Time) {
	s.noteSenders(p, now)
	if p.rotation.overloaded.After(s.confirmed) {
		s.confirmed = p.rotation.overloaded
	}
	s.shunned = p.search.ways == 0 && (s.shunned || p.search.hasEntries && len(p.search.canaries) == 0 && p.turnedAway())
	s.debt = min(s.debt+p.debt, maxDebt)
	if p.strain != 0 {
		s.count(p.strain, now)
	}
	p.strain, p.debt = 0, 0
}

// noteSenders records whether so many peers are sending bundles to the client that the canaries' queues
// may be its own doing: more than usualSharers, or than a fifth of a small network.
func (s *RetryBudget) noteSenders(p *Planner, now time.Time) {
	for _, c := range p.calls {
		if !c.begun || len(p.goal.Sizes) <= 1 {
			continue
		}
		s.senders = slices.DeleteFunc(s.senders, func(old sender) bool { return old.addr == c.To.Addr || now.Sub(old.at) > swampedFor })
		s.senders = append(s.senders[max(len(s.senders)-usualSharers, 0):], sender{c.To.Addr, now})
		if len(s.senders) > min(usualSharers, len(p.peers)/5) {
			s.fed = now
		}
	}
}

func (s *RetryBudget) count(net int, now time.Time) {
	if now.Sub(s.last) > OverloadLife {
		s.level = 0
	}
	if s.level < overloadedAt {
		s.since = now
	}
	s.level, s.last, s.rising = min(max(s.level+net, 0), maxStrain), now, net > 0
}

// Admit charges the budget for a new fetch, or reports false if none may begin. A client that is swamped, or was
// at the last answer, begins one in each swampedFor. It must not resume merely because answers have stopped: they are slowest in the worst overload.
func (s *RetryBudget) Admit(sharers int, now time.Time) bool {
	if s.spent(sharers, now) && now.Sub(s.tried) < swampedFor {
		return false
	}
	if min(now.Sub(s.tried), now.Sub(s.last)) > 2*swampedFor { // it has added nothing to the load meanwhile
		s.debt = 0
	}
	s.debt, s.tried = min(s.debt+1, maxDebt), now
	return true
}

// Readmit is [RetryBudget.Admit] for a fetch that has had to wait. There may be hundreds, so when
// the canaries' word lapses they stay for one more turn, in which a search renews it.
func (s *RetryBudget) Readmit(sharers int, now time.Time) bool {
	if s.spent(sharers, now.Add(-swampedFor)) && now.Sub(s.tried) < swampedFor {
		return false
	}
	return s.Admit(sharers, now)
}

// Refuses reports whether a fetch that has waited for its turn since asked should wait no longer: a canary that was asked
// later has shown that the overload goes on. Fetches that waited on would keep the network full for seconds after the load had ended.
func (s *RetryBudget) Refuses(asked time.Time, sharers int, now time.Time) bool {
	return s.spent(sharers, now) && s.confirmed.After(asked)
}

// Served takes a fetch that has got its item. A canary that has not answered by then counts as calm:
// otherwise near ones that are busy would always be heard, and far ones that are idle seldom.
func (s *RetryBudget) Served(p *Planner, now time.Time) {
	for _, c := range p.calls {
		if c.guiding && c.peer.asCanary {
			p.strain--
		}
	}
	s.Add(p, now)
	// Hedges that were all turned away say that the next are wasted too. That alone never swamps a client.
	if p.hedgeShed && !p.hedgeAnswered && (s.level < swampedAt || now.Sub(s.last) > OverloadLife) {
		s.count(2, now)
		s.level = min(s.level, swampedAt-1)
	}
	// A locator passes the queue at a full uplink. If it paid off more than its own start, each would let in two more fetches.
	s.debt, s.shunned = max(s.debt-2+rank(p.goal.Onward), 0), false
}

// Load returns what the canaries have shown, to a client that is fetching so many bundles.
func (s *RetryBudget) Load(sharers int, now time.Time) Load {
	switch {
	case s.level < overloadedAt || now.Sub(s.last) > OverloadLife:
		return Normal
	case !s.spent(sharers, now), now.Sub(s.last) > swampedFor:
		return Overloaded
	}
	return Swamped
}

// spent reports whether a client has used up its budget, in an overload that has lasted.
// One that is being sent many bundles may be the load itself, and slows down as they wait.
func (s *RetryBudget) spent(sharers int, now time.Time) bool {
	lasting := s.level >= swampedAt && s.rising && s.last.Sub(s.since) >= swampedAfter && now.Sub(s.last) <= 2*swampedFor
	return lasting && s.debt == maxDebt && (sharers <= usualSharers || now.Sub(s.fed) > swampedFor)
}

// hedges reports whether a probe only tests the line, or goes beside a call that may yet do its job.
func (p *Planner) hedges(c *call) bool {
	return c.guiding && !c.Referral || slices.ContainsFunc(p.calls, func(other *call) bool {
		return other != c && !other.Hedge && (!other.unsent || other.Mode != Probe) && other.peer.trouble.since.IsZero() && (c.guiding || !other.guiding)
	})
}

// mayQueue reports whether one more read may wait at a holder that has been busy. "Busy" means that
// another holder would be sooner, which is untrue where all of them are: a shard's holders share its repair.
func (p *Planner) mayQueue() bool {
	queued := 0
	for _, c := range p.calls {
		queued += rank(c.Queues)
	}
	return p.line.Load == Normal && queued < p.count(worthWaitingFor)/2
}

// worthWaitingFor reports whether a peer has been busy with other work than a rush for this item. A Sybil cluster that
// waited for a hot item would fill the links that its caches and its repair need.
func worthWaitingFor(q *peer) bool { return q.wasBusy && !q.Cache && !q.namedCaches }

// refused adds to the debt for a call that was turned away, or denied by a peer with a queue.
func (p *Planner) refused(c *call) {
	if !c.Hedge {
		p.refusals++
		p.debt += p.refusals
	}
}

// noteStrain records whether a call was turned away or met a queue, or was answered in time.
func (p *Planner) noteStrain(c *call, strained bool) {
	if c.peer.strained = strained; strained {
		p.refused(c)
	}
	switch {
	case !c.guiding || !c.peer.asCanary:
	case strained:
		p.strain, p.rotation.overloaded = p.strain+1, c.sent
	default:
		p.strain--
	}
}

// nextCanary returns the guide that should test the line once there are signs of overload, or nil.
// One that is strained is asked again only if all are, and they are several.
func (p *Planner) nextCanary() (best *peer) {
	if p.line.Load == Normal && p.count(func(q *peer) bool { return q.strained && q.guide }) == 0 {
		return nil
	}
	strained := 0
	for _, q := range p.search.canaries {
		switch {
		case q.standing != unasked && q.standing != lacks && q.standing != busy:
		case !q.strained && q.standing != busy:
			return q
		case q.strained:
			if strained++; best == nil || q.tries < best.tries {
				best = q
			}
		}
	}
	if strained < overloadedAt {
		return nil
	}
	return best
}

// swamped reports whether to give up: a peer has turned the fetch away, and no other has it in hand or has begun it.
func (p *Planner) swamped() bool {
	inHand := func(c *call) bool { return !c.guiding && c.peer.trouble.since.IsZero() }
	return p.line.Load == Swamped && p.parts.Next() == 0 && !slices.ContainsFunc(p.calls, inHand) &&
		p.count(func(q *peer) bool { return q.standing == busy }) > 0
}
