package planner

import (
	"slices"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
)

// sampleSize is enough to tell a network that has lost a fifth of its peers
// from one that is halved. Three quarters of the sample answer four times in
// five in the first, and once in 300 in the second.
const sampleSize = 32

// A partitionTest tells the death of a shard's holders from a partition. When
// silent holders make a shard scarce, random peers from the whole table are
// pinged. They answer if only the holders have died, but many do not in a
// partition.
//
// The results of membership's pings will not do. They may be from before a
// partition, and when one heals they come back one at a time, while the holders
// still seem dead.
type partitionTest struct {
	sample  []transport.Contact
	drawnAt Time // zero while there is no sample
	last    *pingRound
	// missing is how many of the sample do not answer now, and worst the most that a whole round of pings has missed.
	missing, worst int
	// needed says that a shard has used the test since the last plan began.
	needed bool
}

// A pingRound is one ping of each of the sample.
type pingRound struct {
	at                  Time
	pending, unanswered int
}

// A Ping asks whether a peer can be reached.
type Ping struct {
	Peer transport.Contact

	// Exactly one of pingRound and recheck is set.
	pingRound *pingRound
	recheck   *recheck
}

// A recheck is one extra ping of a silent holder, made when a partition seems
// to be healing.
type recheck struct {
	at     Time
	missed bool
}

// ruledOut reports whether there is surely no partition: nine tenths of the
// sample have answered every round.
func (r *partitionTest) ruledOut() bool { return max(r.missing, r.worst) <= len(r.sample)/10 }

// unlikely reports whether a partition is unlikely: three quarters of the
// sample have answered every round. In a small network, two dead peers prove
// nothing.
func (r *partitionTest) unlikely() bool { return max(r.missing, r.worst) <= max(len(r.sample)/4, 2) }

// cutOff reports whether this peer seems to be on the small side of a
// partition: over two thirds of the sample, and more than eight peers, do not
// answer now.
func (r *partitionTest) cutOff() bool { return r.missing > max(2*len(r.sample)/3, sampleSize/4) }

// inMajority reports whether over half of the sample has always answered, so
// that this peer is not on the smaller side of a partition, where many shards
// have one copy.
func (r *partitionTest) inMajority() bool { return 2*max(r.missing, r.worst) < len(r.sample) }

// healing reports whether most of the sampled peers that were missing have
// answered again, as when a partition ends.
func (r *partitionTest) healing() bool { return 2*r.missing < r.worst }

// longestCutOff is when a peer that is cut off has come to want all eight copies.
const longestCutOff = (item.Copies - item.Quorum) * lease

// testForPartition keeps a running [partitionTest] up to date, by pinging its
// sample every [urgentTimeout]. It ends the test once no shard needs it, unless
// this peer is cut off and [longestCutOff] has not passed.
func (p *Planner) testForPartition() {
	r := &p.partition
	if !r.needed && (!r.cutOff() || !p.before(r.drawnAt.Add(longestCutOff))) {
		*r = partitionTest{}
	} else if r.needed = false; r.last.pending == 0 && !p.before(r.last.at.Add(urgentTimeout)) {
		p.pingSample()
	}
}

// drawSample starts a [partitionTest], or keeps the running one alive. It draws
// random peers other than the shard's own holders, and pings them. Other peers
// that are known to be silent stay in, or most of the far side of a small
// network would be hidden.
func (p *Planner) drawSample(s *shard) {
	r := &p.partition
	if r.needed = true; r.drawnAt != 0 {
		return
	}
	holds := func(c transport.Contact) bool {
		return slices.ContainsFunc(s.candidates, func(t *candidate) bool { return t.ID == c.ID && (t.owned || t.hasSlot) })
	}
	for tries := 0; tries < 16*sampleSize && len(r.sample) < sampleSize; tries++ {
		for _, c := range p.Overlay.Nearest(p.random.Uint64(), 1) {
			if !holds(c) && !slices.Contains(r.sample, c) {
				r.sample = append(r.sample, c)
			}
		}
	}
	r.drawnAt, r.missing = p.now, len(r.sample)
	p.pingSample()
}

// outageStart returns when the outage began that silenced a partner at the time
// at. That is the earliest silence of an audited partner within a [pingCycle]
// before it, since peers that fail together are noticed that far apart.
func (p *Planner) outageStart(at Time) Time {
	first := at
	for _, q := range p.partners {
		if q.liveness == silent && q.record.Passing() && at.Sub(q.since) <= pingCycle {
			first = min(first, q.since)
		}
	}
	return first
}

// pingSample starts a new round of the [partitionTest], with one ping of each
// sampled peer.
func (p *Planner) pingSample() {
	r := &p.partition
	r.last = &pingRound{p.now, len(r.sample), len(r.sample)}
	for _, c := range r.sample {
		p.start(&Ping{Peer: c, pingRound: r.last})
	}
}

// finish records a ping's result, in its recheck or in the [partitionTest].
// Answers lower the count of missing peers at once, but it rises only when a
// round is over.
func (j *Ping) finish(p *Planner, result Result) bool {
	r, pingRound, answered := &p.partition, j.pingRound, result.Outcome == Done || result.Outcome == Busy
	if j.recheck != nil {
		j.recheck.missed = !answered
		return !answered
	}
	if pingRound != r.last {
		return false
	}
	if answered {
		pingRound.unanswered--
	}
	r.missing = min(r.missing, pingRound.unanswered)
	if pingRound.pending--; pingRound.pending == 0 {
		r.missing, r.worst = pingRound.unanswered, max(r.worst, pingRound.unanswered)
	}
	return true
}

// waitOutPartition reports whether a shard's holders have been silent for
// longer than a short partition would last, so that copying should begin. It
// waits on while they seem to be coming back. It pings the sample just before
// deciding, since the holders' next pings may be ten seconds off.
func (p *Planner) waitOutPartition(s *shard) bool {
	r := &p.partition
	ends := s.scarceSince.Add(partitionWait)
	lastLook := ends.Add(-step / 2)
	p.wakeAt(lastLook, ends)
	if !p.before(lastLook) && r.last.at < lastLook {
		p.pingSample()
	}
	comingBack := r.healing() && p.mayBeBack(s)
	return !p.before(ends) && !comingBack
}

// mayBeBack pings each silent holder of a shard once, when a partition seems to
// be healing. It reports true until half of them have missed that ping, so that
// no copies are made just as they return.
func (p *Planner) mayBeBack(s *shard) bool {
	votes := 0
	for _, t := range s.candidates {
		if t.liveness != silent || !t.hasSlot {
			continue
		}
		if t.recheck == nil || t.recheck.at < p.partition.drawnAt {
			t.recheck = &recheck{at: p.now}
			p.start(&Ping{Peer: t.Contact, recheck: t.recheck})
		}
		votes += 1 - 2*int(bit(t.recheck.missed))
	}
	return votes > 0
}

// holdSlot keeps a silent peer's slot open for a [normalTimeout], so that a
// restart sets off no copying. For a peer that was never seen to own the shard,
// the time runs from when this peer began to track it, so invented peers can
// delay repair only once.
func (p *Planner) holdSlot(s *shard, t *candidate) {
	since := t.since
	if !t.owned {
		since = s.since
	}
	if !p.before(since.Add(normalTimeout)) {
		return
	}
	p.wakeAt(since.Add(normalTimeout))
	s.silentSlots, s.lastSilenceAt = s.silentSlots+1, max(s.lastSilenceAt, t.since)
}

// displacesWhileSilent reports whether a silent owner still counts among the
// nearer hosts that make this peer unneeded. It does while its slot is held
// open, unless this peer has been nudged since, or owns the shard and finds it
// scarce. An older nudge was about the core, and must not make a partition set
// off copying.
func (p *Planner) displacesWhileSilent(s *shard, t *candidate) bool {
	return t.liveness == silent && t.hasSlot && t.owned && t.since > s.recruitedAt && p.before(t.since.Add(normalTimeout)) && (!s.state.Owns() || !s.scarce())
}

// wantedCopies returns how many live hosts should have a shard now: eight, less
// the slots held open for silent peers. If that leaves under five, a
// [partitionTest] decides how soon they are replaced.
//
// A peer that is cut off cannot tell that from the death of all others, so it
// restores five copies after [partitionWait]. It adds more only slowly, since
// the small side of a partition would otherwise multiply all that it holds.
func (p *Planner) wantedCopies(s *shard) int {
	const lastResort = 2
	r, want := &p.partition, item.Copies-s.silentSlots
	if want >= item.Quorum || s.auditedCopies >= item.Quorum {
		s.scarceSince = 0
	} else {
		if p.drawSample(s); s.scarceSince == 0 {
			s.scarceSince = p.outageStart(s.lastSilenceAt)
		}
		// With no partition, want all eight: of just five, some might be liars
		// that have yet to fail an audit.
		switch {
		case r.ruledOut():
			want = item.Copies
		case r.unlikely() && s.likelyCopies <= lastResort, p.waitOutPartition(s):
			want = item.Quorum
		case r.inMajority():
			want = max(want, lastResort)
		}
	}
	if r.cutOff() {
		terms := p.now.Sub(r.drawnAt) / lease
		p.wakeAt(r.drawnAt.Add((terms + 1) * lease))
		want = min(want, item.Quorum+int(terms))
	}
	return max(want, 1)
}
