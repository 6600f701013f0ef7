package fetch

import (
	"errors"
	"time"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/overlay/fetch/plan"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

// news is what one call has brought since the loop last heard of it.
type news struct {
	answer *wire.Answer
	at     time.Time // when that came
	parts  []delivery
	ended  bool
	err    error
}

// receive reads a reply, and tells the loop of it whenever it would have to wait for more.
func (r *run) receive(id plan.CallID, in *reply) {
	var n news
	in.waiting = func() {
		if n.answer != nil || n.parts != nil || n.ended {
			told, from := n, in.from
			r.post(func() error { return r.take(id, from, told) })
			n = news{}
		}
	}
	answer, err := in.answer(r.f)
	if err == nil {
		if n.answer, n.at = &answer, time.Now(); answer.Status == wire.StatusParts {
			err = in.parts(func(d delivery) { n.parts = append(n.parts, d) })
		}
	}
	n.ended, n.err = true, err
	in.waiting()
}

// take handles the news of a call. Its error ends the fetch.
func (r *run) take(id plan.CallID, from sender, n news) error {
	if r.calls[id] == nil {
		return nil
	}
	if n = r.want.question.sift(from, n); n.answer != nil {
		r.noteTimes(*n.answer, n.at)
		if r.want.question != nil && n.answer.Status == wire.StatusParts {
			rtt, _ := r.f.cfg.Endpoint.RTT(from.Addr)
			r.f.lag.add(n.at.Sub(r.calls[id].began) - rtt)
		}
		answer := r.finding.heard(from.Contact, *n.answer)
		answer.Fallback = answer.Status == wire.StatusBehind && r.fallBack(from.Addr, r.calls[id].reply.q.Known)
		r.planner.Answered(id, answer, n.at)
		if r.want.question.givesUp(from, r.calls[id].reply.q, *n.answer) {
			return ErrNotFound
		}
	}
	r.add(n.parts...)
	if n.ended {
		r.stop(id)
		r.foreign = r.foreign || errors.Is(n.err, errForeign)
		switch _, own := errors.AsType[roomError](n.err); {
		case own:
			return n.err
		case errors.Is(n.err, codec.ErrMalformed):
			r.planner.Finished(id, time.Now())
			_ = r.blameAnswer(r.ctx, from, n.err) // others may yet deliver
			r.caught(from)
		case errors.Is(n.err, transport.ErrBusy):
			r.finding.met.busy++
			fallthrough
		case n.err != nil:
			r.planner.Failed(id, n.err, time.Now())
		default:
			r.planner.Finished(id, time.Now())
		}
	}
	return r.verify()
}

func (r *run) noteTimes(a wire.Answer, at time.Time) {
	if r.timing.Found == 0 && (a.Status == wire.StatusOffer || a.Status == wire.StatusParts) {
		r.timing.Found = at.Sub(r.start)
	}
	if r.timing.FirstByte == 0 && a.Status == wire.StatusParts {
		r.timing.FirstByte = at.Sub(r.start)
	}
}

// verify checks all that can now be checked. Its error ends the fetch.
func (r *run) verify() error {
	start := time.Now()
	defer func() { r.timing.Verifying += time.Since(start) }()
	for {
		switch d, err := r.advance(r.ctx); {
		case err == nil:
			for _, liar := range r.convict(r.ctx) {
				r.caught(liar)
			}
			return nil
		case errors.Is(err, errCollision): // the rest is sent with all of its blobs
			r.have = nil
			r.setAside(d)
			r.stop(r.planner.Restart()...)
		case r.mayBeOfSecondHistory(err):
			r.hear(d.from, err)
			r.caught(d.from)
		case IsLie(err):
			_ = r.blame(r.ctx, d.from, err) // others may yet deliver
			r.caught(d.from)
		case errors.Is(err, history.ErrBeyondPin) && r.want.Key.Kind == item.Locator:
			r.pastPin = err
			r.discard(func(other delivery) bool { return other.from.Addr == d.from.Addr })
			r.stop(r.planner.PastPin(d.from.Addr, time.Now())...)
		case errors.Is(err, history.ErrBehind):
			r.discard(func(other delivery) bool { return other.from.Addr == d.from.Addr })
			r.stop(r.planner.Behind(d.from.Addr, time.Now())...)
		default:
			return err
		}
	}
}

// caught undoes all that still rests on a liar.
func (r *run) caught(liar sender) {
	r.discard(func(d delivery) bool {
		if d.from.Addr == liar.Addr {
			r.room.free(len(d.frame))
		}
		return d.from.Addr == liar.Addr
	})
	r.stop(r.planner.Lied(liar.Addr)...)
}
