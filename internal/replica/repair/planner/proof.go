package planner

import (
	"cmp"
	"slices"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/storage/store"
)

// maxProofs bounds those that run at once, with the releases. Each asks about eight holders.
const maxProofs = 4

// A Proof has each holder show that it owns a shard, that it can read and prove
// every item of Held, and that it serves items which this peer draws from those.
type Proof struct {
	Holders []Holder
	// Held is what this peer lists of the shard, with what it cannot read.
	Held holdings.Claim

	shard *shard
	began Time
}

// A Holder is one of those that a [Proof] asks.
type Holder struct {
	transport.Contact
	// Owed are the items that it was last asked to serve, if it did not. It is asked for the same again.
	Owed []store.Entry
}

// A Verdict is how one holder has done in a [Proof] or a [Release].
type Verdict struct {
	Holder
	Outcome Outcome
}

// A handover is how far a shard is on its way out, of this peer or of another.
type handover struct {
	proof *Proof // while the shard is Proving
	// unproved counts the proofs and releases in a row that have failed.
	unproved int
	// witnesses are the owners that a proof is to ask, as of the last plan that wanted the copy gone, or nil.
	witnesses []*candidate
	// provers are the holders whose proofs let this copy go, as of the present plan, or nil.
	provers []*candidate
	// provingTime is how long its longest proof has taken, with the wait for the plan that starts the next.
	provingTime Time
	// leaver is the retiring partner that is handing it to this peer, or nil.
	leaver *partner
}

// A testimony is how a partner has done in the proofs of a shard.
type testimony struct {
	// shown is what it has passed with, in a proof that began at shownAt, unless that is zero.
	shown   holdings.Contents
	shownAt Time
	owed    []store.Entry
	// It has failed every proof since failingSince, or that is zero. For that it has no place until barredUntil.
	failingSince, barredUntil Time
}

func (t *candidate) hasPass() bool { return t.testimony != nil && t.shownAt != 0 }

func (t *candidate) failsProofs() bool { return t.testimony != nil && t.failingSince != 0 }

func (p *Planner) bars(t *candidate) bool { return t.testimony != nil && p.wakeAt(t.barredUntil) }

// redundant reports whether all places, eight at least, are held by whole, audited copies. A
// retiring peer makes do with all that there are, if those are [Planner.enough].
func (p *Planner) redundant(s *shard) bool {
	return p.enough(s) && !slices.ContainsFunc(s.places, func(t *candidate) bool { return !t.counts() })
}

func (p *Planner) enough(s *shard) bool {
	if len(s.places) >= item.Copies || !p.local.Retiring {
		return len(s.places) >= item.Copies
	}
	others := 0
	for _, t := range s.places {
		others += int(bit(t.host != p.host))
	}
	return s.awaited == 0 && !p.cutOff() && others >= p.extent.least()
}

// hasShown reports whether a partner has proved all that this peer has of a shard, and still answers for it.
func (s *shard) hasShown(t *candidate) bool {
	return t.hasPass() && t.shown.Same(s.held.owed()) && t.liveness == live && t.owns() && t.record.Sound()
}

// findProvers returns eight hosts that have shown a shard, and any more in its core. With fewer places, it returns those if all have.
//
// One owner may have any eight. So they do not stand in for a place in the core that a proof has asked.
func (p *Planner) findProvers(s *shard) (provers []*candidate) {
	var hosts hostSet
	for _, t := range s.candidates {
		// What it has said since counts for more than its proof.
		if t.hasPass() && t.polledAt > t.shownAt && t.poll == nil && p.believed(t.partner) && (!t.owns() || t.current && t.claim.Contents.Fewer(s.held.Settled)) {
			t.shownAt = 0
		}
		if s.hasShown(t) && (hosts.len < item.Copies || s.inCore(t)) && !hosts.has(t.host) && !s.near.crowds.Has(s.distance(t.partner)) {
			hosts.add(t.host)
			provers = append(provers, t)
		}
	}
	switch {
	case s.held.Unknown, slices.ContainsFunc(s.places, func(t *candidate) bool { return s.inCore(t) && t.testimony != nil && !s.hasShown(t) }):
		return nil
	case len(provers) >= item.Copies:
		return provers
	case s.redundant && len(s.unshown()) == 0:
		return slices.Clone(s.places)
	}
	return nil
}

// unshown returns the witnesses that have yet to show a shard.
func (s *shard) unshown() []*candidate {
	return slices.DeleteFunc(slices.Clone(s.witnesses), s.hasShown)
}

// planProofs hands over the farthest surplus while room is short, and all of it if this peer is retiring.
func (p *Planner) planProofs() {
	var growth int64
	var surplus []*shard
	for _, s := range p.shards {
		held := s.held.All
		switch s.provers = nil; {
		case s.state == Owned, s.state == Mirror && s.choice != nil:
			growth += s.size - held.Bytes()
		case s.state == Mirror:
		case s.state >= Proving:
			growth -= held.Bytes()
		case s.held.any():
			surplus = append(surplus, s)
		}
	}
	shortBy := p.local.shortBy(growth)
	for _, s := range p.farthestFirst(surplus) {
		if shortBy <= 0 && !p.local.Retiring {
			break
		}
		s.witnesses = p.findWitnesses(s)
		s.provers = p.findProvers(s)
		switch {
		case p.proofs >= maxProofs, s.held.Unknown, p.wakeAt(s.restUntil):
			continue
		case s.provers == nil && s.witnesses != nil:
			p.prove(s)
		case s.provers != nil && !p.local.Retiring:
			p.release([]*shard{s})
		default:
			continue
		}
		shortBy -= s.held.All.Bytes()
	}
	p.planRetirement()
}

func (p *Planner) prove(s *shard) {
	s.state, s.proof = Proving, &Proof{Held: holdings.Claim{Shard: s.id, Contents: s.held.owed()}, shard: s, began: p.now}
	for _, t := range s.unshown() {
		t.testimony = cmp.Or(t.testimony, &testimony{})
		s.proof.Holders = append(s.proof.Holders, Holder{t.Contact, t.owed})
	}
	p.proofs++
	p.start(s.proof)
}

func (j *Proof) finish(p *Planner, r Result) bool {
	s := j.shard
	if p.proofs--; s.proof != j { // the shard was taken again meanwhile
		return true
	}
	s.state, s.proof, s.provingTime = Surplus, nil, max(s.provingTime, p.now.Add(step/2)-j.began)
	var failed []*candidate
	for _, v := range r.Verdicts {
		q := p.byID[v.ID]
		if q == nil || s.candidate(q).testimony == nil { // it has been forgotten meanwhile
			continue
		}
		if v.Outcome == Done {
			q.servedAt = p.now
		}
		// A busy holder turns some clients away, and need not be lucky once for each shard.
		if t := s.candidate(q); v.Outcome == Done || v.Outcome == Shed && q.servedAt != 0 && p.now.Sub(q.servedAt) < recordLife/2 {
			t.testimony = &testimony{shown: j.Held.Contents, shownAt: j.began}
		} else if t.owed = v.Owed; p.blame(t, v.Outcome) {
			if failed = append(failed, t); v.Outcome == Lacking && !s.redundant {
				t.failingSince = p.now // tallies only suggest that it has a part's items, and it may still be copying
			}
		}
	}
	for _, t := range failed {
		p.barIfAlone(s, t)
	}
	p.pace(s, r.Outcome)
	return true
}

// blame has a holder that has failed looked at again, and reports whether the failure is its own.
func (p *Planner) blame(t *candidate, outcome Outcome) bool {
	switch outcome {
	case Paused, Unwritten, Shed: // audits tell an overload from a pretence
		return false
	case Lied:
		p.judge(t.partner, Lied)
	case Busy:
	case Lacking:
		t.stale, t.told = true, holdings.Contents{}
	default:
		t.stale, t.told, t.suspectedAt = true, holdings.Contents{}, p.now
	}
	return true
}

// barIfAlone gives a holder's place to another for a time, if it goes on failing where most pass.
// Where most fail, the fault is this peer's line's, or nobody has the item.
func (p *Planner) barIfAlone(s *shard, t *candidate) {
	if t.failingSince == 0 {
		t.failingSince = p.now
	}
	if p.now.Sub(t.failingSince) >= usualPatience && 2*len(s.unshown()) < len(s.witnesses) {
		t.barredUntil = p.now.Add(recordLife / 2)
	}
}

// pace holds back a shard's next proof or release, if this one has failed.
func (p *Planner) pace(s *shard, outcome Outcome) {
	if s.unproved++; outcome == Done {
		s.unproved = 0
	} else {
		s.restUntil = p.now.Add(min(backoff(2*step, s.unproved), usualPatience))
	}
}
