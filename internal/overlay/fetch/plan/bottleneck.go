package plan

import (
	"cmp"
	"slices"
	"time"
)

const (
	// An interval is the time over which a fetch's speed is taken: longer than any usual round trip.
	interval = 500 * time.Millisecond
	// runUp is how long reads have to reach the speed of an earlier try.
	runUp = 3 * interval
	// MinLine is the slowest that is told from a drip, in bytes a second.
	MinLine = 64_000 / 8
	// A trial lasts trialIntervals. The pause before the next one doubles, up to maxRest intervals.
	trialIntervals, maxRest = 2, 32
	triesPerTrial           = 3
)

// A bottleneck notices when a fetch fills the asker's own line. Every reply is then slow, and pauses, through
// no fault of its sender, and a second read of the same parts only takes bytes from the first. So while the line is
// full no read is judged, and each part has one sender. One that stalls costs nothing until the line has room.
//
// Senders can feign all the signs. So another holder gets a trial now and then, and keeps the parts if it would be sooner.
type bottleneck struct {
	full bool
	// recalled says that an earlier try has had the line for all of its time. That stands in for the signs of a queue.
	recalled bool

	first time.Time // the first interval
	began time.Time // the present interval; zero until bytes flow
	bytes int       // that have come in it
	best  int       // the speed of the best interval. It fades
	// The next trial is due in untilTrial intervals, and the present one ends in trialLeft.
	untilTrial, trialLeft, rest int
}

// recall takes the line to be full from the start, if an earlier try came at some speed that is no drip.
// A trial takes much of a short try, so only one in triesPerTrial begins with one.
func (b *bottleneck) recall(earlier Try) {
	if earlier.Speed < MinLine {
		return
	}
	if b.full, b.recalled, b.best, b.rest = true, true, earlier.Speed, maxRest; earlier.Number%triesPerTrial != 0 {
		b.untilTrial = maxRest
	}
}

func (b *bottleneck) runningUp(now time.Time) bool { return b.recalled && now.Sub(b.first) < runUp }

// Recalled returns the speed of the earlier try, if that is taken for the line's; or zero.
func (p *Planner) Recalled() int {
	if p.bottleneck.recalled {
		return p.goal.Earlier.Speed
	}
	return 0
}

// gaugeLine ends an interval if it is time, and then stops the reads that a full line has no room for.
func (p *Planner) gaugeLine(shown int) {
	b := &p.bottleneck
	if b.began.IsZero() {
		if b.bytes > 0 || b.recalled {
			b.began, b.bytes, b.first = p.now, 0, p.now
		}
		return
	}
	took := p.now.Sub(b.began)
	if took < interval {
		return
	}
	speedOf := func(bytes int) int { return int(float64(bytes*p.line.Sharers) / took.Seconds()) }
	speed := speedOf(b.bytes)
	level := speed >= max(b.best/2, shown/4, MinLine) && speed <= b.best*3/2
	b.full = level && (b.recalled || p.count(func(q *peer) bool { return q.squeezed }) >= 2) || b.runningUp(p.now) || b.recalled && p.line.Gathering
	b.began, b.bytes, b.best = p.now, 0, max(speed, b.best-b.best/16)
	for _, c := range p.calls {
		if !b.full {
			c.peak = 0
		}
		c.peak, c.gauged = max(c.peak, speedOf(c.flow.Received-c.gauged)), c.flow.Received
	}
	if b.trialLeft = max(b.trialLeft-1, 0); b.full && b.trialLeft == 0 {
		b.untilTrial--
		p.endRaces()
	}
}

// excused reports whether a call is a read that a full line keeps from being judged.
func (p *Planner) excused(c *call) bool {
	return p.bottleneck.full && !c.wanted.empty() && (c.fromHolder() || c.peer == p.resumer)
}

// tryAnother gives the parts of the slowest read to another holder as well, if a trial is due.
func (p *Planner) tryAnother() {
	b := &p.bottleneck
	if last, finish, left := p.slowest(); b.untilTrial < -trialIntervals && last != nil && p.relieve(last, finish, left) {
		b.rest = min(2*b.rest+trialIntervals, maxRest)
		b.trialLeft, b.untilTrial = trialIntervals+1, b.rest
	}
}

// endRaces leaves each part to one read: the one that would bring it first if it had the line to itself.
func (p *Planner) endRaces() {
	reads := slices.DeleteFunc(slices.Clone(p.calls), func(c *call) bool { return !p.excused(c) || !c.fromHolder() })
	slices.SortStableFunc(reads, func(a, b *call) int { return a.wanted.From - b.wanted.From })
	var kept []*call
	for _, c := range reads {
		if p.lags(c) {
			p.cancel(c)
			continue
		}
		last := len(kept) - 1
		if last < 0 || kept[last].wanted.From < c.wanted.From {
			kept = append(kept, c)
			continue
		}
		if end := min(c.wanted.To, kept[last].wanted.To); p.alone(c, end) < p.alone(kept[last], end) {
			c, kept[last] = kept[last], c
		}
		if c.begun && p.now.Sub(c.flow.First) >= interval && !c.flow.Held { // or its peak says nothing of its sender
			c.peer.shown = max(c.peak/p.line.Sharers, 1)
		}
		p.cancel(c)
	}
	for i, c := range kept {
		if c.spare, c.peer.trouble = false, (trouble{}); i+1 < len(kept) {
			c.wanted.To = min(c.wanted.To, kept[i+1].wanted.From)
		}
	}
}

func (p *Planner) cancel(c *call) {
	p.forget(c)
	p.out.Stop = append(p.out.Stop, c.ID)
}

// lags reports whether a read would fill the line for over an interval with parts that have come already.
func (p *Planner) lags(c *call) bool {
	return c.wanted.From > c.Parts.From && timeFor(p.replyEstimate(c).left(p.share(c, c.wanted.From)), p.bottleneck.best/p.line.Sharers) > interval
}

// alone returns when a read would have brought the parts before end, at the best speed that it has shown.
func (p *Planner) alone(c *call, end int) time.Duration {
	o := p.replyEstimate(c)
	// If they should have come already, only the reply's end is sure to bring them.
	left := cmp.Or(o.left(p.share(c, end)), o.left(1))
	if b := &p.bottleneck; c.peer == p.resumer && (c.peak >= b.best/4 || p.now.Sub(b.first) < runUp) {
		return timeFor(left, max(c.peak, b.best)) // reads share a full line unevenly, and this one has had it all
	}
	return timeFor(left, c.peak)
}
