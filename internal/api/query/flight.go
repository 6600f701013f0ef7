package query

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sort"
	"time"

	"github.com/larchain/tracewell/internal/base/budget"
)

// A flight is a call of the backend. It belongs to all who wait for it, and ends when none of them
// is left. It is that call's context, which has the values of its first caller's. The cache's lock guards it.
type flight struct {
	context.Context
	txs int
	// aside marks one that was started for a caller who could not wait for a larger one.
	aside bool
	// closes is its first caller's deadline. Nobody who comes later prolongs it, or a hopeless search could be kept up for ever.
	closes  time.Time
	task    *budget.Task
	waiters []*waiter // by deadline. Thousands may wait for one block
	payer   *waiter
	// progress stays zero if the backend reports none.
	progress Progress

	abandoned chan struct{} // closed once why is set
	why       error
	landed    chan struct{} // closed once block or err is set
	block     *Block
	err       error
}

// A waiter is a call of the cache.
type waiter struct {
	ctx      context.Context // with the task that pins the block
	deadline time.Time
	txs      int
	// task pays for a flight while this waiter is the one that will stay longest.
	task   *budget.Task
	flight *flight
	// rides says that it has boarded its flight after that closed, and so does not keep it going.
	rides bool
	// started is the last flight that it has started.
	started *flight
	// overdue says that it has waited long enough for more than it needs.
	overdue bool
	// displaced says that a flight of its has had to give up its memory. The next waits for a turn before it takes any.
	displaced bool
	// held says how a budget held up a flight that it has waited for in vain.
	held error
}

// err is that of the waiter's context, whose timer may be about to fire.
func (w *waiter) err() error {
	if err := w.ctx.Err(); err != nil || time.Now().Before(w.deadline) {
		return err
	}
	return context.DeadlineExceeded
}

// never stands for no deadline.
var never = time.Unix(1<<40, 0)

// closesKey finds a flight's closes in its context, which has no deadline, since later callers prolong it.
type closesKey struct{}

// Deadline returns when the request that has begun some work gives up, which may be never.
func Deadline(ctx context.Context) time.Time {
	if deadline, ok := ctx.Deadline(); ok {
		return deadline
	} else if closes, ok := ctx.Value(closesKey{}).(time.Time); ok {
		return closes
	}
	return never
}

const softTimeoutShare = 5

// SoftTimeout returns how long a request may wait for what it can do without: a fifth of the time that it has left.
func SoftTimeout(ctx context.Context) time.Duration {
	return time.Until(Deadline(ctx)) / softTimeoutShare
}

func newFlight(w *waiter, txs int) *flight {
	f := &flight{txs: txs, aside: w.overdue, closes: w.deadline, abandoned: make(chan struct{}), landed: make(chan struct{})}
	f.task = w.task.Share(f)
	f.Context = budget.With(context.WithValue(context.WithoutCancel(w.ctx), closesKey{}, f.closes), f.task)
	return f
}

func (f *flight) Done() <-chan struct{} { return f.abandoned }

// Err is that of the last waiter, so a backend can tell a deadline, at which it gives its verdict, from a cancellation.
func (f *flight) Err() error {
	if isClosed(f.abandoned) {
		return f.why
	}
	return nil
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

func (f *flight) abandon(why error) {
	if f.Err() == nil {
		f.why = why
		close(f.abandoned)
	}
}

// open reports whether a caller may wait for the flight. One that has closed is still worth it if the block
// has begun to come: a second would share its line, whereas the next goes on from what it has got.
func (f *flight) open(w *waiter) bool {
	return f.Err() == nil && (w.flight == f || time.Now().Before(f.closes) || f.progress.Of > 0)
}

// board makes w wait for f, which may be nil, and for no other flight.
func (w *waiter) board(f *flight) {
	old := w.flight
	if old == f {
		return
	}
	if w.flight = f; f != nil {
		w.rides = !time.Now().Before(f.closes)
		i := sort.Search(len(f.waiters), func(i int) bool { return f.waiters[i].deadline.After(w.deadline) })
		f.waiters = slices.Insert(f.waiters, i, w)
		f.settle(nil)
	}
	if old != nil {
		i := slices.Index(old.waiters, w)
		old.waiters = slices.Delete(old.waiters, i, i+1)
		old.settle(w.err())
	}
}

// settle hands the flight's task to the waiter that will stay longest, and abandons a flight that nobody wants.
func (f *flight) settle(why error) {
	if n := len(f.waiters); n > 0 && f.payer != f.waiters[n-1] {
		f.payer = f.waiters[n-1]
		f.payer.task.Adopt(f.task)
	}
	if f.Err() != nil {
		return
	}
	for _, w := range slices.Backward(f.waiters) {
		if w.rides {
			continue
		}
		if why = w.err(); why == nil {
			return
		}
	}
	f.abandon(cmp.Or(why, context.Canceled))
}

// late returns the error of a waiter whose context has ended, given the flight's if that has ended too.
func (w *waiter) late(number uint64, verdict error) error {
	switch {
	case errors.Is(w.ctx.Err(), context.Canceled):
		return context.Canceled
	case verdict == nil || errors.Is(verdict, context.Canceled) || errors.Is(verdict, context.DeadlineExceeded) || errors.Is(verdict, budget.ErrEnded):
		verdict = Refuse(Unavailable, "block %d: it did not come in time", number)
	}
	return trueCause(verdict, w.held, w.task.Blame())
}
