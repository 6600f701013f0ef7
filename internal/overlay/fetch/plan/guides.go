package plan

import (
	"cmp"
	"slices"

	"github.com/larchain/tracewell/internal/overlay/transport"
)

// A guide is a peer that a search asks for directions: its lists of who should
// hold the key. When other peers are silent, a call to a guide also tests
// whether the asker's own link works. An entry is a guide from the root file.

const (
	// directionsWanted peers are asked where to look, so that one liar among them is outvoted.
	directionsWanted = 3
	// entriesWanted of them, at last, are from the root file.
	entriesWanted = 2
	// entriesAtOnce are asked in one round trip, by a client that knows nobody else or has heard from nobody.
	entriesAtOnce = 16
	// A search with no table of its own asks lastDirections before it gives up. With a fifth of the peers
	// lying, all of them do in one search of 400,000.
	lastDirections = 8
	// After so many tests of a line that has brought nothing, the table is given up for the root file's peers.
	hopelessTrials = 6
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

// askGuides asks for directions once the shortlist has failed, and tests the line when silence calls for it.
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
	case s.wentFar && s.regions == s.directions: // it has no table to go by
		wanted, entries = lastDirections-s.directions-waiting, lastDirections
	case s.wentWide, p.goal.Shortlist.Hearsay:
		wanted = directionsWanted - s.directions - waiting
	}
	if p.silence.testLine {
		wanted = max(wanted, 0) + 1
	}
	if wanted > 0 {
		p.loadGuides()
	}
	newcomer := s.hasEntries && len(p.goal.Shortlist.Peers) == 0
	if (newcomer || p.silence.testLine && s.lost) && !p.silence.heardAny && p.count(isBusy) == 0 {
		// All that a new client does waits for the nearest of the root file's peers, and most of an old file's may be gone.
		batch := entriesAtOnce
		for _, q := range s.guides {
			if due := q.firstAsked.Add(transport.AssumedRTT); q.entry && due.After(p.now) {
				p.wake(due)
				batch--
			}
		}
		for _, q := range s.guides {
			if q.entry && q.mayAskDirections() && batch > 0 {
				p.askGuide(q)
				batch, wanted = batch-1, wanted-1
			}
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
	// Every list so far may have come from one crowd. So once a listed holder has failed, or before giving up, ask the root file's peers.
	misled := len(s.told) > 0 && p.letDowns > 0
	p.out.Lost = p.out.Lost || misled
	s.lost = s.lost || p.out.Lost || p.silence.trials >= hopelessTrials && !p.silence.heardAny
	p.out.Lost = p.out.Lost || p.silence.trials > 2 && !p.silence.heardAny // for lastResort
	for _, q := range s.guides {
		if (s.wentFar || misled) && q.entry && q.mayAskDirections() && p.count(func(q *peer) bool { return q.entry && q.askedDirections && !q.trouble.writtenOff }) < entries {
			p.askGuide(q)
		}
	}
}

// mayAskDirections reports whether a guide can be asked for directions, and has not been.
func (q *peer) mayAskDirections() bool {
	return !q.askedDirections && (q.standing == unasked || q.standing == lacks)
}

func (p *Planner) askGuide(q *peer) {
	c := p.probe(q)
	// Directions cost a peer more than a read does. In overload, only a search that has no other list of peers asks for them.
	c.guiding, c.Directions = true, (!q.askedDirections || p.owesDirections(q)) && (p.line.Load == Normal || p.goal.Shortlist.Hearsay || p.search.wentWide)
	q.askedDirections, q.asGuide = q.askedDirections || c.Directions, true
}

// nextGuide returns a guide that has not been asked for directions, or else any such peer that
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
		first(p.search.guides, (*peer).mayAskDirections),
		first(p.peers, func(q *peer) bool { return !q.askedDirections && (q.standing == lacks || q.standing == holds) }),
	)
	p.search.lost = p.search.lost || fresh != nil && fresh.entry
	if !test || fresh != nil && p.search.directions < directionsWanted {
		return fresh
	}
	denier := func(q *peer) bool { return q.standing == lacks && !q.strained }
	return cmp.Or(first(p.search.guides, denier), fresh, first(p.peers, denier), p.restedEntry())
}

// owesDirections reports whether a peer is from the root file, in a search that
// has no directions yet.
func (p *Planner) owesDirections(q *peer) bool { return q.entry && p.search.regions == 0 }

// restedEntry returns the least tried of the peers that owe directions and have had their pause, or nil.
// They may all have been busy at once, and then fill the window, so that nothing else would ask them again.
func (p *Planner) restedEntry() (best *peer) {
	for _, q := range p.search.guides {
		rested := (q.standing == busy || q.standing == silent) && !q.retry.After(p.now)
		if p.owesDirections(q) && rested && (best == nil || q.tries < best.tries) {
			best = q
		}
	}
	return best
}

// lastResort returns a peer that may answer though the asker's table is of the dead, or nil: the one that answered
// it last, or else one from the root file. They get only every second test, since a crowd can choose to answer last.
func (p *Planner) lastResort() *peer {
	for _, q := range p.learnAll(p.goal.Latest()) {
		if q.standing == unasked || q.standing == lacks && !q.strained {
			p.addGuides([]Peer{q.Peer})
			return q
		}
	}
	for _, q := range p.search.guides {
		if q.entry && q.mayAskDirections() {
			return q
		}
	}
	return nil
}
