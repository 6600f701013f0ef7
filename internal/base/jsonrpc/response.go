package jsonrpc

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/base/panics"
)

// holdBack is how much of one answer waits in memory. Until it is passed, a
// failure can still take the answer's place.
const holdBack = 1 << 20

var errFull = Errorf(CodeResponseTooLarge, "response too large")

// A response writes the answers to one HTTP request.
type response struct {
	ctx      context.Context // without the deadline
	out      *sender
	describe func(error) *Error
	batch    bool
	effects  bool // calls may have some
	answers  int
	held     []byte // written but not sent
	sent     int

	// task pays for the answer in progress, and has paid for so much of held.
	task      *budget.Task
	paid      int
	committed bool // the budget can no longer refuse that answer
	// earlier bytes of held are of the answers before it.
	earlier int
	// resumable says that it may be made again, and resumption is set once such an answer has begun to be sent.
	resumable  bool
	resumption *resumption
}

func (r *response) size() int { return r.sent + len(r.held) }

// full reports whether a batch gets no more results.
func (r *response) full() bool { return r.size() > maxBatchResponse }

// Write holds p back, until the answer has passed holdBack.
func (r *response) Write(p []byte) (int, error) {
	if size := len(r.held) + len(p); size > holdBack || r.committed && size > sendSize {
		if !r.committed {
			if err := r.task.Commit(); err != nil {
				return 0, err
			}
			r.committed = true
		}
		if err := r.send(p); err != nil {
			return 0, err
		}
		return len(p), nil
	} else if size > r.paid {
		more := min(2*size, holdBack) - r.paid
		if err := r.task.Take(more); err != nil {
			return 0, err
		}
		r.paid += more
		r.held = slices.Grow(r.held, r.paid-len(r.held))
	}
	r.held = append(r.held, p...)
	return len(p), nil
}

// send sends what is held, and then more.
func (r *response) send(more []byte) error {
	err := r.pass(more)
	r.sent, r.held, r.earlier = r.size()+len(more), r.held[:0], 0
	if r.paid > sendSize {
		r.task.Give(r.paid - sendSize)
		r.held, r.paid = nil, sendSize
	}
	return err
}

func (r *response) pass(more []byte) error {
	if !r.resumable {
		return r.out.send(r.task, r.held, more)
	}
	if r.resumption == nil {
		if r.resumable = r.task.Size() >= holdBack; !r.resumable { // little would be freed
			return r.pass(more)
		}
		r.resumption = newResumption(r.out, r.held[:r.earlier])
	}
	if err := r.resumption.send(r.task, r.held[r.earlier:]); err != nil {
		return err
	}
	return r.resumption.send(r.task, more)
}

// add writes an answer. One that has given up its memory has writeTimeout in which to get it back.
func (r *response) add(o outcome) {
	if o.id == nil {
		o.task.End()
		return
	}
	if r.full() {
		o.err = errFull
	}
	before := r.size()
	r.earlier, r.resumable, r.resumption = len(r.held), o.again != nil, nil
	again := o.again
	err := r.write(o) // after which nothing keeps its result
	// An answer that grows as it is sent, as a block's trace does, can also lose its memory to an older one.
	for displaced := errors.Is(err, budget.ErrBusy); r.resumption != nil && (r.resumption.paused || displaced); displaced = false {
		r.held = nil
		if err = r.resumption.await(); err != nil {
			break
		}
		for since := time.Now(); ; time.Sleep(remakeEvery) {
			r.resumption.rewind()
			r.sent, r.held = before, nil
			if err = r.write(again(r.ctx)); !errors.Is(err, budget.ErrBusy) || time.Since(since) > writeTimeout {
				break
			}
		}
	}
	if r.answers++; err != nil {
		r.resumption.close()
		panic(http.ErrAbortHandler)
	}
}

// write fails if part of the answer has been sent, and the rest has not.
func (r *response) write(o outcome) error {
	defer o.task.End()
	if r.batch {
		r.held = append(r.held, "[,"[min(r.answers, 1)])
	}
	r.held = append(append(r.held, `{"jsonrpc":"2.0","id":`...), o.id...)
	r.task, r.paid, r.committed = o.task, sendSize, false
	mark, sent := len(r.held), r.sent
	if o.err == nil {
		r.held = append(r.held, `,"result":`...)
		// A caller who is refused will ask again. A result that is no stream is in memory already.
		_, streams := o.result.(Stream)
		r.committed = r.effects && !streams
		o.err = panics.Catch(func() error { return Encode(budget.With(r.ctx, o.task), r, o.result) })
	}
	if o.err != nil {
		text, err := json.Marshal(r.describe(o.err))
		if r.sent > sent || r.resumption != nil && !isAnswer(o.err) || err != nil {
			return o.err
		}
		r.held = append(append(r.held[:mark], `,"error":`...), text...)
	}
	r.held, o.attempt.written = append(r.held, '}'), o.err == nil
	if !r.batch {
		r.held = append(r.held, '\n')
	}
	// What outlives the answer's task is no more than the request's has paid for.
	if len(r.held) <= sendSize && r.paid <= sendSize && r.resumption == nil {
		return nil
	}
	err := r.send(nil)
	if err == nil && r.resumption != nil && r.resumption.behind() {
		return errChanged
	}
	return err
}

// close ends the response.
func (r *response) close() {
	if r.batch && r.answers > 0 {
		r.held = append(r.held, "]\n"...)
	}
	if r.out.close(budget.From(r.ctx), r.held) != nil {
		panic(http.ErrAbortHandler)
	}
}

// Encode writes a result: a [Stream], or anything that [json.Marshal] takes.
func Encode(ctx context.Context, w io.Writer, result any) error {
	if stream, ok := result.(Stream); ok {
		return stream(ctx, w)
	}
	text, err := json.Marshal(result)
	if err == nil {
		_, err = w.Write(text)
	}
	return err
}
