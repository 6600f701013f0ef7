package jsonrpc

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"slices"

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
	err := r.out.send(r.task, r.held, more)
	r.sent, r.held = r.size()+len(more), r.held[:0]
	if r.paid > sendSize {
		r.task.Give(r.paid - sendSize)
		r.held, r.paid = nil, sendSize
	}
	return err
}

func (r *response) add(o outcome) {
	defer o.task.End()
	if o.id == nil {
		return
	}
	if r.full() {
		o.err = errFull
	}
	if r.batch {
		r.held = append(r.held, "[,"[min(r.answers, 1)])
	}
	r.answers++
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
		if r.sent > sent || err != nil {
			panic(http.ErrAbortHandler)
		}
		r.held = append(append(r.held[:mark], `,"error":`...), text...)
	}
	r.held = append(r.held, '}')
	if !r.batch {
		r.held = append(r.held, '\n')
	}
	// What outlives the answer's task is no more than the request's has paid for.
	if (len(r.held) > sendSize || r.paid > sendSize) && r.send(nil) != nil {
		panic(http.ErrAbortHandler)
	}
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
