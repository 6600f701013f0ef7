package budget

import "time"

const (
	// headroom is how many times a task's size must stay free when it grows, up to a quarter of the budget.
	headroom = 8
	// An ordinary request holds about ordinarySize. A goroutine that waits has a stack of about stackSize.
	ordinarySize, stackSize = 1 << 20, 16 << 10
)

// memory is the part of a budget that decides who may hold bytes.
//
// A quarter at most is held by tasks that wait with no seat, and a sixteenth by those whose callers have paused. The oldest
// heavy task need leave only an eighth free, and while it waits no other becomes heavy, and the youngest are displaced. So it can always grow to a half.
type memory struct {
	seats
	size, free int
	pins       map[any]*pin
	changed    bool // since heavy waiters were last served
	// Those wait in growing, by age, or for a seat in unseated. The others are hungry, by the free memory that they need.
	memoryLine, growing, unseated line
	// idleOrdinary and idleHeavy are the bytes held by waiters that have no seat.
	idleOrdinary, idleHeavy int
	onCaller                map[*Task]bool
	answering               map[*Task]bool
	displaced               map[*Task]bool // until they end
	dropped                 *Task          // whose caller was dropped, until it ends
	// noneToDrop is when paused callers are next gone through, if the last time found none to drop.
	noneToDrop time.Time
}

// A pin is memory that several tasks use, counted once.
type pin struct{ bytes, users int }

func (m *memory) most() int { return m.size / 2 }

// share returns what a task holds, with its part of what it has pinned.
func (m *memory) share(t *Task) int {
	bytes := t.held
	for key := range t.pins {
		bytes += m.pins[key].bytes / m.pins[key].users
	}
	return bytes
}

// weight is the size by which a task is judged, were it to hold so many bytes.
func (t *Task) weight(bytes int) int {
	for whole := t; whole != nil; whole = whole.parent {
		bytes += whole.forks * ordinarySize
	}
	return bytes
}

// needsSeat reports whether a demand would make a task heavy.
func (m *memory) needsSeat(t *Task, bytes int) bool {
	return m.taken[t] == nil && (t.heavy || t.held+bytes > heavySize)
}

// reserve returns the size by which a demand is judged, and the bytes that must stay free after it.
func (m *memory) reserve(t *Task, bytes int) (size, keep int) {
	size = t.held + bytes
	if t.held == 0 {
		// A task that has yet to begin leaves room for the ordinary ones that have, so that they can finish.
		size = max(size, heavySize)
	}
	keep = min(headroom*t.weight(size), m.size/4)
	switch {
	case m.needsSeat(t, bytes) || m.taken[t] != nil:
	case t.weight(size) <= heavySize:
		// In any budget it must need less free room than even the oldest heavy task, or those would get all that is freed.
		keep = min(keep, m.size/12)
	case t.parent != nil:
		// The requests that have been let in may have left no more than a quarter for their parts.
		keep = min(keep, m.size/8)
	}
	return size, keep
}

// grant gives a task more bytes, if they fit.
func (m *memory) grant(t *Task, bytes int) bool {
	size, keep := m.reserve(t, bytes)
	newcomer := m.needsSeat(t, bytes)
	if !newcomer && m.taken[t] == nil {
		return m.hand(t, bytes, keep)
	}
	now := time.Now()
	switch claimed, eldest := m.claims(t, now); {
	case newcomer && m.behind(t):
		return false
	case eldest && !newcomer:
		keep = min(keep, m.size/8)
	case !eldest && newcomer:
		likely := max(size, m.likelySize)
		keep = min(headroom*t.weight(likely), m.size/4) + claimed + likely - size
	}
	if !m.hand(t, bytes, keep) {
		return false
	}
	m.grow(t, now)
	return true
}

// hand gives a task bytes, if keep stay free.
func (m *memory) hand(t *Task, bytes, keep int) bool {
	if m.free-bytes < keep {
		return false
	}
	m.free, t.held = m.free-bytes, t.held+bytes
	return true
}

// behind reports whether an older task is the next to get memory.
func (m *memory) behind(t *Task) bool {
	older := func(l *line) bool { return l.len() > 0 && byArrival(l.first().task, t) < 0 }
	return older(&m.growing) || older(&m.unseated) || older(&m.memoryLine)
}

func (m *memory) memoryWaiters() int { return m.memoryLine.len() + m.growing.len() + m.unseated.len() }

// awaitMemory waits in the task's line. One with no seat gives up what it holds instead, if such waiters hold too much for others to finish.
func (t *Task) awaitMemory(bytes int) error {
	m := &t.budget.memory
	if m.taken[t] != nil {
		m.changed = true
		return t.await(&m.growing, 0, bytes)
	}
	// Ordinary waiters have a part of their own, or heavy ones would get them refused.
	// Heavy ones get no more than stays free: they may have arrived as small ones, in the room that is kept for those.
	held, idle, allowed := m.share(t), &m.idleOrdinary, m.size/16
	if t.weight(held+bytes) > ordinarySize {
		idle, allowed = &m.idleHeavy, min((m.free+m.idleHeavy+held-m.size/16)/2, m.size/4-m.size/16)
	}
	if held > 0 && *idle > 0 && *idle+held > allowed {
		m.displace(t)
		return t.err
	}
	*idle += held
	defer func() { *idle -= held }()
	if m.needsSeat(t, bytes) {
		return t.await(&m.unseated, 0, bytes)
	}
	_, keep := m.reserve(t, bytes)
	return t.await(&m.memoryLine, bytes+keep, bytes)
}

// give takes bytes back from a task.
func (m *memory) give(t *Task, bytes int) {
	m.free, t.held, m.changed = m.free+bytes, t.held-bytes, m.changed || bytes > 0
}

// serveMemory grants what fits. Of the tasks that wait, it looks at the first of each line, and at the few that have seats.
func (m *memory) serveMemory(now time.Time) {
	grant := func(w *waiter) bool { return m.grant(w.task, w.bytes) }
	if m.memoryLine.serve(grant); m.changed {
		m.changed = false
		for _, w := range m.growing.snapshot() {
			if grant(w) {
				w.wake()
			}
		}
		m.unseated.serve(func(w *waiter) bool {
			if m.tooLate(w.task, now) {
				w.task.err = ErrBusy
			}
			return w.task.err != nil || grant(w)
		})
		m.unblock(now)
	}
	if m.memoryWaiters() > 0 && m.dropped == nil && !now.Before(m.noneToDrop) {
		m.dropPaused(now)
	}
}

// unblock displaces the youngest waiter that has a seat, if the oldest has no older task to wait for, and no memory is on its way back.
func (m *memory) unblock(now time.Time) {
	if m.growing.len() < 2 || len(m.displaced) > 0 {
		return
	}
	if _, eldest := m.claims(m.growing.first().task, now); eldest {
		m.displace(m.growing.last().task)
	}
}

func (m *memory) displace(t *Task) {
	if t.fail(errDisplaced); m.share(t) > 0 {
		m.displaced[t] = true
	}
}

// answersHold returns the memory of the answers that have begun, and whose callers have not paused.
func (m *memory) answersHold(now time.Time) (bytes int) {
	for t := range m.answering {
		if m.paused(t, now, idleTimeout) {
			continue
		}
		if bytes += m.share(t); t.parent != nil {
			bytes += t.parent.held // its connection's
		}
	}
	return bytes
}

// release takes back all that a task holds.
func (m *memory) release(t *Task) {
	m.give(t, t.held)
	delete(m.answering, t)
	delete(m.displaced, t)
	if m.leave(t); len(m.taken)+m.memoryWaiters() == 0 {
		m.likelySize, m.likelyTime = 0, 0
	}
	for key := range t.pins {
		p := m.pins[key]
		if p.users--; p.users == 0 {
			m.free, m.changed = m.free+p.bytes, true
			delete(m.pins, key)
		}
	}
	if t.scratch, t.pins = 0, nil; m.dropped == t {
		m.dropped = nil
	}
}
