package planner

import (
	"cmp"
	"slices"
)

// A call is a poll or a nudge that waits for the share. Those that are due first go first, so none waits for ever.
type call struct {
	to      *partner
	urgency urgency
	due     Time
	send    func(*Planner, *partner)
}

// A waiting is since when a partner has been owed a kind of call, or zero.
type waiting struct{ since Time }

// queue returns when a call is due. One that no loss calls for lets a [lease] of the others pass.
func (w *waiting) queue(now Time, u urgency) Time {
	w.since = cmp.Or(w.since, now)
	return [...]Time{routine: w.since.Add(lease), lost: w.since, critical: 0}[u]
}

// planCalls makes the polls and nudges that the share has time for.
func (p *Planner) planCalls() {
	calls := slices.Concat(p.dueNudges(), p.duePolls())
	slices.SortStableFunc(calls, func(a, b call) int { return cmp.Compare(a.due, b.due) })
	p.direCallsWait = false
	// A walk past full peers needs dozens of calls, which share their plans. They are dear on a full core, and where they could feed an overload.
	cost := float64(pingCost)
	if p.loading || p.overloaded() || p.local.Starved {
		cost = callCost
	}
	for _, c := range calls {
		switch {
		case p.within(c.urgency, (p.polls+p.nudges)/2) == critical:
			c.send(p, c.to)
		case (c.urgency != routine || !p.partition.suspected && p.affords(p.spare.routineCalls)) && p.affords(p.spare.calls):
			before := len(p.ready.Start)
			c.send(p, c.to)
			made := float64(len(p.ready.Start) - before)
			if p.spare.calls += made * cost; c.urgency == routine {
				p.spare.routineCalls += made * callCost
			}
		case c.urgency == critical:
			p.direCallsWait = true
		}
	}
}
