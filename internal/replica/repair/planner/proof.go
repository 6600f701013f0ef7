package planner

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/replica/repair/custody"
	"github.com/larchain/tracewell/internal/storage/store"
)

// fewestProofs may always run at once, with the releases. Each asks about eight holders.
const fewestProofs, maxProofs = 4, 32

// A burst is how many more may run. Only a plan starts a proof, and a small shard's is
// over long before the next plan. So a burst grows with each quick proof, and halves with each slow one.
type burst int

func (b burst) size() int { return fewestProofs + int(b) }

func (b burst) after(quick bool) burst {
	if quick {
		return min(b+1, maxProofs-fewestProofs)
	}
	return b / 2
}

// A Proof has each holder show that it owns a shard, that it can read and prove
// every item of Held, and that it serves items which this peer draws from those.
type Proof struct {
	Holders []Holder
	// Held is what this peer lists of the shard, with what it cannot read.
	Held holdings.Claim
	// Abandon says that Held leaves out what it cannot read.
	Abandon bool

	shard *shard
	began Time
	// among counts the proofs that were running then, with this one.
	among int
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
	// Lacks are the shards for which a [Release] has found it [Lacking].
	Lacks []item.Shard
}

// A handover is how far a shard is on its way out, of this peer or of another.
type handover struct {
	// proof and release are those that are running to drop the shard, or nil.
	proof   *Proof
	release *Release
	// unproved counts the proofs and releases in a row that have failed.
	unproved int
	// witnesses are the owners that a proof is to ask, as of the last plan that wanted the copy gone, or nil.
	witnesses []*candidate
	// obstacle is why the copy must stay, as of the present plan.
	obstacle custody.Obstacle
	// provingTime is how long its longest proof has taken, with the wait for the plan that starts the next.
	provingTime time.Duration
	// leaver is the retiring partner that is handing it to this peer, or nil.
	leaver *partner
}

func (h *handover) handingOver() bool { return h.proof != nil || h.release != nil }

// redundant reports whether all places are held by whole, audited copies. They are eight at least, unless this peer is retiring.
func (p *Planner) redundant(s *shard) bool {
	return (len(s.places) >= item.Copies || p.local.Retiring) && !slices.ContainsFunc(s.places, func(t *candidate) bool { return !t.counts() })
}

func (p *Planner) copyOf(s *shard) custody.Copy { return s.held.Copy(p.local.Abandon) }

// mustGo reports whether this peer cannot keep its copy of a shard, since it is retiring or over its capacity.
func (p *Planner) mustGo(s *shard) bool {
	return p.local.Retiring || p.local.Free < 0 && !s.state.Owns()
}

// planProofs hands over the farthest surplus while room is short, and all of it if this peer is retiring.
func (p *Planner) planProofs() {
	var growth int64
	var surplus []*shard
	for _, s := range p.shards {
		held := s.held.All
		switch s.obstacle = cmp.Or(s.obstacle, custody.Copying); {
		case s.state.Owns(), s.state == custody.Mirror && s.choice != nil:
			growth += s.size - held.Bytes()
		case s.state == custody.Mirror:
		case s.handingOver():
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
		p.reviewPasses(s)
		s.witnesses = p.findWitnesses(s)
		// Old proofs are made again only for a release, or a retirement that waits would repeat them all for ever.
		if _, s.obstacle = custody.MayGo(p.caseOf(s, math.MaxInt64)); s.obstacle == 0 {
			s.excuseUnplaced()
		}
		p.wakeAt(s.restUntil)
		switch {
		case p.proofs >= p.proofBurst.size(), !p.copyOf(s).Provable():
			continue
		case s.obstacle != 0 && len(p.due(s)) > 0 && p.isPressed(shortBy):
			p.prove(s)
		case s.obstacle != 0 && len(p.due(s)) > 0 && p.proofs == 0 && p.hasTime(routine):
			p.spare.spend(s.held.All.Bytes() + item.Copies*auditCost)
			p.prove(s)
		case s.obstacle == 0 && !p.local.Retiring && !p.before(s.restUntil):
			p.release([]*shard{s})
		default:
			continue
		}
		shortBy -= s.held.All.Bytes()
	}
	p.planRetirement()
}

func (p *Planner) prove(s *shard) {
	s.proof = &Proof{
		Held: holdings.Claim{Shard: s.id, Contents: p.copyOf(s).Owed()}, Abandon: p.local.Abandon,
		shard: s, began: p.now, among: p.proofs + 1,
	}
	for _, t := range p.due(s) {
		t.proofRecord = cmp.Or(t.proofRecord, &proofRecord{})
		t.tried, s.proof.Holders = true, append(s.proof.Holders, Holder{t.Contact, t.owed})
	}
	if !slices.ContainsFunc(s.candidates, (*candidate).hasPass) {
		s.summonCore()
	}
	p.proofs++
	p.start(s.proof)
}

func (p *Planner) stopProof(s *shard) {
	p.stop(s.proof)
	s.proof = nil
}

func (j *Proof) finish(p *Planner, r Result) bool {
	s := j.shard
	s.disturb()
	if p.proofs--; s.proof != j { // the shard was taken again meanwhile
		return true
	}
	// A large burst slows each of its proofs, which must not let them all grow older.
	took := p.now.Sub(j.began)
	alone := max(min(took, step), took*fewestProofs/time.Duration(max(j.among, fewestProofs)))
	s.proof, s.provingTime = nil, max(s.provingTime, alone+step/2)
	// It is a dozen round trips to the slowest of its holders, so on busy machines a few seconds are no sign of too many.
	p.proofBurst = p.proofBurst.after(took <= urgentTimeout && r.Outcome != Late && r.Outcome != Unanswered)
	var failed, copying []*candidate
	for _, v := range r.Verdicts {
		q := p.byID[v.ID]
		if q == nil || s.candidate(q).proofRecord == nil { // it has been forgotten meanwhile
			continue
		}
		if v.Outcome == Done {
			q.servedAt = p.now
		}
		// A busy holder turns some clients away, and need not be lucky once for each shard.
		if t := s.candidate(q); v.Outcome == Done || v.Outcome == Shed && q.servedAt != 0 && p.now.Sub(q.servedAt) < proofLife {
			t.proofRecord = &proofRecord{shown: j.Held.Contents, shownAt: j.began, summoned: t.summoned}
		} else if t.owed = v.Owed; p.blame(t, v.Outcome) {
			// Tallies only suggest that it has this peer's items.
			if t.failingSince = cmp.Or(t.failingSince, p.now); v.Outcome == Lacking && (!s.redundant || !t.whole || p.local.Filling) {
				copying = append(copying, t)
			} else {
				failed = append(failed, t)
			}
		}
	}
	for _, t := range failed {
		p.barIfAlone(s, t, usualTimeout)
	}
	for _, t := range copying {
		if p.mustGo(s) { // new items can make its count look whole again and again, which stops the walk's clock
			p.barIfAlone(s, t, (1+copyTimeouts)*usualTimeout)
		} else {
			t.failingSince = p.now
		}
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
		t.stale, t.told = true, holdings.Tally{}
	default:
		t.stale, t.told, t.suspectedAt = true, holdings.Tally{}, p.now
	}
	return true
}

// barIfAlone gives a holder's place to another for a time, if it goes on failing where most pass.
// Where most fail, the fault is this peer's line's, or nobody has the item.
func (p *Planner) barIfAlone(s *shard, t *candidate, timeout time.Duration) {
	if p.now.Sub(t.failingSince) >= timeout && 2*len(p.unshown(s)) < len(s.witnesses) {
		t.barredUntil = p.now.Add(proofLife)
	}
}

// pace holds back a shard's next proof or release, if this one has failed.
func (p *Planner) pace(s *shard, outcome Outcome) {
	if s.unproved++; outcome == Done {
		s.unproved = 0
	} else {
		s.restUntil = p.now.Add(min(backoff(2*step, s.unproved), usualTimeout))
	}
}
