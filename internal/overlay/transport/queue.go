package transport

import (
	"context"
	"slices"
	"time"
)

const (
	// MaxClientWait is the longest that a client's request waits for the uplink, and in a rush for
	// that and a processor together. Past that another holder is quicker, even on another continent.
	// It is also two usual replies on a 10 Mbit/s link, so shedding never leaves the link idle.
	MaxClientWait = 250 * time.Millisecond
	// A request for a short reply begins a trace, or hedges one. Those are turned away first, so that begun traces end:
	// once burstQueue clients are waiting, and have for shortWait, which is when they start to hedge. The peer is
	// then pressed, and shortQueue is enough. A longer queue would only have callers repeat themselves (journal/peer-cpu.md).
	burstQueue, shortQueue, shortWait = 8, 1, 10 * time.Millisecond
	// Clients are in a rush once they are burstQueue requests ahead of one each rushGap. Fewer take a hundredth of a core, so a wait is
	// then other work's doing. It is as long at the item's other holders, who share that work, and "busy" would not shorten it.
	rushGap = 10 * time.Millisecond
	// standingWorkers stay when idle, as two take turns at a queue. Their stacks have
	// grown, where a new goroutine's is copied several times on its way to the disk.
	standingWorkers = 2
)

// A queue holds the requests that wait for a processor.
//
// Handlers may block for long, so their number says nothing about the processors.
// Instead, a worker that takes a request summons one other, which Go runs only
// when a processor is free. So the wait is here, where it is ranked and seen.
type queue struct {
	calls      [classCount][]*call // oldest first
	shares     shares
	overfullAt time.Time // when clients last were so many as to be turned away
	pacedUntil time.Time // when clients' requests would all have come, at one each rushGap
	rush       bool      // as of the latest
	summoned   bool      // a worker is about to look at the queue
	parked     int       // workers that wait for wake
	wake       chan struct{}
}

// wait returns how long the oldest request of a class has waited.
func (q *queue) wait(class Class, now time.Time) time.Duration {
	if calls := q.calls[class.index()]; len(calls) > 0 {
		return now.Sub(calls[0].arrived)
	}
	return 0
}

// count takes the time at which a client's request reached the socket.
func (q *queue) count(arrived time.Time) {
	ahead := min(max(q.pacedUntil.Sub(arrived), 0), MaxClientWait)
	q.pacedUntil, q.rush = arrived.Add(ahead+rushGap), ahead >= burstQueue*rushGap
}

// pressed reports whether clients have lately been too many.
func (q *queue) pressed(now time.Time) bool { return now.Sub(q.overfullAt) < MaxClientWait }

// first returns the request whose turn it is, or nil.
func (q *queue) first() (first *call) {
	for _, calls := range q.calls {
		if len(calls) > 0 && (first == nil || q.shares.before(calls[0].rank, first.rank)) {
			first = calls[0]
		}
	}
	return first
}

func (q *queue) remove(c *call) {
	calls := &q.calls[c.rank.index()]
	i := slices.Index(*calls, c)
	*calls = slices.Delete(*calls, i, i+1)
}

// The methods below run with s.mu held, except work.

// overdue reports whether a request that waits so long for a processor is better turned away.
func (s *server) overdue(c *call, wait time.Duration, now time.Time) bool {
	if c.ask.class != Client {
		return false
	} else if !s.queue.rush {
		wait = 0
	}
	if c.ask.flags&flagLong != 0 {
		wait += s.linkWait(s.linkRank(Client, c.asker.host, now))
	}
	return wait > MaxClientWait
}

// sheds reports whether a new request is turned away.
func (s *server) sheds(c *call, now time.Time) bool {
	if c.ask.class != Client {
		return false
	}
	q := &s.queue
	wait := max(q.wait(c.rank, now), now.Sub(c.arrived))
	room := burstQueue
	if q.pressed(now) {
		room = shortQueue
	}
	overfull := q.rush && len(q.calls[c.rank.index()]) >= room && wait > shortWait
	if overfull && c.rank == Client {
		q.overfullAt = now
	}
	return overfull && c.ask.flags&flagLong == 0 || c.ask.hedge && q.pressed(now) || s.overdue(c, wait, now)
}

func (s *server) enqueue(c *call) {
	s.calls[c.id] = c
	s.handling.add(c.asker, 1)
	calls := &s.queue.calls[c.rank.index()]
	*calls = append(*calls, c)
	s.summon()
}

func (s *server) summon() {
	q := &s.queue
	if q.summoned || q.first() == nil {
		return
	}
	if q.summoned = true; q.parked > 0 {
		q.parked--
		q.wake <- struct{}{}
	} else {
		s.e.tasks.Go(s.work)
	}
}

// work answers requests until another worker is ready to. Stepping aside then lets the sender run.
func (s *server) work() {
	for q := &s.queue; ; {
		s.mu.Lock()
		for q.summoned = false; !q.summoned && q.first() != nil && s.e.ctx.Err() == nil; {
			s.serve(q.first())
		}
		if q.parked == standingWorkers {
			s.mu.Unlock()
			return
		}
		q.parked++
		s.mu.Unlock()
		select {
		case <-q.wake:
		case <-s.e.ctx.Done():
			return
		}
	}
}

// serve takes a request out of the queue, and releases s.mu while it is answered.
func (s *server) serve(c *call) {
	now := time.Now()
	if now.Sub(c.asked) > MaxSilence { // a caller that waits repeats its ask, and the word that it has given up may be lost
		s.drop(c)
		return
	} else if s.overdue(c, now.Sub(c.arrived), now) {
		s.drop(c)
		busy := s.busy(c.id, now)
		s.mu.Unlock()
		s.e.send(busy, c.id.from, Background)
		s.mu.Lock()
		return
	}
	s.queue.remove(c)
	s.queue.shares.charge(c.rank, 1)
	s.summon()
	req := Request{From: c.id.from, Proved: c.proof == addressProved, Room: MaxReply, Class: c.ask.class, Body: c.ask.body, server: s, call: c}
	req.Speed, req.Wait = s.sender.link.expected(), s.linkWait(s.linkRank(Client, c.asker.host, now))
	if c.proof == unproved {
		req.Room = roomFor(c.credit)
	}
	ctx, cancel := context.WithCancelCause(s.e.ctx)
	if c.cancel = cancel; s.overrun == nil {
		s.overrun = time.AfterFunc(maxHandling, s.endOverruns)
	}
	s.mu.Unlock()
	s.answer(ctx, c, req)
	cancel(nil)
	s.mu.Lock()
}

// endOverruns cancels the handlers of calls that are older than maxHandling. One timer for all costs less than one for each.
func (s *server) endOverruns() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.overrun = nil
	next := maxHandling + 1
	for _, c := range s.calls {
		switch left := maxHandling - time.Since(c.arrived); {
		case c.cancel == nil || c.transfer != nil:
		case left <= 0:
			c.cancel(context.DeadlineExceeded) // a handler may carry on after this, but not once its caller has gone
		default:
			next = min(next, left)
		}
	}
	if next <= maxHandling {
		s.overrun = time.AfterFunc(next, s.endOverruns)
	}
}

// handled frees a call's place, and ends it unless it has a transfer.
func (s *server) handled(c *call) {
	if s.handling.add(c.asker, -1); c.transfer == nil {
		s.end(c)
	}
}
