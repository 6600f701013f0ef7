package budget

import (
	"runtime"
	"slices"
	"time"
)

const (
	// The runtime is behind if a goroutine waits longestLag for its turn, which is several time slices.
	longestLag = 50 * time.Millisecond
	// For lagMemory after that, each core lets a task in every entryGap at most. The work of one shows only a round trip later.
	lagMemory, entryGap = 2 * time.Second, 2 * time.Millisecond
	// A task that waits is refused once only one part in leastTime of its request's time is left.
	leastTime = 4
	// leastInside tasks for each core are let in whatever the lag. It may be due to other work, which holding them back would never cure.
	leastInside = 24
)

// A door admits work that takes no core from the budget, such as a search's packets and a light replay. With enough of that,
// every goroutine waits for seconds in the runtime, and each refusal too. So tasks wait here while the runtime is behind.
type door struct {
	entering []*waiter
	// inside has the tasks that have gone in, until they end.
	inside map[*Task]bool
	// inDoor has the tasks that are next, and watch the runtime: one for each core.
	inDoor   map[*Task]bool
	siftedAt time.Time
	// lag is the longest wait since the runtime fell behind, which it last was at laggedAt.
	lag      time.Duration
	laggedAt time.Time
	// So many tasks have passed the queue in this span of lagMemory. In the last, one did each gap, which is zero if the queue has been empty since.
	passed    int
	spanStart time.Time
	gap       time.Duration
}

// Enter waits until the processor keeps up with the work that has begun. A task calls it before it starts more.
func (t *Task) Enter() error {
	if t == nil {
		return nil
	}
	b := t.budget
	defer t.lock()()
	if b.crowded(b.count) {
		b.mu.Unlock()
		b.keepsUp()
		b.mu.Lock()
	}
	if b.crowded(b.count) && (len(b.entering) > 0 || b.recentLag() > 0) {
		t.queueAtDoor()
	}
	if t.err == nil {
		b.inside[t] = true
	}
	return t.err
}

// queueAtDoor needs the lock, and lets go of it meanwhile.
func (t *Task) queueAtDoor() {
	b := t.budget
	if len(b.entering) == 0 {
		b.spanStart, b.passed, b.gap = time.Now(), 0, 0
	}
	for err := t.await(&b.entering, 0); err == nil && !b.inside[t] && t.caller.Err() == nil; err = t.err {
		b.mu.Unlock()
		time.Sleep(entryGap)
		keepsUp := b.keepsUp()
		if b.mu.Lock(); keepsUp || !b.crowded(b.count) {
			break
		} else if !b.inside[t] && t.shortOfTime(time.Now()) {
			t.fail(ErrBusy)
		}
	}
	delete(b.inDoor, t)
	b.settle()
}

func (d *door) crowded(cores int) bool { return len(d.inside) >= leastInside*cores }

// keepsUp lets the goroutines run that are ready, and reports whether that was soon done.
func (b *Budget) keepsUp() bool {
	lag := max(yield(), yield()) // now and then the runtime takes a goroutine out of turn, but not twice running
	if lag < longestLag {
		return true
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.lag, b.laggedAt = max(b.recentLag(), lag), time.Now()
	return false
}

func yield() time.Duration {
	began := time.Now()
	runtime.Gosched()
	return time.Since(began)
}

// Lag returns how long a goroutine may now have to wait for its turn, or zero if the runtime keeps up.
func (b *Budget) Lag() time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.recentLag()
}

func (d *door) recentLag() time.Duration {
	if time.Since(d.laggedAt) > lagMemory {
		return 0
	}
	return d.lag
}

func (t *Task) shortOfTime(now time.Time) bool {
	request := t
	for request.parent != nil && request.parent.deadline.Equal(request.deadline) {
		request = request.parent
	}
	return t.lateAt(now.Add(t.deadline.Sub(request.started) / leastTime))
}

func (d *door) settle(now time.Time, width int) {
	for t := range d.inDoor {
		if t.err == nil && !d.crowded(width) {
			d.inside[t] = true
		}
	}
	if d.crowded(width) && len(d.inDoor) >= width && now.Sub(d.siftedAt) < review {
		return
	}
	d.siftedAt = now
	d.measure(now)
	var wait time.Duration
	slices.SortFunc(d.entering, func(a, b *waiter) int { return byArrival(a.task, b.task) })
	sift(&d.entering, now, func(w *waiter) bool {
		if !d.crowded(width) {
			d.inside[w.task] = true
			d.passed++
			return true
		}
		switch {
		case len(d.inDoor) < width:
			d.inDoor[w.task] = true
			d.passed++
		case w.task.shortOfTime(now.Add(wait)):
			w.task.fail(ErrBusy)
		default:
			wait += d.gap
		}
		return d.inDoor[w.task] || w.task.err != nil
	})
}

// measure finds the pace of a queue that lasts. Those whom it cannot reach in time would only keep other callers from being heard.
func (d *door) measure(now time.Time) {
	if span := now.Sub(d.spanStart); span >= lagMemory {
		d.spanStart, d.passed, d.gap = now, 0, span/time.Duration(max(d.passed, leastInside))
	}
}
