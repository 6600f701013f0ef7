package plan

import (
	"cmp"
	"slices"

	"github.com/larchain/tracewell/internal/overlay/transport"
)

// AddEntries answers [Actions.Lost] with the root file's peers.
func (p *Planner) AddEntries(entries []Peer) {
	p.loadGuides()
	for _, entry := range entries {
		known := p.byAddr[entry.Addr] != nil
		q := p.learn(entry)
		q.entry, q.rttGuessed = true, q.rttGuessed || !known
	}
	p.addGuides(entries)
	p.search.hasEntries = true
}

// loadGuides adds the goal's guides, once.
func (p *Planner) loadGuides() {
	if load := p.goal.Guides; load != nil {
		p.goal.Guides = nil
		p.addGuides(load())
	}
}

func (p *Planner) addGuides(guides []Peer) {
	for i, q := range p.learnAll(guides) {
		if guides[i].Canary && !slices.Contains(p.search.canaries, q) {
			p.search.canaries = append(p.search.canaries, q)
		}
		if !q.guide {
			q.guide, p.search.guides = true, append(p.search.guides, q)
		}
	}
}

func (p *Planner) guiding(q *peer) bool {
	return q.guide && slices.ContainsFunc(p.calls, func(c *call) bool { return c.peer == q && c.guiding })
}

// askGuides asks for a referral once the shortlist has failed, and tests the line when silence calls for it.
func (p *Planner) askGuides() {
	s, waiting := &p.search, 0
	for _, c := range p.calls {
		if c.guiding && !c.peer.trouble.writtenOff {
			waiting++
		}
	}
	wanted := 0
	entries := entriesWanted
	switch {
	case s.wentFar && s.regions == s.ways: // it has no table to go by
		wanted, entries = lastWays-s.ways-waiting, lastWays
	case s.wentWide, p.goal.Shortlist.Gossip:
		wanted = waysWanted - s.ways - waiting
	}
	if p.silence.testLine {
		wanted = max(wanted, 0) + 1
	}
	if wanted > 0 {
		p.loadGuides()
	}
	newcomer := s.hasEntries && len(p.goal.Shortlist.Peers) == 0
	if (newcomer || p.silence.testLine && s.lost) && !p.silence.heardAny && p.count(isBusy) == 0 && !p.line.Behind() {
		// All that a new client does waits for the nearest of the root file's peers, and most of an old file's may be gone.
		// But if so many are all silent, the fault is more often the client's own, and a full processor would fall further behind.
		batch := entriesAtOnce - count(s.guides, func(q *peer) bool { return q.entry && !p.reached(q.firstAsked.Add(transport.RetryTime)) })
		for _, q := range s.guides {
			if q.entry && q.mayAskReferral() && batch > 0 {
				p.askGuide(q)
				batch, wanted = batch-1, wanted-1
			}
		}
		if batch <= 0 && newcomer { // they are test enough of the line
			wanted = 0
		}
	}
	for ; wanted > 0; wanted-- {
		q := p.nextGuide(p.silence.testLine)
		if q == nil {
			p.out.Lost = true
			break
		}
		p.askGuide(q)
		p.silence.testLine = false
	}
	p.silence.testLine = false
	// Every list so far may have come from one Sybil cluster. So once a listed holder has failed, or before giving up, ask the root file's peers.
	misled := len(s.told) > 0 && p.brokenOffers > 0
	p.out.Lost = p.out.Lost || misled
	s.lost = s.lost || p.out.Lost || p.silence.trials >= hopelessTrials && !p.silence.heardAny
	p.out.Lost = p.out.Lost || p.silence.trials > 2 && !p.silence.heardAny // for lastResort
	for _, q := range s.guides {
		if (s.wentFar || misled) && q.entry && q.mayAskReferral() && p.count(func(q *peer) bool { return q.entry && q.askedReferral && !q.trouble.writtenOff }) < entries {
			p.askGuide(q)
		}
	}
}

// mayAskReferral reports whether a guide can be asked for a referral, and has not been.
func (q *peer) mayAskReferral() bool {
	return !q.askedReferral && (q.standing == unasked || q.standing == lacks)
}

func (p *Planner) askGuide(q *peer) {
	c := p.probe(q)
	// The way costs a peer more than a read does. In overload, only a search that has no other asks it.
	c.guiding, c.Referral = true, !q.askedReferral && (p.line.Load == Normal || p.goal.Shortlist.Gossip || p.search.wentWide)
	q.askedReferral = q.askedReferral || c.Referral
}

// nextGuide returns a guide that has not been asked for a referral, or else any such peer that
// has answered. For a mere test of the line, one that has answered before is best.
func (p *Planner) nextGuide(test bool) *peer {
	first := func(among []*peer, match func(*peer) bool) *peer {
		if i := slices.IndexFunc(among, match); i >= 0 {
			return among[i]
		}
		return nil
	}
	if q := p.nextCanary(); test && q != nil {
		q.asCanary = true
		return q
	}
	if trials := p.silence.trials; test && trials > 0 && trials%2 == 0 {
		if q := p.lastResort(); q != nil {
			return q
		}
	}
	fresh := cmp.Or(
		first(p.search.guides, (*peer).mayAskReferral),
		first(p.peers, func(q *peer) bool { return !q.askedReferral && (q.standing == lacks || q.standing == holds) }),
	)
	p.search.lost = p.search.lost || fresh != nil && fresh.entry
	if !test || fresh != nil && p.search.ways < waysWanted {
		return fresh
	}
	denier := func(q *peer) bool { return q.standing == lacks && !q.strained }
	return cmp.Or(first(p.search.guides, denier), fresh, first(p.peers, denier))
}

// lastResort returns a peer that may answer though the asker's table is of the dead, or nil: the one that answered
// it last, or else one from the root file. They get only every second test, since a Sybil cluster can choose to answer last.
func (p *Planner) lastResort() *peer {
	for _, q := range p.learnAll(p.goal.Latest()) {
		if q.standing == unasked || q.standing == lacks && !q.strained {
			p.addGuides([]Peer{q.Peer})
			return q
		}
	}
	for _, q := range p.search.guides {
		if q.entry && q.mayAskReferral() {
			return q
		}
	}
	return nil
}
