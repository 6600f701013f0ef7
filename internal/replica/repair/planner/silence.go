package planner

import (
	"slices"

	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
)

// sampleSize tells four fifths from a half: of a network that has lost a fifth,
// three quarters answer four times in five, and of one that is halved, once in 300.
const sampleSize = 32

// A partitionTest tells the death of a shard's holders from a partition. When a shard
// is scarce for its silent holders, peers are drawn from the whole table and
// pinged. Neighbours' deaths leave those alive, and a partition does not.
//
// What membership knows of them will not do. Its answers may be from before a partition, and
// when one heals they come back one at a time, while the holders still seem dead.
type partitionTest struct {
	sample  []transport.Contact
	drawnAt Time // zero while there is no sample
	last    *pingRound
	// silentSince is when the first fell silent, of the partners that did so together.
	silentSince Time
	// missing is how many of the sample do not answer now, and worst the most that a whole round of pings has missed.
	missing, worst int
	// needed says that a shard has gone by it since the last plan began.
	needed bool
	// suspected says that a partition is being waited out. Until it is, only last copies are repaired.
	suspected bool
}

// A pingRound is one ping of each of the sample, or of those that have missed the last.
type pingRound struct {
	at         Time
	pending    int
	unanswered []transport.Contact
	// decides says that it ends the wait for a partition.
	decides bool
}

// A Ping asks whether a peer can be reached.
type Ping struct {
	Peer transport.Contact

	// It is of a round of the sample, or else a recall.
	pingRound *pingRound
	recall    *recall
}

// A recall is one ping of a silent holder, made when the sample has come back.
type recall struct {
	at     Time
	missed bool
}

// certain says that nine tenths have answered every round, and clear three quarters. cutOff says that
// under a third answer now. A small network has few to draw from, and a few dead ones prove nothing.
func (r *partitionTest) certain() bool { return max(r.missing, r.worst) <= len(r.sample)/10 }
func (r *partitionTest) clear() bool   { return max(r.missing, r.worst) <= max(len(r.sample)/4, 2) }
func (r *partitionTest) cutOff() bool  { return r.missing > max(2*len(r.sample)/3, sampleSize/4) }

// inMajority says that this peer is not on the smaller side of a partition, where many shards have one copy.
func (r *partitionTest) inMajority() bool { return 2*max(r.missing, r.worst) < len(r.sample) }

// healing says that most of those that were missing have answered again.
func (r *partitionTest) healing() bool { return 2*r.missing < r.worst }

// longestCutOff is when a peer that is cut off has come to want all eight copies.
const longestCutOff = (item.Copies - item.Quorum) * lease

func (p *Planner) testForPartition() {
	r := &p.partition
	if !r.needed && (!r.cutOff() || !p.before(r.drawnAt.Add(longestCutOff))) {
		*r = partitionTest{}
		return
	}
	r.needed, r.suspected = false, !r.clear() && (p.awaitsHeal() || p.overloaded() && r.healing() && p.before(r.drawnAt.Add(longestCutOff)))
	if !r.clear() && !r.suspected && r.last.pending == 0 && !p.before(r.last.at.Add(urgentTimeout)) && p.affords(p.spare.calls) {
		p.pingSample(r.sample)
	}
}

// drawSample takes any peers but a shard's own holders. To leave out all that are
// already known to be silent would hide most of the far side of a small network.
func (p *Planner) drawSample(s *shard) {
	r := &p.partition
	*r = partitionTest{}
	holds := func(c transport.Contact) bool {
		return slices.ContainsFunc(s.candidates, func(t *candidate) bool { return t.ID == c.ID && (t.owned || t.placed) })
	}
	for tries := 0; tries < 16*sampleSize && len(r.sample) < sampleSize; tries++ {
		for _, c := range p.Overlay.Nearest(p.random.Uint64(), 1) {
			if !holds(c) && !slices.Contains(r.sample, c) {
				r.sample = append(r.sample, c)
			}
		}
	}
	r.drawnAt, r.missing, r.silentSince = p.now, len(r.sample), s.lostAt
	for _, q := range p.partners { // one that was not seen to go may have died long before
		if q.liveness == silent && s.lostAt.Sub(q.since) <= noticeTime && q.since.Sub(q.presentAt) <= noticeTime {
			r.silentSince = min(r.silentSince, q.since)
		}
	}
	r.suspected = !r.clear()
	p.pingSample(r.sample)
}

func (p *Planner) pingSample(peers []transport.Contact) {
	r := &p.partition
	r.last = &pingRound{at: p.now, pending: len(peers), unanswered: slices.Clone(peers)}
	for _, c := range peers {
		p.spare.calls += pingCost
		p.start(&Ping{Peer: c, pingRound: r.last})
	}
}

func (j *Ping) finish(p *Planner, result Result) bool {
	r, pingRound, answered := &p.partition, j.pingRound, result.Outcome == Done || result.Outcome == Busy
	if j.recall != nil {
		j.recall.missed = !answered
		return !answered
	}
	if pingRound != r.last {
		return false
	}
	if answered {
		pingRound.unanswered = slices.DeleteFunc(pingRound.unanswered, func(c transport.Contact) bool { return c == j.Peer })
	}
	r.missing = min(r.missing, len(pingRound.unanswered))
	if pingRound.pending--; pingRound.pending == 0 {
		r.missing, r.worst = len(pingRound.unanswered), max(r.worst, len(pingRound.unanswered))
	}
	return true
}

// awaitsHeal reports whether the silence has yet to outlast a short partition. The sample is pinged just before
// that is decided, since the holders' next pings may be ten seconds off. An overloaded peer waits for the answers.
func (p *Planner) awaitsHeal() bool {
	r := &p.partition
	ends := r.silentSince.Add(partitionWait)
	lastLook := ends.Add(-step / 2)
	if p.wakeAt(lastLook, ends); !p.before(lastLook) && r.last.at < lastLook {
		p.pingSample(r.last.unanswered)
		r.last.decides = true
	}
	return p.before(ends) || p.overloaded() && r.last.decides && r.last.pending > 0
}

// waitOutPartition returns true once the silence around a shard has lasted longer than a short partition.
func (p *Planner) waitOutPartition(s *shard) bool {
	awaits := p.awaitsHeal()
	comingBack := p.partition.healing() && p.mayBeBack(s)
	return !awaits && !comingBack
}

// mayBeBack pings a shard's silent holders, and reports true until most have missed that.
func (p *Planner) mayBeBack(s *shard) bool {
	votes := 0
	for _, t := range s.candidates {
		if t.liveness != silent || !t.placed {
			continue
		}
		if t.recall == nil || t.recall.at < p.partition.drawnAt {
			t.recall = &recall{at: p.now}
			p.start(&Ping{Peer: t.Contact, recall: t.recall})
		}
		votes += 1 - 2*int(bit(t.recall.missed))
	}
	return votes > 0
}

// isAway reports whether a peer is silent, or is an owner that may be restarting. Such a one can
// miss polls and audits before it has missed pings, and is hidden until it has found that it can be reached.
func (p *Planner) isAway(t *candidate) bool {
	restarting := t.placed && (t.owned || t.hidden && t.claim != nil) && t.failing() && (!t.record.Failing() || t.timeouts.since != 0 && t.misses > 0)
	return t.liveness == silent || restarting && p.before(t.missedAt().Add(usualTimeout))
}

// missedAt returns when pings found a partner to be away, or would have.
func (q *partner) missedAt() Time {
	if q.liveness == silent {
		return q.since
	}
	return q.presentAt.Add(noticeTime)
}

// await keeps an absent peer's place, for a time. One that was never seen with
// the shard has that from when this peer came to it, so inventions delay nothing twice.
func (p *Planner) await(s *shard, t *candidate) {
	since := t.missedAt()
	if !t.owned {
		since = s.since
	}
	if !p.before(since.Add(usualTimeout)) {
		return
	}
	p.wakeAt(since.Add(usualTimeout))
	s.awaited, s.lostAt = s.awaited+1, max(s.lostAt, min(t.missedAt(), p.now))
}

// wantDespiteSilence returns how many live hosts should have a shard with so few copies, although its silent holders may be behind a partition.
func (p *Planner) wantDespiteSilence(s *shard, copies int) int {
	r := &p.partition
	s.disturb()
	if r.drawnAt == 0 || r.clear() && s.lostAt > r.drawnAt.Add(routing.PingTimeout) { // a partition may have begun since
		p.drawSample(s)
	}
	switch r.needed = true; {
	case r.certain(): // of just five, some would be liars that pass audits, or have yet to fail them
		return item.Copies
	case r.clear() && copies <= lastCopies:
		return item.Quorum
	case p.waitOutPartition(s): // no time is left to replace a slow recruit
		return item.Quorum + int(bit(r.inMajority() && p.spare.isAmple()))
	case r.inMajority(), copies <= 1 && p.local.sendsSlowly():
		return lastCopies
	}
	return 0
}

// want returns how many live hosts should have a shard now. A peer that is cut off cannot tell that from the death of the rest, so it is as quick
// with five copies. It is slow with more, since the small side of a partition would multiply all that it holds.
func (p *Planner) want(s *shard) int {
	r, want := &p.partition, item.Copies-s.awaited
	if want < item.Quorum && s.copies < item.Quorum {
		want = max(want, p.wantDespiteSilence(s, s.likely))
	}
	if r.cutOff() {
		terms := p.now.Sub(r.drawnAt) / lease
		p.wakeAt(r.drawnAt.Add((terms + 1) * lease))
		want = min(want, item.Quorum+int(terms))
	}
	return max(want, 1)
}
