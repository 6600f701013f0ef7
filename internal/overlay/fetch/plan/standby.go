package plan

import "slices"

// A probe has a holder stand by, in case the one that is read turns out dead or dishonest. It also wakes
// that holder, which costs it half as much as a reply of 100 KB. So the first probes are deferred where they buy little:
//
//   - A holder that has just served the asker seldom fails, and a second try is cheap if it is near.
//   - A push is known to be missing before a probe could be answered.
//
// A deferred peer can still be read unseen, which takes the same round trip as a read after its quote.

// needsNoStandby reports whether parts are being read, all in one of those ways, and nothing has gone wrong.
func (p *Planner) needsNoStandby() bool {
	risky := func(c *call) bool {
		q := c.peer
		safe := c.Pushed || q.Reliable && p.rtt(q) <= thirdTryRTT
		return c.Mode != Probe && (!safe || c.spare || !q.trouble.since.IsZero())
	}
	failed := func(q *peer) bool { return q.tries > 0 && q.standing != asked && q.standing != holds }
	return p.calm() && p.letDowns == 0 && p.count(failed) == 0 && slices.ContainsFunc(p.calls, (*call).counts) && !slices.ContainsFunc(p.calls, risky)
}

// deferProbes takes back the probes of the first step, if the fetch can do without them. An asker
// that wants more than usual has met failures, or needs the round trips.
func (p *Planner) deferProbes() {
	s, first := &p.search, !p.search.began
	if s.began = true; !first || p.goal.Shortlist.Width > leastWindow || s.wentWide || !p.needsNoStandby() {
		return
	}
	p.drop(func(c *call) bool {
		if c.Mode != Probe || c.guiding || !c.peer.Proved && !c.peer.Certified { // a probe also brings a token
			return false
		}
		c.peer.standing, c.peer.tries = unasked, 0
		s.deferred = append(s.deferred, c.peer)
		return true
	})
}

// wantsPeers reports whether to ask more peers, given whether the schedule has all the holders that it needs.
func (p *Planner) wantsPeers(satisfied bool) bool {
	s := &p.search
	if satisfied {
		return false
	} else if s.deferred != nil && p.needsNoStandby() {
		if _, finish, _ := p.slowest(); finish < crawl {
			return false
		}
	}
	s.urgent, s.deferred = append(s.urgent, s.deferred...), nil
	return true
}
