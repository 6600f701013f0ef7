package bridge

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/admit"
	"github.com/larchain/tracewell/internal/transport"
)

const (
	// The pause between offers to a crowded host doubles with each that it turns
	// away, and falls with each that it takes. At the longest, refusing a thousand
	// bridges takes a few hundredths of one small machine.
	shortestPause, longestPause = 200 * time.Millisecond, 10 * time.Second
	// overdue is how long a peer may wait its turn before its lots are stored without it.
	overdue = 10 * time.Second
	// crowdPatience is how long a host may take nothing before its lots go to others.
	crowdPatience = 3 * time.Minute
)

// A crowd is a host that has had no time for the backfill. Its peers share a
// line and perhaps a processor, so they wait together, while other hosts go on.
type crowd struct {
	pause  time.Duration
	next   time.Time // for an offer
	raised time.Time // when the pause last doubled
	// stuck is when it began to turn offers away, or zero if it took the last.
	stuck time.Time
	// passed says that it has been stuck for too long, and gets only trials.
	passed  bool
	waiting []*peer
}

// passes reports whether a lot goes past a peer because of its host.
func (pl *placer) passes(t *lot, p *peer) bool {
	c := pl.hosts[p.host]
	return t.priority == backfill && c != nil && c.passed
}

// pass gives up on all of a host's peers at once, or each would cost a pause of its own.
func (pl *placer) pass(ctx context.Context, host netip.Prefix) {
	pl.hosts[host].passed = true
	for _, p := range pl.peers {
		if p.host == host {
			pl.withdraw(ctx, p)
		}
	}
}

// lets reports whether it is a peer's turn. If not, the peer waits for [placer.wakeCrowds].
func (c *crowd) lets(p *peer) bool {
	now := time.Now()
	if now.Before(c.next) {
		c.waiting = append(c.waiting, p)
		if p.waitsSince.IsZero() {
			p.waitsSince = now
		}
		return false
	}
	c.setPause(c.pause, now)
	return true
}

func (c *crowd) setPause(pause time.Duration, now time.Time) {
	c.pause, c.next = pause, now.Add(pause/2+rand.N(pause+1))
}

// wakeCrowds puts the peers whose wait is over first in line.
func (pl *placer) wakeCrowds() {
	now := time.Now()
	var woken []*peer
	for host, c := range pl.hosts {
		switch {
		case c.pause < shortestPause, len(c.waiting) == 0 && now.Sub(c.next) > crowdPatience:
			woken = append(woken, c.waiting...)
			delete(pl.hosts, host)
		case len(c.waiting) > 0 && !now.Before(c.next):
			woken, c.waiting = append(woken, c.waiting[0]), c.waiting[1:]
		}
	}
	pl.ready[backfill] = slices.Insert(pl.ready[backfill], 0, woken...)
}

// hurry gets the lots that wait for crowded hosts stored, once the backfill has
// nothing else to do. They stay queued there too, so they leave no hole.
func (pl *placer) hurry() {
	if slices.ContainsFunc(pl.ready[backfill], func(p *peer) bool { return p.waitsSince.IsZero() }) {
		return
	}
	now := time.Now()
	for _, c := range pl.hosts {
		for _, p := range c.waiting {
			for _, t := range p.queues[backfill] {
				if !t.stored && p.overdue(now) && now.Sub(t.hurried) >= overdue {
					t.hurried = now
					pl.fillQuorum(t, now)
				}
			}
		}
	}
}

// fillQuorum queues a lot for as many more peers as make a quorum without those that are overdue.
func (pl *placer) fillQuorum(t *lot, now time.Time) {
	prompt := t.hosts(sound)
	for _, p := range t.placings {
		if p.stage == expected && !p.peer.overdue(now) && !slices.Contains(prompt, p.peer.host) {
			prompt = append(prompt, p.peer.host)
		}
	}
	lacking := Quorum - len(prompt)
	if lacking <= 0 {
		return
	}
	for _, p := range pl.search(t, prompt).reliable {
		if lacking > 0 && pl.hosts[p.host] == nil {
			pl.enqueue(t, p, expected)
			lacking--
		}
	}
}

// postpone puts a backfill's lots back in the queue of a peer that was too busy
// for them, or was silent once, and reports whether it did.
func (pl *placer) postpone(ctx context.Context, o outcome, now time.Time) bool {
	p, c := o.peer, pl.hosts[o.peer.host]
	silent := errors.Is(o.err, transport.ErrTimeout) || errors.Is(o.err, admit.ErrUnreachable)
	excuse := silent && !p.excused
	if !o.busy() {
		p.excused, p.waitsSince = silent, time.Time{}
	}
	if o.err == nil && c != nil {
		c.stuck, c.passed = time.Time{}, false
		// A quick answer shows that the host's queue has gone.
		c.setPause(min(max(4*o.took, c.pause/8), c.pause/2), now)
	}
	if !o.patient || o.late || !p.reliable() || !o.busy() && !excuse {
		return false
	}
	if c == nil {
		c = &crowd{}
		pl.hosts[p.host] = c
	}
	if c.stuck.IsZero() {
		c.stuck = now
	} else if now.Sub(c.stuck) > crowdPatience {
		if !c.passed {
			pl.pass(ctx, p.host)
		}
		return false
	}
	if !o.began.Before(c.raised) { // offers that were open together count as one
		c.raised = now
		c.setPause(min(max(2*c.pause, shortestPause), longestPause), now)
	}
	p.queues[backfill] = slices.Insert(p.queues[backfill], 0, o.lots...)
	pl.list(p, backfill)
	if excuse { // it may be dead, so others are lined up too
		for _, t := range slices.Clone(p.queues[backfill]) {
			t.move(p, unlikely)
			pl.plan(ctx, t)
		}
	}
	return true
}
