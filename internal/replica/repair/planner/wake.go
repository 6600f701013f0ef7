package planner

// A condition that depends on the time asks [Planner.before], which changes
// nothing. A plan must be made when its answer changes. A step that waits for a
// time says so with [Planner.wakeAt], and [Planner.scheduleDeadlines] lists all
// the rest.

// before reports whether the time t is still to come.
func (p *Planner) before(t Time) bool { return p.now < t }

// wakeAt makes sure that the next plan comes no later than the earliest of
// times that is still in the future.
func (p *Planner) wakeAt(times ...Time) {
	for _, t := range times {
		if t > p.now {
			p.ready.Wake = min(p.ready.Wake, t)
		}
	}
}

// planAgain asks for another plan at once.
func (p *Planner) planAgain() { p.ready.Wake = p.now }

// scheduleDeadlines asks for a plan at each time when a timeout of the peer, a
// partner or a shard expires. The planner has no timers, so it would otherwise
// miss the expiry until some event came.
func (p *Planner) scheduleDeadlines() {
	p.wakeAt(p.warmupEnds, p.lowPriorityAt, p.congestedAt.Add(normalTimeout), p.faultyAt.Add(normalTimeout), p.mirrors.offerAt, p.mirrors.backoffUntil)
	p.wakeAt(p.auditPace.voidAt.Add(voidBackoff))
	if p.local.CPUContended {
		p.wakeAt(p.nextTurn())
	}
	if p.local.Retiring {
		p.wakeAt(p.startedAt.Add(hostCountWait))
	}
	if r := &p.partition; r.drawnAt != 0 {
		p.wakeAt(r.last.at.Add(urgentTimeout), r.drawnAt.Add(urgentTimeout), r.drawnAt.Add(longestCutOff))
	}
	for _, q := range p.partners {
		p.wakeAt(q.suspectUntil(), q.ignoredSince.Add(normalTimeout), q.leavingUntil)
		if q.shedSince != 0 {
			p.wakeAt(q.auditedAt.Add(normalTimeout))
		}
	}
	for _, s := range p.shards {
		p.scheduleShardDeadlines(s)
	}
}

// scheduleShardDeadlines asks for a plan at each time when a timeout of one
// shard, or of one of its candidates, expires.
func (p *Planner) scheduleShardDeadlines(s *shard) {
	p.wakeAt(s.joinedUntil, s.trustUntil, s.catchUpBy, p.newUntil(s))
	if !s.state.Owns() {
		p.wakeAt(s.consideredUntil)
	}
	if !s.state.Owns() && p.before(s.nudgeExpires) {
		p.wakeAt(s.since.Add(checkTime), s.since.Add(urgentTimeout))
	}
	for _, t := range s.candidates {
		p.wakeAt(t.catchUpBy)
		if t.hasSlot && t.waitingSince != 0 {
			p.wakeAt(t.dueAt)
		}
		if t.proofHistory != nil {
			p.wakeAt(t.barredUntil)
		}
		if t.claim != nil && p.pulls(s) && !t.has.Same(s.held.BelowHorizon) {
			p.wakeAt(t.grewAt.Add(longestPause))
		}
		if p.inBackfill && t.liveness == silent {
			p.wakeAt(t.since.Add(normalTimeout))
		}
	}
}
