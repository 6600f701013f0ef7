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
	// The pace is the time that recent work took.
	pacedWork int
	pacedTime time.Duration
}

// rank rises by one when a task's work doubles. Within a rank the oldest goes
// first, so that of many equal tasks some finish in time, and not all too late.
func (t *Task) rank() int { return bits.Len(uint(max(t.expected, t.worked) / lightWork)) }

func (t *Task) remaining() int { return max(t.expected-t.worked, 0) }

func byTurn(a, b *Task) int {
	return cmp.Or(cmp.Compare(a.rank(), b.rank()), byArrival(a, b))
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

// outranked reports whether a running task should give way.
func (c *cores) outranked(t *Task) bool {
	return t.rank() > lightRank && (len(c.running) > c.count || len(c.runnable) > 0 && c.runnable[0].task.rank() < t.rank())
}

func (c *cores) settle(now time.Time) {
	slices.SortFunc(c.runnable, func(a, b *waiter) int { return byTurn(a.task, b.task) })
	ahead, rank := 0, -1
	sift(&c.runnable, now, func(w *waiter) bool {
		t := w.task
		if len(c.running) < c.count {
			c.assign(t)
			return true
		}
		// A running task is ahead unless it would give way.
		if t.rank() > rank {
			for other := range c.running {
				if other.rank() > rank && other.rank() <= t.rank() {
					ahead += other.remaining()
				}
			}
			rank = t.rank()
		}
		if ahead > 0 && t.lateAt(now.Add(c.timeFor(ahead/c.count+t.remaining()))) {
			t.fail(ErrBusy)
			return true
		}
		ahead += t.remaining()
		return false
	})
}
