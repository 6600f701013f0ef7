package fetch

import (
	"context"
	"errors"
	"time"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
)

var errOffered = errors.New("the peer has sent an offer in place of the parts")

// From reads from one peer alone. Its error is ErrNotFound, item.ErrInvalid,
// history.ErrBehind, ErrBanned, one of the transport's, or that of ctx.
func (f *Fetcher) From(ctx context.Context, holder transport.Contact, want Want) (Result, error) {
	a, start := f.newAssembly(want), time.Now()
	eager := want.Disguised
	err := a.readFrom(ctx, holder, eager)
	for errors.Is(err, errOffered) || errors.Is(err, history.ErrBehind) && a.fallBack(holder.Addr, a.known(holder.Addr)) {
		eager = eager && !errors.Is(err, errOffered)
		err = a.readFrom(ctx, holder, eager)
	}
	f.cfg.Observer.Fetched(ctx, want.Key, Timing{Done: time.Since(start), Asked: 1}, err)
	if err != nil {
		return Result{}, err
	}
	return a.result, nil
}

func (a *assembly) readFrom(ctx context.Context, holder transport.Contact, eager bool) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	r := &reply{q: a.request(0, a.end, nil), room: a.want.Room}
	if r.q.Known = a.known(holder.Addr); eager {
		r.q.Describe = a.end
	}
	turn, unpacked := Turn{Of: a.f.cfg.Large, Yield: cancel}, 0
	defer turn.End()
	r.unpacked = func(bytes int) error {
		if unpacked += bytes; r.consumed+unpacked > usualBlobs && !turn.Try() {
			return ErrNoTurn
		}
		return nil
	}
	if r.room == nil {
		r.room = func(int) error { return r.unpacked(0) }
	}
	var err error
	if r.stream, err = a.f.open(ctx, holder, transport.Ask{Body: r.q.Encode(), Class: a.want.class(), Disguised: a.want.Disguised, Expect: expectLocator}); err != nil {
		return err
	}
	defer r.stream.Close()
	var checked int64
	advance := a.advance
	if allowance, start := a.want.Allowance, time.Now(); allowance != nil {
		limit := time.AfterFunc(allowance(0, 0), func() { cancel(context.DeadlineExceeded) })
		defer limit.Stop()
		r.waiting = func() { limit.Reset(allowance(int64(r.consumed), checked) - time.Since(start)) }
		advance = func(ctx context.Context) (delivery, error) { // the time of this node's checks is not the peer's
			limit.Stop()
			defer func(began time.Time) {
				start = start.Add(time.Since(began))
				r.waiting()
			}(time.Now())
			return a.advance(ctx)
		}
	}
	answer, err := r.answer(a.f)
	switch {
	case errors.Is(err, codec.ErrMalformed):
		return a.blameAnswer(ctx, r.from, err)
	case err != nil:
	case answer.Status == wire.StatusNotHere:
		return ErrNotFound
	case answer.Status == wire.StatusBehind:
		return history.ErrBehind
	case answer.Status == wire.StatusOffer && eager:
		return errOffered
	case answer.Status != wire.StatusParts:
		return transport.ErrBusy
	default:
		err = r.parts(func(d delivery) {
			if ctx.Err() != nil {
				return
			}
			a.add(d)
			switch bad, err := advance(ctx); {
			case IsLie(err):
				cancel(a.blame(ctx, bad.from, err))
			case err != nil:
				cancel(err)
			default:
				checked = int64(r.consumed - r.in.Buffered())
			}
		})
	}
	if a.complete() {
		return nil
	} else if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}
