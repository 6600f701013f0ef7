package budget

import (
	"context"
	"runtime/metrics"
	"time"
)

const (
	// maxRequests may search at once. It leaves a quarter of a gateway's connections for refusals, and for what needs no search.
	maxRequests = 768
	// In an overload only shortLine requests wait, and the rest are refused at once. It is over when half as many are left in all.
	shortLine = 128
	// minSearches go in for each core whatever else it has to do, or a flood of refusals or of cached answers would starve them.
	// Further ones do while it has under maxReady goroutines that are ready to run.
	minSearches, maxReady = 32, 8
	// glance is how often those are counted while the gate has a line, since the runtime gives no notice of an idle core.
	// Few go in each time, since the work of a search shows only a round trip later.
	glance, perGlance = time.Millisecond, 2
	// A request that has not begun is refused once only one part in minTime of its time is left.
	minTime = 4
)

// A gate admits searches: their packets and light replays take no core from the budget. Were all let in, each would
// share the processor and the memory with all the others, and none would finish. A request that waits here costs neither.
type gate struct {
	entering line
	// searches is the number of tasks that have gone in, and not ended.
	searches int
	// ended counts those that have, for [Budget.refill].
	ended int
	// So many have gone in since then, while there was a line. In the second before, one did each gap.
	passed            int
	since, lastPassed time.Time
	gap               time.Duration
	// requests counts them by where they stand.
	requests   [standings]int
	overloaded bool
	// ready counts the goroutines that wait for the processor. It is nil if the process has other work, which would count too.
	ready    func() int
	glancing bool
}

// A standing is where a request is, as the gate sees it.
type standing int

const (
	outside standing = iota
	queued
	admitted // until it ends or has begun its answer. Its further searches need no new place
	turnedAway
	standings
)

// The order of the gate's line.
const (
	begunRequest = iota
	newRequest
	partOfMany // of a request that has spread
)

// WatchProcessor has searches wait while the processor is busy. It is for a process that does nothing but serve this budget's requests.
func (b *Budget) WatchProcessor() {
	sample := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.ready = func() int {
		metrics.Read(sample)
		return int(sample[0].Value.Uint64())
	}
}

// Enter waits until the server keeps up with the searches that have begun. A task calls it before it starts one.
// It fails with [ErrBusy] at once if too many requests wait.
func (t *Task) Enter() error {
	if t == nil {
		return nil
	}
	defer t.lock()()
	b, request := t.budget, t.request()
	if request.standing == turnedAway {
		t.fail(ErrBusy)
	}
	if t.err != nil || t.searching {
		return t.err
	}
	if request.standing == outside && request.sender != nil {
		b.stand(request, queued)
	}
	if b.entering.len() == 0 {
		if b.room() > 0 && b.admit(t) {
			return nil
		}
		b.passed, b.since, b.lastPassed, b.gap = 0, time.Now(), time.Now(), 0
	}
	if t.tooLateToBegin(time.Now()) {
		t.fail(ErrBusy)
	}
	size := newRequest
	if t.weight(0) > 0 {
		size = partOfMany
	} else if request.standing == admitted {
		size = begunRequest
	}
	return t.await(&b.entering, size, 0)
}

// Overloaded reports whether a host's next request would be the last in a line that is too long already.
// A server then refuses it without starting it, since in an overload most of its requests are such.
func (b *Budget) Overloaded(host string) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.overloaded || b.requests[queued] < shortLine || b.entering.len() == 0 || b.hosts[host] == nil {
		return false
	}
	last := b.entering.last()
	return last.size == newRequest && b.hosts[host].nextRound >= last.task.round
}

// TurnedAway reports whether a request that has not ended was refused because the line was too long.
func (t *Task) TurnedAway() bool {
	defer t.lock()()
	return t.standing == turnedAway
}

func (t *Task) request() *Task {
	for t.parent != nil {
		t = t.parent
	}
	return t
}

func (d *gate) stand(request *Task, s standing) {
	d.requests[request.standing]--
	d.requests[s]++
	if request.standing = s; d.requests[queued]+d.requests[admitted] < shortLine/2 {
		d.overloaded = false
	}
}

type overrunKey struct{}

// WithOverrun returns a context for a request, with a function that tells whether more callers wait for a connection than
// can be heard in time. That is what makes an overload. Short of it, callers who wait for their answers slow down by themselves.
func WithOverrun(ctx context.Context, overrun func() bool) context.Context {
	return context.WithValue(ctx, overrunKey{}, overrun)
}

func (t *Task) overrun() bool {
	overrun, ok := t.request().caller.Value(overrunKey{}).(func() bool)
	return ok && overrun()
}

// spare returns how many more searches go in whatever the load. Cores bring no memory, so only four count.
func (b *Budget) spare() int { return minSearches*min(b.count, 4) - b.searches }

// room returns how many more searches the processor has time for, if those that have begun have memory to grow.
func (b *Budget) room() int {
	switch {
	case b.spare() > 0 || b.free < b.size/4:
		return b.spare()
	case b.ready == nil:
		return maxRequests
	}
	return maxReady*b.count - b.ready()
}

// admit lets a task in, if its request has a place or there is one.
func (b *Budget) admit(t *Task) bool {
	if request := t.request(); request.standing == queued {
		if b.requests[admitted] >= maxRequests {
			return false
		}
		b.stand(request, admitted)
	}
	b.passed, b.lastPassed = b.passed+1, time.Now()
	t.searching, b.searches, b.round = true, b.searches+1, max(b.round, t.round)
	return true
}

// leaveGate notes that a task has ended.
func (d *gate) leaveGate(t *Task) {
	if t.searching {
		t.searching, d.searches, d.ended = false, d.searches-1, min(d.ended+1, 2*d.entering.len())
	}
	d.stand(t, outside)
}

// refill lets in one search for every two that have ended, however busy the processor is. Its
// backlog then still shrinks, and it has work during the round trip after that is gone.
func (b *Budget) refill() {
	b.serveGate(max(b.spare(), b.ended/2))
	b.ended %= 2
}

// serveGate lets so many in, and turns the last away if too many wait.
func (b *Budget) serveGate(room int) {
	b.entering.serve(func(w *waiter) bool {
		if w.task.tooLateToBegin(time.Now()) {
			w.task.err = ErrBusy
			return true
		}
		room--
		return room >= 0 && b.admit(w.task)
	})
	if b.overloaded && b.requests[queued] > shortLine {
		b.turnAway()
	}
	if b.entering.len() > 0 && !b.glancing && b.requests[admitted] < maxRequests {
		b.glancing = true
		time.AfterFunc(glance, func() {
			b.mu.Lock()
			defer b.mu.Unlock()
			b.glancing = false
			b.serveGate(min(b.room(), perGlance*b.count))
		})
	}
}

// turnAway refuses the last requests that have not begun, until the line is short.
func (b *Budget) turnAway() {
	for i := b.entering.len() - 1; i >= 0; i = min(i, b.entering.len()) - 1 {
		t := b.entering.waiters[i].task
		if request := t.request(); request.standing != admitted {
			if request.standing != turnedAway && b.requests[queued] <= shortLine {
				return
			}
			b.stand(request, turnedAway)
			t.fail(ErrBusy)
		}
	}
}

// refuseUnreachable refuses those whom the line will not reach in time. They would only keep other callers from being heard.
func (d *gate) refuseUnreachable(now time.Time) {
	if span := now.Sub(d.since); span >= time.Second {
		d.passed, d.since, d.gap = 0, now, span/time.Duration(max(d.passed, minSearches))
	}
	d.gap = max(d.gap, 2*now.Sub(d.lastPassed)/minSearches) // a line that has stopped is likely to stay so for as long again
	for _, w := range d.entering.snapshot() {
		if w.task.tooLateToBegin(now) {
			w.task.fail(ErrBusy)
		} else {
			now = now.Add(d.gap)
		}
	}
}

// tooLateToBegin reports whether a search would likely be work in vain. It waits for the processor twice at least.
func (t *Task) tooLateToBegin(now time.Time) bool {
	request := t.request()
	return request.standing != admitted && t.lateAt(now.Add(request.deadline.Sub(request.started)/minTime+2*t.budget.recentLag()))
}
