package query

import (
	"cmp"
	"sync"
	"time"
)

const (
	// A wide call measures its pace this many times before its deadline.
	paceChecks = 10
	// A call does not wait for a leader that lacks smallShare times as many keys.
	smallShare = 4
	// The lead is worth others' waiting only if it makes a call minGain times as fast. It does not where round trips are the bound.
	minGain = 1.3
	// To find out that it needs the lead costs a call up to lostChecks intervals: two of measuring, and one for the others' reads to end.
	lostChecks = 3
)

// A lead lets one of many wide calls finish: those that lack as many keys as can be fetched at once. If they shared
// the peers evenly, all would run out of time together. So one whose pace is too slow takes the lead, and the others wait for it.
type lead struct {
	mu     sync.Mutex
	holder *pace
	// lacks is the keys that the holder lacked when it took the lead, and firm says that it still had half of its time.
	lacks int
	firm  bool
	over  chan struct{} // closed when it no longer leads
	// The last leader that gained nothing fetched so many keys a second. Until its deadline, no call that is about as fast tries again.
	alone      float64
	aloneUntil time.Time
	// awaited says that another call has waited for the holder. If that then has no time to spare, calls until tightUntil have none to measure in.
	awaited    bool
	tightUntil time.Time
}

// A pace is one call's part in a [lead].
type pace struct {
	lead            *lead
	began, deadline time.Time
	// The call has fetched so many keys since then, without waiting for another. Their fetches have lasted so long in all.
	since   time.Time
	fetched int
	lasted  time.Duration
	// shared is the keys a second that it last fetched without the lead, if it has measured that.
	shared   float64
	measured bool
	// spent says that the lead has not helped it.
	spent bool
	// narrowed is when it ceased to be wide, or zero.
	narrowed time.Time
}

func (l *lead) join(deadline time.Time) *pace {
	return &pace{lead: l, began: time.Now(), deadline: deadline}
}

func (p *pace) note(lasted time.Duration) { p.fetched, p.lasted = p.fetched+1, p.lasted+lasted }

// rate returns the keys a second. They come in bunches, so a count can be off by a whole one, and the time that each takes says more.
func (p *pace) rate(took time.Duration) float64 {
	keys := float64(p.fetched)
	if p.fetched >= maxFetching/2 {
		keys = min(max(keys*maxFetching*took.Seconds()/p.lasted.Seconds(), keys-maxFetching), keys+maxFetching)
	}
	return keys / took.Seconds()
}

// interval is the time over which the pace is measured.
func (p *pace) interval() time.Duration { return p.deadline.Sub(p.began) / paceChecks }

// check returns what a wide call must wait for before it fetches more, or nil. It calls lacks, which costs a run of the call, only if that matters.
func (p *pace) check(lacks func() int) <-chan struct{} {
	l, now := p.lead, time.Now()
	if p.narrowed = (time.Time{}); p.since.IsZero() {
		p.since, p.fetched, p.lasted = now, 0, 0
	}
	l.mu.Lock()
	holder, leaderLacks, firm, over, tight := l.holder, l.lacks, l.firm, l.over, now.Before(l.tightUntil)
	l.mu.Unlock()
	left, age := p.deadline.Sub(now), now.Sub(p.began)
	hopeful := left > age && (!tight || age < p.interval())
	if holder != nil && holder != p && (firm || !hopeful) && smallShare*lacks() > leaderLacks {
		l.mu.Lock()
		defer l.mu.Unlock()
		p.since, l.awaited = time.Time{}, true
		return over
	}
	if tight && hopeful && !p.spent && (holder == nil || !firm) && 2*lacks() > leaderLacks {
		if p.claim(lacks(), true); l.leader() != holder { // this call, or one that came with it
			return p.check(lacks)
		}
	}
	took := now.Sub(p.since)
	if took < p.interval() || took < 2*p.interval() && p.fetched < maxFetching/2 { // far peers' first keys may be yet to come
		return nil
	}
	rate := p.rate(took)
	if !p.measured { // the first keys must also find their peers
		left *= 2
	}
	switch {
	case holder == p && rate <= minGain*p.shared:
		p.resign(rate)
	case holder != p && !p.spent:
		if p.shared, p.measured = rate, true; rate*left.Seconds() < float64(lacks()) {
			p.claim(lacks(), hopeful)
		}
	}
	p.since, p.fetched, p.lasted = now, 0, 0
	return nil
}

// claim takes the lead if it is free. A firm claim also takes it from a call that was late already, or each leader might be about to be refused.
func (p *pace) claim(lacks int, firm bool) {
	l := p.lead
	l.mu.Lock()
	defer l.mu.Unlock()
	if minGain*p.shared > l.alone && time.Now().Before(l.aloneUntil) {
		return
	}
	if l.holder != nil {
		if l.firm || !firm {
			return
		}
		close(l.over)
	}
	l.holder, l.lacks, l.firm, l.over, l.awaited = p, lacks, firm, make(chan struct{}), false
}

// linger is for a call that is no longer wide. It keeps any lead for one more interval, so that its last keys do not queue
// behind all the others' first. It returns when to call it again, or nil.
func (p *pace) linger() <-chan time.Time {
	p.narrowed = cmp.Or(p.narrowed, time.Now())
	if left := p.interval() - time.Since(p.narrowed); left > 0 && p.lead.leader() == p {
		return time.After(left)
	}
	p.leave()
	return nil
}

func (l *lead) leader() *pace {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.holder
}

// resign gives up a lead that has not helped.
func (p *pace) resign(rate float64) {
	p.spent = true
	defer p.leave()
	p.lead.mu.Lock()
	defer p.lead.mu.Unlock()
	if rate > 0 && minGain*rate > p.shared { // or else something of its own holds it up
		p.lead.alone, p.lead.aloneUntil = rate, p.deadline
	}
}

// leave gives up the lead, if the call has it.
func (p *pace) leave() {
	l := p.lead
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.holder == p {
		l.holder = nil
		close(l.over)
		if l.awaited && !p.spent && time.Until(p.deadline) < lostChecks*p.interval() {
			l.tightUntil = p.deadline.Add(p.deadline.Sub(p.began))
		}
	}
}
