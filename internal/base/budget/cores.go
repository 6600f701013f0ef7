package budget

import (
	"cmp"
	"math/bits"
	"slices"
	"time"
)

// Work is counted in units of about the time that one gas of hashing takes.
const (
	// lightWork is about a millisecond. Tasks with less all have the first rank.
	lightWork = 1 << 17
	// lightRank covers the replay of an ordinary block. Such a task never queues: a hand-over
	// for each transaction would cost more than it could gain, and heavier tasks make room at once.
	lightRank = 2
	// briefRank is about 50 ms. Tasks with less work go ahead of the elder if there is no other core for them.
	briefRank = 6
	// paceWork is how much work the pace is measured over: enough that one
	// pause of the process does not make every waiting task look hopeless.
	paceWork = 64 * lightWork
)

// cores is the part of a budget that decides who runs.
type cores struct {
	count    int
	running  map[*Task]bool
	runnable []*waiter
	round    uint64 // the latest in which a heavy task has had a core
	// elder is the one heavy task whose rank does not go on rising. Tasks whose work is
	// not known would otherwise share the cores evenly, and with enough of them none would finish.
	elder *Task
	// The pace is the time that recent work took.
	pacedWork int
	pacedTime time.Duration
}

// rank rises by one when a task's work doubles. Within a rank the oldest goes
// first, so that of many equal tasks some finish in time, and not all too late.
func (t *Task) rank() int { return bits.Len(uint(max(t.expected, t.worked) / lightWork)) }

func (t *Task) remaining() int { return max(t.expected-t.worked, 0) }

// place is the rank by which a task gets a core.
func (c *cores) place(t *Task) int {
	switch {
	case t != c.elder:
		return t.rank()
	case c.count == 1:
		return min(t.rank(), briefRank)
	}
	return min(t.rank(), lightRank+1)
}

// elect makes the oldest heavy task the elder, if there is none. It passes over those that have
// begun their answers, and those that have used half of their time with nothing to say that the rest will do.
func (c *cores) elect(now time.Time) {
	if c.elder != nil {
		return
	}
	consider := func(t *Task) {
		hopeful := t.remaining() > 0 || t.budget.taken[t] != nil || !t.lateAt(now.Add(now.Sub(t.started)))
		if t.rank() > lightRank && t.err == nil && !t.deadline.IsZero() && hopeful && (c.elder == nil || byArrival(t, c.elder) < 0) {
			c.elder = t
		}
	}
	for t := range c.running {
		consider(t)
	}
	for _, w := range c.runnable {
		consider(w.task)
	}
}

// retire notes that a task has ended, has begun its answer, or waits for memory.
func (c *cores) retire(t *Task) {
	if c.elder == t {
		c.elder = nil
	}
}

func (c *cores) assign(t *Task) {
	if c.running[t] = true; t.rank() > lightRank {
		c.round = max(c.round, t.round)
	}
}

// record counts the work that a running task has done since its last tick.
func (c *cores) record(t *Task, work int, now time.Time) {
	took := now.Sub(t.ticked)
	t.worked, t.ran, t.ticked = t.worked+work, t.ran+took, now
	if c.pacedWork, c.pacedTime = c.pacedWork+work, c.pacedTime+took; c.pacedWork > 4*paceWork {
		c.pacedWork, c.pacedTime = c.pacedWork/2, c.pacedTime/2
	}
}

// timeFor returns how long some work takes on one core, or zero if that is not known yet.
func (c *cores) timeFor(work int) time.Duration {
	if c.pacedWork < paceWork {
		return 0
	}
	return time.Duration(float64(c.pacedTime) * float64(work) / float64(c.pacedWork))
}

// hasCoreFor reports whether a heavy task may run. A flood of light ones does not keep the elder from one core of several.
func (c *cores) hasCoreFor(t *Task) bool {
	if t != c.elder || c.count == 1 {
		return len(c.running) < c.count
	}
	heavy := 0
	for other := range c.running {
		if other.rank() > lightRank {
			heavy++
		}
	}
	return heavy < c.count
}

// outranked reports whether a running task should give way.
func (c *cores) outranked(t *Task) bool {
	crowded := len(c.running) > c.count && (t != c.elder || c.count == 1)
	return t.rank() > lightRank && (crowded || len(c.runnable) > 0 && c.place(c.runnable[0].task) < c.place(t))
}

func (c *cores) settle(now time.Time) {
	c.elect(now)
	slices.SortFunc(c.runnable, func(a, b *waiter) int {
		return cmp.Or(cmp.Compare(c.place(a.task), c.place(b.task)), byArrival(a.task, b.task))
	})
	ahead, rank := 0, -1
	sift(&c.runnable, now, func(w *waiter) bool {
		t := w.task
		if c.hasCoreFor(t) {
			c.assign(t)
			return true
		}
		// A running task is ahead unless it would give way.
		if place := c.place(t); place > rank {
			for other := range c.running {
				if c.place(other) > rank && c.place(other) <= place {
					ahead += other.remaining()
				}
			}
			rank = place
		}
		if ahead > 0 && t.lateAt(now.Add(c.timeFor(ahead/c.count+t.remaining()))) {
			t.fail(ErrBusy)
			return true
		}
		ahead += t.remaining()
		return false
	})
}
