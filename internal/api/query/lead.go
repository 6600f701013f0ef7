package query

import (
	"sync"
	"time"
)

const (
	// A wide call measures its pace this many times before its deadline.
	paceChecks = 10
	// A call does not wait for a leader that lacks smallShare times as many keys.
	smallShare = 4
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
}

// A pace is one call's part in a [lead].
type pace struct {
	lead            *lead
	began, deadline time.Time
	// The call has fetched so many keys since then, without waiting for another.
	since   time.Time
	fetched int
	// spent says that the lead has not helped it.
	spent bool
}

func (l *lead) join(deadline time.Time) *pace {
	return &pace{lead: l, began: time.Now(), deadline: deadline}
}

// interval is the time over which the pace is measured.
func (p *pace) interval() time.Duration { return p.deadline.Sub(p.began) / paceChecks }

// check returns what a wide call must wait for before it fetches more, or nil. It calls lacks, which costs a run of the call, only if that matters.
func (p *pace) check(lacks func() int) <-chan struct{} {
	l, now := p.lead, time.Now()
	if p.since.IsZero() {
		p.since, p.fetched = now, 0
	}
	l.mu.Lock()
	holder, leaderLacks, firm, over := l.holder, l.lacks, l.firm, l.over
	l.mu.Unlock()
	left := p.deadline.Sub(now)
	hopeful := left > now.Sub(p.began)
	if holder != nil && holder != p && (firm || !hopeful) && smallShare*lacks() > leaderLacks {
		p.since = time.Time{}
		return over
	}
	took := now.Sub(p.since)
	switch {
	case took < p.interval():
		return nil
	case holder == p && p.fetched == 0:
		p.spent = true
		p.leave()
	case holder != p && !p.spent:
		// A quarter of the time that is left is slack.
		if keys := lacks(); 0.75*float64(p.fetched)*left.Seconds() < float64(keys)*took.Seconds() {
			p.claim(keys, hopeful)
		}
	}
	p.since, p.fetched = now, 0
	return nil
}

// claim takes the lead if it is free. A firm claim also takes it from a call that was late already, or each leader might be about to be refused.
func (p *pace) claim(lacks int, firm bool) {
	l := p.lead
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.holder != nil {
		if l.firm || !firm {
			return
		}
		close(l.over)
	}
	l.holder, l.lacks, l.firm, l.over = p, lacks, firm, make(chan struct{})
}

// leave gives up the lead, if the call has it.
func (p *pace) leave() {
	l := p.lead
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.holder == p {
		l.holder = nil
		close(l.over)
	}
}
