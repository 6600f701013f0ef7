package jsonrpc

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/base/panics"
)

// maxKept is the memory that a result may hold while it waits for its turn. A window of such leaves room for the largest request.
const maxKept = 4 << 20

// A batch runs entries side by side, and answers them in order. No entry fails for another's sake: one that is
// ready before its turn gives up its place in the window, or else its memory, and one that lacked memory runs again alone.
type batch struct {
	*runner
	// window has a token for each entry that runs, or that waits with its result.
	window chan struct{}
	// running is held in part by each entry that runs, and in whole by one that runs alone.
	running *semaphore.Weighted
	turn    atomic.Int64 // the entry that is to be answered next
	encoded atomic.Int64 // bytes that have been encoded before their turn, or that long results hold until theirs
}

// An entry is an outcome that waits for its turn.
type entry struct {
	outcome
	// held is what a long result that waits outside the window adds to the batch's encoded bytes.
	held int64
	// dropped says that its result was too large to keep.
	dropped bool
	// long says that it would have begun to be sent in time, had it been its turn.
	long bool
}

func (r *runner) runBatch(ctx context.Context, calls []call, out *response) {
	b := &batch{runner: r, window: make(chan struct{}, r.Window), running: semaphore.NewWeighted(int64(r.Window))}
	entries, places := make([]chan entry, len(calls)), make([]*place, len(calls))
	for i := range entries {
		entries[i], places[i] = make(chan entry, 1), &place{batch: b, due: make(chan struct{})}
	}
	var workers panics.Group
	defer workers.Wait()
	// Every entry gets an outcome, even past the deadline, for as long as the response is being written.
	writing, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	encoding, endEncoding := context.WithCancel(out.ctx)
	defer endEncoding()

	workers.Go(func() {
		for i, c := range calls {
			select {
			case b.window <- struct{}{}:
			case <-writing.Done():
				return
			}
			if b.running.Acquire(writing, 1) != nil {
				return
			}
			workers.Go(func() {
				defer places[i].stop()
				defer close(entries[i])
				entries[i] <- b.park(encoding, i, places[i], places[i].call(ctx, c))
			})
		}
	})
	crowded := false       // by other requests
	var vain time.Duration // of second timeouts
	for i, c := range calls {
		b.turn.Store(int64(i))
		close(places[i].due)
		e, ok := <-entries[i]
		if !ok {
			return // Wait has the panic
		}
		held := e.held // so that e does not keep a result that has given up its memory
		if !out.full() && (e.dropped || errors.Is(e.err, budget.ErrBusy) && len(calls) > 1 && !crowded && ctx.Err() == nil) {
			_ = b.running.Acquire(writing, int64(r.Window)) // writing ends only after this loop
			if began := time.Now(); e.long && vain < r.Timeout/2 {
				if e.outcome = r.callAgain(out.ctx, c); e.err != nil && !isAnswer(e.err) {
					vain += time.Since(began)
				}
			} else {
				e.outcome = r.call(ctx, c, nil)
			}
			crowded = errors.Is(e.err, budget.ErrBusy)
			out.add(e.outcome)
			b.running.Release(int64(r.Window))
		} else {
			out.add(e.outcome)
		}
		b.encoded.Add(-held)
		places[i].leaveWindow()
		if out.full() {
			cancel()
			endEncoding()
		}
	}
}

// isAnswer reports whether a method's error has data, which can be as long as any result.
func isAnswer(err error) bool {
	failure, ok := errors.AsType[*Error](err)
	return ok && failure.Data != nil
}

// park makes an outcome as small as it can be until its turn.
func (b *batch) park(ctx context.Context, index int, p *place, o outcome) entry {
	body, weighs := o.result, o.err == nil
	if failure, ok := errors.AsType[*Error](o.err); ok && isAnswer(failure) {
		body, weighs = failure, true
	}
	if weighs = weighs && o.id != nil; weighs && b.turn.Load() == int64(index) {
		return entry{outcome: o}
	}
	_, keeper := budget.Fork(ctx)
	text := &earlyText{batch: b, task: keeper}
	if weighs {
		if err := panics.Catch(func() error { return Encode(budget.With(ctx, o.task), text, body) }); err != nil && !text.overflowed {
			o.err = err
		}
	}
	if text.overflowed {
		keeper.End()
		b.encoded.Add(-int64(len(text.bytes)))
		if text.long {
			o.task.Exempt()
		}
		if o.task.Size() <= maxKept || b.turn.Load() == int64(index) {
			return b.keep(p, o)
		}
		text, o.err = &earlyText{overflowed: true, long: text.long}, nil
	}
	o.task.End()
	p.leaveWindow()
	return entry{outcome: outcome{o.id, keeper, Stream(text.writeTo), o.err, o.again, o.attempt}, dropped: text.overflowed, long: text.long}
}

// keep lets a result wait as it is. It leaves the window, unless the batch holds a whole response already.
func (b *batch) keep(p *place, o outcome) entry {
	e := entry{outcome: o, held: int64(max(o.task.Size(), holdBack))}
	if b.encoded.Add(e.held) <= maxBatchResponse {
		p.leaveWindow()
	}
	return e
}

// An earlyText is a result's JSON, if that is short and there is the memory.
type earlyText struct {
	batch      *batch
	task       *budget.Task
	bytes      []byte
	paid       int
	overflowed bool
	long       bool // enough that it would have begun to be sent
}

var errNotKept = errors.New("the answer has to wait for its turn")

func (t *earlyText) Write(p []byte) (int, error) {
	size := len(t.bytes) + len(p)
	t.long = t.long || size > holdBack
	t.overflowed = t.overflowed || t.long || t.batch.encoded.Load() > maxBatchResponse
	if !t.overflowed && size > t.paid {
		more := max(size, min(2*t.paid, holdBack)) - t.paid
		if t.overflowed = !t.task.TryTake(more); !t.overflowed {
			t.paid += more
			t.bytes = slices.Grow(t.bytes, t.paid-len(t.bytes))
		}
	}
	if t.overflowed {
		return 0, errNotKept
	}
	t.batch.encoded.Add(int64(len(p)))
	t.bytes = append(t.bytes, p...)
	return len(p), nil
}

func (t *earlyText) writeTo(_ context.Context, w io.Writer) error {
	_, err := w.Write(t.bytes)
	return err
}
