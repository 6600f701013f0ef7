package budget

import (
	"slices"
	"time"
)

const (
	// headroom is how many times a task's size must stay free when it grows, up to a quarter of the budget.
	headroom = 8
	// patience is how long a caller may send or read nothing while others wait
	// for memory. It is half of the second in which a light request is to be answered.
	patience = 500 * time.Millisecond
)

// memory is the part of a budget that decides who may hold bytes.
//
// A quarter at most is kept free for smaller tasks, and a quarter at most is held
// by tasks that wait for more. So the oldest of those can always grow to a half.
type memory struct {
	size, free int
	pins       map[any]*pin
	hungry     []*waiter
	onCaller   map[*Task]bool
	dropped    *Task // whose caller was dropped, until it ends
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

// grant gives a task more bytes, if they fit.
func (m *memory) grant(t *Task, bytes int) bool {
	if m.free-bytes < min(headroom*(t.held+bytes), m.size/4) {
		return false
	}
	m.free, t.held = m.free-bytes, t.held+bytes
	return true
}

func (m *memory) settle(now time.Time) {
	slices.SortStableFunc(m.hungry, func(a, b *waiter) int { return byArrival(a.task, b.task) })
	idle, oldest := 0, true
	sift(&m.hungry, now, func(w *waiter) bool {
		if m.grant(w.task, w.bytes) {
			return true
		}
		// The youngest give up what they hold, so that the oldest can finish.
		switch held := m.share(w.task); {
		case oldest:
			oldest = held == 0
		case idle+held > m.size/4:
			w.task.fail(ErrBusy)
			return true
		default:
			idle += held
		}
		return false
	})
	if len(m.hungry) > 0 && m.dropped == nil {
		m.dropPaused(now)
	}
}

// dropPaused hangs up on the paused caller whose task holds the most.
func (m *memory) dropPaused(now time.Time) {
	for t := range m.onCaller {
		if now.Sub(t.pausedAt) >= patience && (m.dropped == nil || m.share(t) > m.share(m.dropped)) {
			m.dropped = t
		}
	}
	if m.dropped != nil {
		m.dropped.fail(ErrBusy)
		m.dropped.hangUp()
	}
}

// release takes back all that a task holds.
func (m *memory) release(t *Task) {
	m.free += t.held
	for key := range t.pins {
		p := m.pins[key]
		if p.users--; p.users == 0 {
			m.free += p.bytes
			delete(m.pins, key)
		}
	}
	if t.held, t.scratch, t.pins = 0, 0, nil; m.dropped == t {
		m.dropped = nil
	}
}
