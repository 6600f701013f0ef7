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

// Between fewestProofs and mostProofs proofs and releases may run at once. Each
// asks about eight holders.
const fewestProofs, mostProofs = 4, 32

// A proofWindow is how many proofs and releases may run, beyond fewestProofs.
// Only a plan starts one, and a small shard's proof is over long before the
// next plan. So, like TCP's window, it grows while proofs are quick, and halves
// when one is not.
type proofWindow int

// size returns how many proofs and releases may run at once.
func (w proofWindow) size() int { return fewestProofs + int(w) }

// after returns the window after a proof that took so long: one larger if it
// was quick, and otherwise half as large.
func (w proofWindow) after(took time.Duration) proofWindow {
	if took > step {
		return w / 2
	}
	return min(w+1, mostProofs-fewestProofs)
}

// A Proof comes before this peer gives up a shard. Each holder must claim the
// shard as an owner, answer a storage challenge for every item of Held, and
// serve a random sample of them.
type Proof struct {
	Holders []Holder
	// Held is what this peer lists of the shard, with what it cannot read.
	Held holdings.Claim
	// Abandon says that Held leaves out what it cannot read.
	Abandon bool

	shard *shard
	began Time
}

// A Holder is a peer that a [Proof] asks.
type Holder struct {
	transport.Contact
	// Unserved has the sampled items that the holder failed to serve last time.
	// It is asked for the same again, so that retries give it no luckier draw.
	Unserved []store.Entry
}

// A Verdict is how one holder has done in a [Proof] or a [Release].
type Verdict struct {
	Holder
	Outcome Outcome
}

// A handover is the progress of giving a shard up, or of taking it from a
// retiring partner.
type handover struct {
	// proof and release are the running jobs to drop the shard, or nil.
	proof   *Proof
	release *Release
	// failures counts the proofs and releases in a row that have failed.
	failures int
	// obstacle is why the copy must stay, as of the present plan.
	obstacle custody.Obstacle
	// provingTime is the shard's share of the time that proving all shards
	// takes: its longest proof and the wait for the next plan, divided by the
	// window.
	provingTime time.Duration
	// retiree is the retiring partner that is handing it to this peer, or nil.
	retiree *partner
}

// handingOver reports whether a proof or a release is running to drop the
// shard.
func (h *handover) handingOver() bool { return h.proof != nil || h.release != nil }

// A proofHistory is how a partner has done in the proofs of a shard.
type proofHistory struct {
	// proved is what the partner proved in a proof that began at provedAt, or
	// is empty.
	proved   holdings.Contents
	provedAt Time
	unserved []store.Entry
	// failingSince is since when the partner has failed every proof, or zero.
	// For that it may be denied a slot until barredUntil.
	failingSince, barredUntil Time
}

// hasProved reports whether the partner has passed a proof of the shard that
// has not been revoked.
func (t *candidate) hasProved() bool { return t.proofHistory != nil && t.proved.Count() > 0 }

// revoke cancels a passed proof, so that the holder must prove the shard again
// before a drop.
func (t *proofHistory) revoke() { t.proved = holdings.Contents{} }

// failsProofs reports whether the partner has failed a proof of the shard, and
// passed none since.
func (t *candidate) failsProofs() bool { return t.proofHistory != nil && t.failingSince != 0 }

// isBarred reports whether a partner is denied a slot for a time, because it
// kept failing the shard's proofs.
func (p *Planner) isBarred(t *candidate) bool {
	return t.proofHistory != nil && p.before(t.barredUntil)
}

// redundant reports whether this peer's copy of a shard could go after a proof:
// every slot has an audited owner that is caught up. There must be eight slots,
// unless this peer is retiring.
func (p *Planner) redundant(s *shard) bool {
	return (len(s.slots) >= item.Copies || p.local.Retiring) && !slices.ContainsFunc(s.slots, func(t *candidate) bool { return !t.counts() })
}

// copyOf describes this peer's copy of a shard, which others must prove before
// it can go.
func (p *Planner) copyOf(s *shard) custody.Copy { return s.held.Copy(p.local.Abandon) }

// mayProve reports whether a partner's proof of a shard would count: it is a
// live, audited owner outside any Sybil cluster.
func (s *shard) mayProve(t *candidate) bool {
	return t.liveness == live && t.owns() && t.record.Passing() && !s.near.crowds.Has(s.distance(t.partner))
}

// reviewProofs revokes the proof of each holder that has since stopped owning
// the shard, or claims fewer items. It keeps the other proved holders watched,
// with or without a slot, so that they can make up for one that falls silent.
func (p *Planner) reviewProofs(s *shard) {
	for _, t := range s.candidates {
		if t.hasProved() && t.polledAt > t.provedAt && t.poll == nil && p.hasValidSummary(t.partner) && (!t.owns() || t.comparable && t.claim.Contents.Fewer(s.held.BelowHorizon)) {
			t.revoke()
		} else if t.hasProved() {
			p.watch(t.partner)
		}
	}
}

// nextProvers returns the holders that a proof should ask now: those with slots
// whose copies count, and that have not yet proved what this peer holds. To
// waste no proof, it returns none unless they would make eight proved hosts, or
// all the slots of a retiring peer.
func (p *Planner) nextProvers(s *shard) (next []*candidate) {
	var hosts hostSet
	owed := p.copyOf(s).Required()
	for _, t := range s.candidates {
		if t.hasProved() && t.proved.Same(owed) {
			hosts.addIf(s.mayProve(t), t.host)
		} else if t.counts() && slices.Contains(s.slots, t) {
			hosts.add(t.host)
			next = append(next, t)
		}
	}
	if hosts.len < item.Copies && !s.redundant {
		return nil
	}
	return next
}

// mustGo reports whether this peer cannot keep its copy of a shard, because it
// is retiring or over its capacity. The handover then waits for no silent
// holder.
func (p *Planner) mustGo(s *shard) bool {
	return p.local.Retiring || p.local.Free < 0 && !s.state.Owns()
}

// planProofs gives up surplus: the farthest shards while room is short, and all
// of them if this peer is retiring. For each it starts a [Proof] by the owners
// or, once enough have proved it, the [Release] that drops it.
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
		p.reviewProofs(s)
		// Proofs of any age count here. Only a release has old ones repeated,
		// or a retirement that waits would repeat them all for ever.
		_, s.obstacle = custody.MayGo(p.caseOf(s, math.MaxInt64))
		p.wakeAt(s.backoffUntil)
		switch {
		case p.proofs >= p.proofWindow.size(), !p.copyOf(s).Provable(), p.before(s.backoffUntil):
			continue
		case s.obstacle != 0 && len(p.nextProvers(s)) > 0 && (p.local.needsRoomNow(shortBy) || p.mayStartLowPriority()):
			p.prove(s)
		case s.obstacle == 0 && !p.local.Retiring:
			p.release([]*shard{s})
		default:
			continue
		}
		shortBy -= s.held.All.Bytes()
	}
	p.planRetirement()
}

// prove starts a proof of a shard by its [Planner.nextProvers].
func (p *Planner) prove(s *shard) {
	s.proof = &Proof{Held: holdings.Claim{Shard: s.id, Contents: p.copyOf(s).Required()}, Abandon: p.local.Abandon, shard: s, began: p.now}
	if !slices.ContainsFunc(s.candidates, (*candidate).hasProved) {
		for _, t := range s.slots { // The peers that now have slots in the inner core must prove the shard too, once they have it. Later arrivals need not.
			if s.distance(t.partner) <= s.near.inner {
				t.proofHistory = cmp.Or(t.proofHistory, &proofHistory{})
			}
		}
	}
	for _, t := range p.nextProvers(s) {
		t.proofHistory = cmp.Or(t.proofHistory, &proofHistory{})
		s.proof.Holders = append(s.proof.Holders, Holder{t.Contact, t.unserved})
	}
	p.proofs++
	p.start(s.proof)
}

// stopProof cancels a shard's running proof, whose result will then be ignored.
func (p *Planner) stopProof(s *shard) {
	p.stop(s.proof)
	s.proof = nil
}

// finish records which holders passed a proof, bars those that keep failing
// where most pass, and adjusts the window and the shard's backoff.
func (j *Proof) finish(p *Planner, r Result) bool {
	s := j.shard
	if p.proofs--; s.proof != j { // The proof was stopped meanwhile.
		return true
	}
	took := p.now.Sub(j.began)
	s.proof, s.provingTime = nil, max(s.provingTime, (took+step/2)/time.Duration(p.proofWindow.size()))
	p.proofWindow = p.proofWindow.after(took)
	p.pauseLowPriority(j.began)
	var failed []*candidate
	for _, v := range r.Verdicts {
		q := p.byID[v.ID]
		if q == nil || s.candidate(q).proofHistory == nil { // The holder has been forgotten meanwhile.
			continue
		}
		if v.Outcome == Done {
			q.servedAt = p.now
		}
		t := s.candidate(q)
		if p.passesProof(q, v.Outcome) {
			t.proofHistory = &proofHistory{proved: j.Held.Contents, provedAt: j.began}
		} else if t.unserved = v.Unserved; isHoldersFault(v.Outcome) {
			p.noteFailedProof(t, v.Outcome)
			failed = append(failed, t)
		}
	}
	for _, t := range failed {
		if p.failsAlone(s, t) {
			t.barredUntil = p.now.Add(proofLife)
		}
	}
	p.backOffHandover(s, r.Outcome)
	return true
}

// passesProof reports whether a holder's outcome counts as a pass. [Shed] does
// if the holder has lately served another proof's sample as it would a client:
// a busy holder refuses some clients, and need not be lucky once for each
// shard.
func (p *Planner) passesProof(q *partner, outcome Outcome) bool {
	return outcome == Done || outcome == Shed && q.servedAt != 0 && p.now.Sub(q.servedAt) < proofLife
}

// isHoldersFault reports whether a failed proof counts against its holder. It
// does not if the job was stopped or this peer's disk failed, or if the holder
// shed load, since only audits can tell a real overload from a pretended one.
func isHoldersFault(outcome Outcome) bool {
	return outcome != Paused && outcome != Unwritten && outcome != Shed
}

// noteFailedProof records since when a holder has been failing proofs.
// Depending on the outcome, it has the holder polled, nudged or audited again,
// to find or cure the cause.
func (p *Planner) noteFailedProof(t *candidate, outcome Outcome) {
	t.failingSince = cmp.Or(t.failingSince, p.now)
	switch outcome {
	case Lied:
		p.recordAudit(t.partner, Lied)
	case Busy:
	case Lacking:
		if t.repoll, t.told = true, (holdings.Tally{}); !t.caughtUp || p.inBackfill {
			t.failingSince = p.now // It may still be copying.
		}
	default:
		t.repoll, t.told, t.suspectedAt = true, holdings.Tally{}, p.now
	}
}

// failsAlone reports whether a holder has failed proofs for a [normalTimeout]
// while most others pass, so that its slot should go to another peer for a
// time. If most fail, this peer's link is at fault, or nobody has the item.
func (p *Planner) failsAlone(s *shard, t *candidate) bool {
	votes := 0
	for _, other := range s.slots {
		votes += int(bit(other.hasProved())) - int(bit(other.failsProofs()))
	}
	return votes > 0 && p.now.Sub(t.failingSince) >= normalTimeout
}

// backOffHandover delays a shard's next proof or release after a failure, for
// longer each time. A success resets the backoff.
func (p *Planner) backOffHandover(s *shard, outcome Outcome) {
	if s.failures++; outcome == Done {
		s.failures = 0
	} else {
		s.backoffUntil = p.now.Add(min(backoff(2*step, s.failures), normalTimeout))
	}
}
