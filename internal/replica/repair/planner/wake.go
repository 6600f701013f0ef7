package planner

import "cmp"

// A condition that depends on the time asks [Planner.before], which books no plan, and only ends a rest. A plan must be made when its answer
// changes. A step that waits for a time says so with [Planner.wakeAt], and [Planner.bookDeadlines] lists all the rest.

func (p *Planner) before(t Time) bool {
	if s := p.assessing; s != nil && p.now < t {
		s.validUntil = min(s.validUntil, t)
	}
	return p.now < t
}

// wakeAt asks for a plan at the first of some times that is still to come.
func (p *Planner) wakeAt(times ...Time) {
	for _, t := range times {
		if !p.before(t) {
			continue
		}
		if p.ready.Wake = min(p.ready.Wake, t); p.assessing != nil {
			p.assessing.wake = min(cmp.Or(p.assessing.wake, t), t)
		}
	}
}

// planAgain asks for another plan at once.
func (p *Planner) planAgain() { p.ready.Wake = p.now }

// bookDeadlines asks for a plan when any state of the peer, a partner or a shard runs out.
func (p *Planner) bookDeadlines() {
	p.wakeAt(p.settledAt, p.auditPace.restUntil, p.strainedAt.Add(usualTimeout), p.faultyAt.Add(usualTimeout), p.mirrors.offerAt, p.mirrors.restUntil)
	if p.local.Retiring {
		p.wakeAt(p.startedAt.Add(censusTime))
	}
	if r := &p.partition; r.drawnAt != 0 {
		p.wakeAt(r.last.at.Add(urgentTimeout), r.drawnAt.Add(urgentTimeout), r.drawnAt.Add(longestCutOff))
	}
	for _, q := range p.partners {
		p.wakeAt(q.suspectUntil(), q.ignoredSince.Add(checkTime+step), q.ignoredSince.Add(usualTimeout), q.leavingUntil, q.salvagedUntil)
		if q.shedSince != 0 {
			p.wakeAt(q.auditedAt.Add(usualTimeout))
		}
	}
	for _, s := range p.awake {
		p.assess(s, (*Planner).bookShard)
	}
}

func (p *Planner) bookShard(s *shard) {
	p.wakeAt(s.joinedUntil, s.trustUntil, s.catchUpBy, p.newUntil(s), s.pulledAt.Add(noticeTime+step))
	if !s.state.Owns() {
		p.wakeAt(s.consideredUntil)
	}
	if s.choice != nil {
		p.wakeAt(s.countedUntil)
	}
	if !s.state.Owns() && p.before(s.invitedUntil) {
		p.wakeAt(s.since.Add(checkTime), s.since.Add(urgentTimeout))
	}
	for _, t := range s.candidates {
		if p.wakeAt(t.catchUpBy); !t.complete {
			p.wakeAt(t.dueBy)
		}
		if t.proofRecord != nil {
			p.wakeAt(t.barredUntil)
		}
		if t.claim != nil && p.pulls(s) && !t.same {
			p.wakeAt(t.syncedAt.Add(usualTimeout), p.gapAt(t))
		}
		if t.liveness == silent {
			p.wakeAt(t.since.Add(usualTimeout))
		}
	}
}
