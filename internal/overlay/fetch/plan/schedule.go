package plan

import (
	"cmp"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/overlay/hint"
)

const (
	// farRTT is the wait for a holder's first byte from which a second is asked for the same
	// parts at once. Sooner, it costs less to find out first whether the one will deliver.
	farRTT = 100 * time.Millisecond
	// The parts must also take under a farShare of that wait, since they will take twice as long. Otherwise they are split.
	farShare = 4
)

// trim moves each call past the parts that have come, and stops those with none left.
// It also stops one that is not counted on, and is overdue though its peer has answered a later call. That was lost, and says nothing of the peer.
func (p *Planner) trim() {
	p.out.Stop = p.drop(func(c *call) bool {
		if lost := !c.counts() && c.ID < c.peer.latestAnswered && p.overdue(c) && !p.begun(c.peer); lost || c.wanted.empty() {
			return lost
		}
		c.wanted.To = min(c.wanted.To, p.parts.End())
		for !c.wanted.empty() && p.parts.Has(c.wanted.From) {
			c.wanted.From++
		}
		if c.wanted.empty() && c.begun {
			p.runOn(c)
		}
		return c.wanted.empty() && c.fromHolder()
	})
	for _, q := range p.peers {
		// Its trouble may have passed, and only a new probe can tell.
		if q.standing == holds && q.trouble.writtenOff && !p.sending(q) && !p.guiding(q) {
			p.rest(q, silent, p.now)
		}
	}
}

// runOn lets a call race for the parts that were taken from it, if they are likely to be on their way already.
func (p *Planner) runOn(c *call) {
	rest := Span{c.wanted.To, min(c.Parts.To, p.parts.End())}
	for !rest.empty() && p.parts.Has(rest.From) {
		rest.From++
	}
	if !rest.empty() && p.replyEstimate(c).until(p.share(c, rest.From+1)) < p.rtt(c.peer) {
		c.wanted, c.spare = Span{rest.From, rest.From + 1}, true
	}
}

// schedule gives the missing parts to holders, and moves parts from the call that would
// finish last while that helps. It reports whether the fetch needs no more holders.
func (p *Planner) schedule() bool {
	covered := true
	for gap := p.gap(p.parts.Next()); !gap.empty(); {
		if !p.fill(gap) {
			covered, gap.From = false, gap.To
		}
		gap = p.gap(gap.From)
	}
	if p.bottleneck.full {
		p.tryAnother()
	}
	last, finish, left := p.slowest()
	for last != nil && p.mayRelieve(last) && p.relieve(last, finish, left) {
		last, finish, left = p.slowest()
	}
	confirmed := true
	switch s := &p.search; {
	case p.bottleneck.full, slices.ContainsFunc(p.calls, p.flows):
	case len(s.told) > 0:
		p.race(s.told...)
		confirmed = p.brokenOffers == 0 // or it needs more lists
	case p.goal.Shortlist.FailedWithin > 0:
		p.race(slices.DeleteFunc(slices.Clone(s.owners), func(q *peer) bool { return q.RTT < p.goal.Shortlist.FailedWithin }))
	case p.brokenOffers > 0 || slices.ContainsFunc(p.calls, (*call).troubled):
		p.race(s.owners)
	}
	for _, c := range p.calls {
		if c.counts() {
			confirmed = confirmed && c.peer.standing == holds && !c.peer.trouble.open()
		}
		if c.begun { // only time will show that its bytes have stopped
			p.wake(p.now.Add(max(p.slack()/2, p.now.Sub(c.flow.First)/16)))
		}
	}
	return covered && confirmed && finish < max(crawl, 2*timeFor(left, p.line.Down))
}

func (c *call) troubled() bool { return c.Mode != Probe && !c.peer.trouble.since.IsZero() }

// fromHolder reports whether a call's peer is known to have the item. One that is sending may since have said "busy" to another call.
func (c *call) fromHolder() bool { return c.begun || c.peer.standing == holds }

func (c *call) missing() bool { return c.missed && !c.begun }

func (c *call) counts() bool { return !c.spare && !c.wanted.empty() }

// gap returns the first run of parts, from some index on, that nobody is sending.
// Until the head tells how many parts there are, none begins past those that are expected.
func (p *Planner) gap(from int) Span {
	var sent []Span
	for _, c := range p.calls {
		if c.counts() {
			sent = append(sent, c.wanted)
		}
	}
	slices.SortFunc(sent, func(a, b Span) int { return a.From - b.From })
	gap, known := Span{from, p.parts.End()}, p.parts.End()
	if p.parts.Next() == 0 {
		known = min(known, len(p.goal.Sizes))
	}
	for ; gap.From < known; gap.From++ {
		for ; len(sent) > 0 && sent[0].From <= gap.From; sent = sent[1:] {
			gap.From = max(gap.From, sent[0].To)
		}
		if gap.From < known && !p.parts.Has(gap.From) {
			break
		}
	}
	if gap.From >= known {
		return Span{}
	}
	if len(sent) > 0 {
		gap.To = min(gap.To, sent[0].From)
	}
	for i := gap.From + 1; i < min(gap.To, known); i++ {
		if p.parts.Has(i) || i == p.goal.Earlier.Part { // only a read's first part can go on from the middle
			gap.To = i
		}
	}
	return gap
}

// bids returns what the peers that can be given parts would make of them: holders
// in no trouble, and likely ones that have yet to answer, unless the line is in doubt.
func (p *Planner) bids() (bids []bid) {
	sure, mayReadUnseen := p.silence.trials == 0, p.goal.Exists && p.mayReadUnseen()
	for _, q := range p.peers {
		unseen := (sure || mayReadUnseen) && (p.unsent(q) != nil || p.awaited(q)) || mayReadUnseen && q.standing == unasked && !q.Unreliable
		if (q.standing == holds || q == p.resumer && q.standing == asked && q.tries == 1) && q.trouble.since.IsZero() || q.likely && unseen {
			bids = append(bids, p.bid(q))
		}
	}
	return bids
}

// awaited reports whether a peer has been probed, and its answer is not yet expected. To wait for that would cost a round trip.
func (p *Planner) awaited(q *peer) bool {
	return p.goal.Exists && q.standing == asked && q.tries == 1 && q.trouble.since.IsZero() && !p.guiding(q) && !p.sending(q) &&
		p.now.Sub(q.firstAsked) <= p.rtt(q)+margin/2
}

// unsent returns a peer's probe that can still be given parts, or nil.
func (p *Planner) unsent(q *peer) *call {
	for _, c := range p.calls {
		if c.peer == q && c.unsent && c.Mode == Probe && !c.guiding && (q.tries == 1 || worthWaitingFor(q) && p.mayQueue()) {
			return c
		}
	}
	return nil
}

// fill finds a sender for the start of a gap, and reports whether there is one.
func (p *Planner) fill(gap Span) bool {
	for _, c := range p.calls {
		if c.spare && !c.missing() && c.peer.trouble.since.IsZero() && c.wanted.From <= gap.From && gap.From < c.wanted.To {
			c.spare = false
			return true
		}
	}
	bids := p.bids()
	if len(bids) == 0 {
		return false
	}
	size := sum(p.goal.Sizes, gap) // and not their own sizes, or the least claim would win
	slices.SortStableFunc(bids, func(a, b bid) int {
		if a.peer == p.resumer || b.peer == p.resumer {
			return rank(b.peer == p.resumer) - rank(a.peer == p.resumer)
		}
		if p.brokenOffers > 0 && a.peer.delivered != b.peer.delivered {
			return cmp.Compare(rank(b.peer.delivered), rank(a.peer.delivered))
		}
		return cmp.Compare(a.finish(size), b.finish(size))
	})
	// Among strangers the pusher goes first: its token is the surest to come, and it was chosen for its line too.
	if i := slices.IndexFunc(bids, func(b bid) bool { return b.peer == p.pusher }); i > 0 && !bids[0].peer.Proved {
		bids = slices.Concat(bids[i:i+1], bids[:i], bids[i+1:])
	}
	best := bids[0]
	if p.read(best, gap); p.bottleneck.full {
		return true
	}
	// As many more are tried as have let the fetch down, which gets past a crowd of them in a few round trips.
	copies := p.brokenOffers
	if len(bids) > 1 && p.worthRacing(best.peer, bids[1].peer, size) {
		copies = max(copies, 2)
	}
	for _, b := range bids[1:min(max(copies, 1), len(bids))] {
		if !best.peer.delivered && !p.sending(b.peer) && b.peer.offer.Wait < margin && (b.peer.standing == holds || p.silence.trials == 0) {
			p.read(b, gap).spare = true
		}
	}
	return true
}

// race keeps a read open to one peer of each list. Whole lists fail together: a liar names only its accomplices, and
// anyone can choose to be a near mirror. Their offers would otherwise crowd out an honest list, or the owners.
func (p *Planner) race(lists ...[]*peer) {
	missing := Span{p.parts.Next(), p.parts.End()}
	// The caches of a hot item are on no other list, and must have their turn first.
	cached := slices.ContainsFunc(p.calls, func(c *call) bool { return c.counts() && c.peer.Cache })
	if cached && p.brokenOffers == 0 || missing.empty() || p.parts.Has(missing.From) || !p.calm() || p.silence.trials > 2 {
		return
	}
	for _, list := range lists {
		hopeful := slices.DeleteFunc(slices.Clone(list), func(q *peer) bool {
			return !q.trouble.since.IsZero() || q.standing != holds && (!q.likely || q.standing != unasked && q.standing != asked)
		})
		if len(hopeful) > 0 && !slices.ContainsFunc(hopeful, p.sending) {
			best := slices.MinFunc(hopeful, func(a, b *peer) int { return cmp.Compare(p.bid(a).start, p.bid(b).start) })
			p.read(p.bid(best), missing).spare = true
		}
	}
}

func (p *Planner) worthRacing(first, second *peer, size int) bool {
	wait := p.rtt(first)
	if p.pusher != nil { // the standbys' tokens are on their way too
		wait += p.tokenWait(first)
	}
	return !p.line.Full && !p.line.Behind() && wait >= farRTT && p.rtt(second) <= p.rtt(first)*3/2 &&
		farShare*timeFor(size, min(p.intake(first), cmp.Or(first.offer.Speed, first.Speed, hint.UsualSpeed))) <= wait
}

func rank(b bool) int {
	if b {
		return 1
	}
	return 0
}

func (p *Planner) begun(q *peer) bool {
	return slices.ContainsFunc(p.calls, func(c *call) bool { return c.peer == q && c.begun })
}

func (p *Planner) sending(q *peer) bool {
	return slices.ContainsFunc(p.calls, func(c *call) bool { return c.peer == q && !c.wanted.empty() })
}

// read asks a peer for some parts.
func (p *Planner) read(b bid, parts Span) *call {
	c, mode := p.unsent(b.peer), Eager
	if c == nil && b.peer.standing == unasked {
		c = p.probe(b.peer)
	} else if c == nil {
		if c = p.open(b.peer); b.peer.standing == holds {
			mode = Firm
		}
	}
	c.Mode, c.Parts, c.wanted, c.ahead = mode, parts, parts, b.start
	if c.ahead -= p.rtt(b.peer); mode == Eager {
		c.ahead = 0
	}
	return c
}

// slowest returns the call that would finish last, when, and the bytes that all have left.
func (p *Planner) slowest() (last *call, finish time.Duration, left int) {
	for _, c := range p.calls {
		if c.counts() {
			_, f, l := p.forecast(c)
			if left += l; last == nil || f > finish {
				last, finish = c, f
			}
		}
	}
	return last, finish, left
}

// mayRelieve reports whether a call can be judged by its progress. On a full line, one that waits for its turns looks stalled.
func (p *Planner) mayRelieve(c *call) bool {
	return !p.bottleneck.full && (!p.line.Full || p.now.Sub(c.sent)-c.held > crawl)
}

// relieve gives all or the tail of a call's parts to another peer, if that would finish sooner.
func (p *Planner) relieve(c *call, finish time.Duration, left int) bool {
	o, _, _ := p.forecast(c)
	var thief bid
	at, best := 0, finish-p.slack()-finish/16
	for _, b := range p.bids() {
		ready := b.peer.standing == holds || p.unsent(b.peer) != nil && !b.peer.wasBusy || b.peer.Cache && b.peer.standing == unasked && !c.unsent
		if b.peer == c.peer || c.unsent && p.sending(b.peer) || !ready {
			continue
		}
		// More holders cannot make the asker's own line any faster.
		floor := min(o.delay, b.start) + timeFor(left, max(p.intake(c.peer), p.intake(b.peer)))
		if i, f := p.split(c, o, b); max(f, floor) < best && (i > c.wanted.From || !c.unsent) {
			thief, at, best = b, i, max(f, floor)
		}
	}
	if thief.peer == nil {
		return false
	}
	if c.begun {
		c.peer.shown = max(int(float64(o.left(1))/max(o.until(1), 1).Seconds()), 1)
	}
	p.read(thief, Span{at, c.wanted.To})
	if c.spare = at == c.wanted.From; !c.spare {
		c.wanted.To = at
	}
	if c.unsent && !c.Pushed {
		c.Parts = c.wanted
	}
	return true
}

// split finds where a bidder should take over from a call, so that the later of the
// two finishes soonest. Waiting for both is a risk, which must gain the margin.
func (p *Planner) split(c *call, o replyEstimate, b bid) (at int, finish time.Duration) {
	own, theirs := p.sizes(c.peer), p.sizes(b.peer)
	if !b.peer.delivered && sum(theirs, c.wanted) < sum(own, c.wanted) && c.begun {
		theirs = own
	}
	whole, before := p.size(c.peer, c.Parts)+1, p.size(c.peer, Span{c.Parts.From, c.wanted.From})
	rest := sum(theirs, c.wanted)
	at, finish = c.wanted.From, b.finish(rest)
	alone := finish
	if c.begun && o.paused {
		return at, finish
	}
	for i := c.wanted.From + 1; i < min(c.wanted.To, len(own), len(theirs)); i++ {
		before, rest = before+own[i-1], rest-theirs[i-1]
		if both := max(o.until(float64(before+1)/float64(whole)), b.finish(rest)); both < min(finish, alone-margin) {
			at, finish = i, both
		}
	}
	return at, finish
}

// send completes a call that this step has made.
func (p *Planner) send(c *call) Call {
	c.unsent, c.Again = false, c.peer.tries > 1
	if c.Mode == Probe {
		c.Parts, c.Hedge = Span{0, p.parts.End()}, p.hedges(c)
		return c.Call
	}
	q := c.peer
	if c.Queues = worthWaitingFor(q) && p.mayQueue(); c.Queues {
		c.Mode = Firm // an offer would cost another wait
	}
	if c.Expect = p.size(q, c.Parts); c.Mode == Eager {
		// Too little costs a round trip, and too much only some padding.
		c.Expect += int(float64(c.Expect) * min(max(p.rtt(q).Seconds()/farRTT.Seconds(), 0.5), 1))
	}
	return c.Call
}
