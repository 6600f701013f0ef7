package jsonrpc

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/base/panics"
)

// lastWord is how long a method has after its deadline, to say why it has no answer.
const lastWord = 150 * time.Millisecond

// A runner makes the calls of one HTTP request.
type runner struct {
	*Server
	attempts *attempts
	// stuck says that a method has let its last word pass. No other is then begun, since it would be later still.
	stuck atomic.Bool
	// renewed, unless it is zero, takes the place of the request's deadline.
	renewed time.Time
}

// call runs a method. Aside, which may be nil, is what [budget.Task.StepAside] does for it.
func (r *runner) call(ctx context.Context, c call, aside func() (back func())) outcome {
	ctx, task := budget.Fork(ctx)
	if task.OnAside(aside); !r.renewed.IsZero() {
		task.Renew(r.renewed)
	}
	ctx, attempt := r.attempts.begin(ctx, c)
	o := outcome{id: c.ID, task: task, err: c.err, attempt: attempt}
	switch method := r.Methods[c.Method]; {
	case o.err != nil:
		return o
	case method == nil:
		o.err = Errorf(CodeMethodNotFound, "the method %.100s does not exist/is not available", c.Method)
		return o
	case r.Window > 1:
		o.again = func(ctx context.Context) outcome { return r.callAgain(ctx, c) }
		return r.inTime(ctx, o, method, c.arguments)
	default:
		return o.of(ctx, method, c.arguments)
	}
}

func (r *runner) callAgain(ctx context.Context, c call) outcome {
	r = &runner{Server: r.Server, attempts: r.attempts, renewed: time.Now().Add(r.Timeout)}
	ctx, cancel := context.WithDeadline(ctx, r.renewed)
	defer cancel()
	return r.call(ctx, c, nil)
}

func (o outcome) of(ctx context.Context, method Method, p Params) outcome {
	o.err = panics.Catch(func() (err error) {
		o.result, err = method(ctx, p)
		return err
	})
	return o
}

// inTime is [outcome.of], but does not wait long for a method whose context has ended. On a busy processor
// each goroutine that has to end adds its wait. The method then ends by itself, since its task has.
func (r *runner) inTime(ctx context.Context, o outcome, method Method, p Params) outcome {
	if !r.stuck.Load() {
		ended := make(chan outcome, 1)
		go func(o outcome) { ended <- o.of(ctx, method, p) }(o)
		select {
		case o = <-ended:
			return o
		case <-ctx.Done():
		}
		select {
		case o = <-ended:
			return o
		case <-time.After(lastWord):
			r.stuck.Store(true)
		}
	}
	o.err = cmp.Or(o.task.Blame(), budget.ErrBusy)
	return o
}
