package budget

import (
	"slices"
	"time"
)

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
	changed    bool // since the hungry were last gone through
	hungry     []*waiter
	onCaller   map[*Task]bool
	answering  map[*Task]bool
	displaced  map[*Task]bool // until they end
	dropped    *Task          // whose caller was dropped, until it ends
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

// grant gives a task more bytes, if they fit. behind says whether an older task waits for memory.
func (m *memory) grant(t *Task, bytes int, behind func() bool) bool {
	size := t.held + bytes
	if t.held == 0 {
		// A task that has yet to begin leaves room for the ordinary ones that have, so that they can finish.
		size = max(size, heavySize)
	}
	keep := min(headroom*t.weight(size), m.size/4)
	newcomer := m.needsSeat(t, bytes)
	if !newcomer && m.taken[t] == nil {
		if t.weight(size) <= heavySize {
			// In any budget it must need less free room than even the oldest heavy task, or those would get all that is freed.
			keep = min(keep, m.size/12)
		} else if t.parent != nil {
			// The requests that have been let in may have left no more than a quarter for their parts.
			keep = min(keep, m.size/8)
		}
		return m.hand(t, bytes, keep)
	}
	now := time.Now()
	switch claimed, eldest := m.claims(t, now); {
	case newcomer && behind():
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

// offer is grant for a task that has not queued.
func (m *memory) offer(t *Task, bytes int) bool {
	return m.grant(t, bytes, func() bool {
		return slices.ContainsFunc(m.hungry, func(w *waiter) bool { return byArrival(w.task, t) < 0 })
	})
}

// give takes bytes back from a task.
func (m *memory) give(t *Task, bytes int) {
	m.free, t.held, m.changed = m.free+bytes, t.held-bytes, m.changed || bytes > 0
}

func (m *memory) settle(now time.Time) {
	if m.changed {
		m.changed = false
		m.serve(now)
	}
	if len(m.hungry) > 0 && m.dropped == nil {
		m.dropPaused(now)
	}
}

func (m *memory) serve(now time.Time) {
	slices.SortStableFunc(m.hungry, func(a, b *waiter) int { return byArrival(a.task, b.task) })
	ordinary, heavy := m.allowances()
	oldest, behind := true, false
	sift(&m.hungry, now, func(w *waiter) bool {
		if m.needsSeat(w.task, w.bytes) && m.tooLate(w.task, now) {
			w.task.fail(ErrBusy)
			return true
		}
		if m.grant(w.task, w.bytes, func() bool { return behind }) {
			return true
		}
		held, allowed := m.share(w.task), &heavy
		if w.task.weight(held+w.bytes) <= ordinarySize {
			allowed = &ordinary
		}
		// The youngest give up what they hold, so that the oldest can finish.
		switch {
		case oldest:
			oldest = held == 0
		case m.taken[w.task] != nil:
		case held > *allowed:
			m.displace(w.task)
			return true
		default:
			*allowed -= held
		}
		behind = true
		return false
	})
	m.unblock(now)
}

// allowances returns what waiters with no seat may hold. Ordinary ones have a part of their own, or heavy ones would get them refused.
// Heavy ones get no more than stays free: they may have arrived as small ones, in the room that is kept for those.
func (m *memory) allowances() (ordinary, heavy int) {
	spare := m.free - m.size/16
	for _, w := range m.hungry {
		if m.taken[w.task] == nil {
			spare += m.share(w.task)
		}
	}
	for t := range m.displaced {
		spare += m.share(t)
	}
	return m.size / 16, max(min(spare/2, m.size/4-m.size/16), 0)
}

// unblock displaces the youngest waiter that has a seat, if the oldest waiter has no older task to wait for, and no memory is on its way back.
func (m *memory) unblock(now time.Time) {
	if len(m.hungry) == 0 || len(m.displaced) > 0 {
		return
	}
	if _, eldest := m.claims(m.hungry[0].task, now); !eldest {
		return
	}
	for _, w := range slices.Backward(m.hungry[1:]) {
		if m.taken[w.task] != nil {
			m.displace(w.task)
			sift(&m.hungry, now, func(*waiter) bool { return false })
			return
		}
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
		if m.paused(t, now, patience) {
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
	if m.leave(t); len(m.taken)+len(m.hungry) == 0 {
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
