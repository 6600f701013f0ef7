package remote

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/base/panics"
	"github.com/larchain/tracewell/internal/proof/history"
)

// dropTime is how long a liar is not asked. It ends, since a gateway's operator may mend it while a wallet runs.
const dropTime = time.Hour

// A Gateway is a way to call one.
type Gateway interface {
	// Call makes a JSON-RPC call whose result is in base64, and returns its bytes. It returns when ctx ends.
	// The gateway's own error is a [*Refused], a result that is not base64 is [item.ErrInvalid], and any other failure is [NoReply].
	Call(ctx context.Context, method string, params ...string) ([]byte, error)
	// String names the gateway in refusals.
	String() string
}

// A roster keeps the order in which gateways are asked, and which have lied.
type roster struct {
	dropped func(index int, lie error)

	mu      sync.Mutex
	members []*member
}

type member struct {
	Gateway
	index int
	// lie is why it is not asked before until. The roster's lock guards both.
	lie   error
	until time.Time
	// silent says that a poll has given up on it, and it has answered none since.
	silent atomic.Bool
	// lasting says that it has a call for a checkpoint open that may outlast its poll.
	lasting atomic.Bool
	// shown is the last sound checkpoint that it has given any poll, or nil.
	shown atomic.Pointer[[]byte]
}

func newRoster(gateways []Gateway, dropped func(int, error)) *roster {
	r := &roster{dropped: dropped}
	for i, g := range gateways {
		r.members = append(r.members, &member{Gateway: g, index: i})
	}
	return r
}

func (r *roster) inOrder() []*member {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.members)
}

func (r *roster) promote(m *member) {
	r.mu.Lock()
	defer r.mu.Unlock()
	i := slices.Index(r.members, m)
	copy(r.members[1:], r.members[:i])
	r.members[0] = m
}

// ask runs f for a member that is not dropped, and drops the member if it lies.
func (r *roster) ask(ctx context.Context, m *member, f func(context.Context, Gateway) error) error {
	r.mu.Lock()
	lie, dropped := m.lie, time.Now().Before(m.until)
	r.mu.Unlock()
	if dropped {
		return failure{m.Gateway, lie}
	}
	if ctx.Err() != nil {
		return failure{m.Gateway, ctx.Err()}
	}
	err := f(ctx, m.Gateway)
	if err == nil {
		return nil
	}
	if isLie(err) {
		r.mu.Lock()
		dropped = time.Now().Before(m.until)
		m.lie, m.until = err, time.Now().Add(dropTime)
		r.mu.Unlock()
		if !dropped && r.dropped != nil {
			r.dropped(m.index, err)
		}
	}
	return failure{m.Gateway, err}
}

// first returns the first thing that a gateway proves. The next one is asked when one fails, or
// after a [query.SoftTimeout], since silence cannot be told from a slow line. The error is [failures].
func first[T any](ctx context.Context, r *roster, prove func(context.Context, Gateway) (T, error)) (proved T, _ error) {
	var calls panics.Group
	defer calls.Wait()
	asking, cancel := context.WithCancel(ctx)
	defer cancel()

	type answer struct {
		from   *member
		proved T
		err    error
	}
	members := r.inOrder()
	answers := make(chan answer, len(members))
	var failed failures
	for asked := 0; len(failed) < len(members); {
		var overdue <-chan time.Time
		if asked < len(members) {
			a := answer{from: members[asked], err: errors.ErrUnsupported} // the error stands if prove panics
			calls.Go(func() {
				defer func() { answers <- a }()
				a.err = r.ask(asking, a.from, func(ctx context.Context, g Gateway) (err error) {
					a.proved, err = prove(ctx, g)
					return err
				})
			})
			asked, overdue = asked+1, time.After(query.SoftTimeout(ctx))
		}
		select {
		case <-overdue:
		case a := <-answers:
			if a.err == nil {
				r.promote(a.from)
				return a.proved, nil
			}
			if failed = append(failed, a.err); errors.Is(a.err, history.ErrConflict) {
				return proved, failed
			}
		}
	}
	return proved, failed
}

// checkpoint calls a member for its newest one. The call runs on until ctx's deadline, however ctx ends, unless another already does.
func (m *member) checkpoint(ctx context.Context) ([]byte, error) {
	if m.lasting.CompareAndSwap(false, true) {
		defer m.lasting.Store(false)
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(context.WithoutCancel(ctx), query.Deadline(ctx))
		defer cancel()
	}
	return m.Call(ctx, "tracewell_getCheckpoint")
}

// poll gives f the checkpoints of all gateways at once. It fails with [failures] if it works for none, or if checkpoints conflict.
// Once it has worked for one, the others have all but a tenth of the time, however fast that one was, or half if
// they have been silent since the last poll. One that is late counts with what it has shown other polls, and its checkpoint may still count for the next.
// While they are awaited, from half of a [query.SoftTimeout] on, it calls meanwhile, and again after each answer.
func (r *roster) poll(ctx context.Context, meanwhile func(), f func(checkpoint []byte) error) error {
	type answer struct {
		from *member
		err  error
	}
	asking, cancel := context.WithCancel(ctx)
	defer cancel()
	members, deadline := r.inOrder(), query.Deadline(ctx)
	span, overdue := time.Until(deadline), time.Now().Add(query.SoftTimeout(ctx)/2)
	answers, awaited := make(chan answer, len(members)), map[*member]time.Time{}
	for _, m := range members {
		if awaited[m] = deadline.Add(-span / 10); m.silent.Load() {
			awaited[m] = deadline.Add(-span / 2)
		}
		go func() {
			err := panics.Catch(func() error {
				return r.ask(asking, m, func(ctx context.Context, _ Gateway) error {
					checkpoint, err := m.checkpoint(ctx)
					if !errors.Is(err, context.Canceled) {
						m.silent.Store(errors.Is(err, context.DeadlineExceeded))
					}
					if err != nil {
						return err
					}
					if err = f(checkpoint); err == nil {
						m.shown.Store(&checkpoint)
					}
					return err
				})
			})
			answers <- answer{m, err}
		}()
	}
	errs, worked, ended := make([]error, len(members)), false, ctx.Done()
	for len(awaited) > 0 {
		var due <-chan time.Time
		if worked {
			until := slices.MaxFunc(slices.Collect(maps.Values(awaited)), time.Time.Compare)
			if !time.Now().Before(until) {
				break
			}
			if time.Now().Before(overdue) {
				until = overdue
			} else {
				meanwhile()
			}
			due = time.After(time.Until(until))
		}
		select {
		case <-due:
		case <-ended:
			if ended = nil; errors.Is(ctx.Err(), context.Canceled) {
				return ctx.Err()
			}
		case a := <-answers:
			delete(awaited, a.from)
			errs[slices.Index(members, a.from)], worked = a.err, worked || a.err == nil
		}
	}
	for m := range awaited {
		m.silent.Store(true)
		if shown := m.shown.Load(); shown != nil {
			_ = f(*shown) // it has passed before
		}
	}
	failed := failures(slices.DeleteFunc(errs, func(err error) bool { return err == nil }))
	if !worked || errors.Is(failed, history.ErrConflict) {
		return failed
	}
	return nil
}
