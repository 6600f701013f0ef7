package budget

import (
	"cmp"
	"context"
	"slices"
	"time"
)

// A line holds waiters in the order in which they are served. An event looks only at its front, so
// that a long line makes no request dearer. The rest is gone through at each [review].
type line struct{ waiters []*waiter }

// A waiter is a task's wait for the gate, for a core, or for bytes of memory.
type waiter struct {
	task *Task
	line *line
	// size orders waiters: the smaller goes first.
	size  int
	bytes int
	done  chan struct{} // closed when it is granted, or the task has failed
}

func bySize(a, b *waiter) int { return cmp.Or(cmp.Compare(a.size, b.size), byArrival(a.task, b.task)) }

func (l *line) len() int { return len(l.waiters) }

func (l *line) first() *waiter { return l.waiters[0] }

func (l *line) last() *waiter { return l.waiters[l.len()-1] }

// snapshot lets its caller wake waiters as it goes through them.
func (l *line) snapshot() []*waiter { return slices.Clone(l.waiters) }

// serve wakes waiters from the front, until one is not granted.
func (l *line) serve(grant func(*waiter) bool) {
	for l.len() > 0 && grant(l.first()) {
		l.first().wake()
	}
}

// wake takes a waiter out of its line, unless it has left.
func (w *waiter) wake() {
	l := w.line
	if l == nil {
		return
	}
	if l.first() == w {
		l.waiters[0], l.waiters = nil, l.waiters[1:]
	} else {
		i, _ := slices.BinarySearchFunc(l.waiters, w, bySize)
		i += slices.Index(l.waiters[i:], w) // a task may wait twice
		l.waiters = slices.Delete(l.waiters, i, i+1)
	}
	w.line, w.task.waits = nil, slices.DeleteFunc(w.task.waits, func(other *waiter) bool { return other == w })
	close(w.done)
}

// await needs the budget's lock, and lets go of it meanwhile.
func (t *Task) await(l *line, size, bytes int) error {
	if t.err != nil {
		return t.err
	}
	b, began := t.budget, time.Now()
	w := &waiter{task: t, line: l, size: size, bytes: bytes, done: make(chan struct{})}
	i, _ := slices.BinarySearchFunc(l.waiters, w, bySize)
	l.waiters, t.waits, b.queuedAt = slices.Insert(l.waiters, i, w), append(t.waits, w), began
	if b.settle(); w.line == nil {
		return t.err
	}
	b.mu.Unlock()
	select {
	case <-w.done:
		b.mu.Lock()
	case <-t.caller.Done():
		b.mu.Lock()
		t.fail(context.Cause(t.caller))
	}
	t.waited += time.Since(began)
	return t.err
}
