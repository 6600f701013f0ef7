package bridge

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/admit"
	"github.com/larchain/tracewell/internal/replica/audit"
)

const (
	// speedBytes is the least that a spot check reads. Any peer sends a few KB within [transport.MaxSilence].
	speedBytes = 16 << 10
	// slowestLine, in bytes a second, is a third of the lowest download limit, which several offers may share.
	slowestLine = 4 << 10
	// longestTrip bounds the round trips for which a peer is given time, since it can stretch those.
	longestTrip = time.Second
	// lostDials is the time that dialers are given beyond the usual. One lost datagram holds a whole round up for a [routing.ShortWait].
	lostDials = 2 * routing.ShortWait
)

// deliver makes an offer, records its receipt, and makes the spot check that it calls for.
func (p *placer) deliver(ctx context.Context, o *offer) outcome {
	result, err := p.offerTo(ctx, o.peer.Contact, o.batch, o.timeout)
	out := outcome{offer: o, answer: answerFor(err), brokeOff: errors.Is(err, admit.ErrUnreachable), held: result.Held, poor: result.Poor}
	if len(result.Receipt.Keys) > 0 {
		p.journal.record(ctx, entry{receipt: &result.Receipt})
	}
	loaded := time.Since(o.began) > minSoftTimeout
	if rec := sample(o, result.Held); rec != nil && p.tell(ctx, func(pl *planner, now time.Time) { pl.answered(o, now) }) {
		readBack := func(extra time.Duration) {
			p.tell(ctx, func(pl *planner, now time.Time) { pl.readBack(step{o, extra}, now) })
		}
		out.verdict, out.shown = p.check(ctx, o.peer.Contact, rec, readBack), proofFor(rec.Key)
		if out.verdict == withheld && loaded { // it may have been as slow over everything
			out.verdict = p.check(ctx, o.peer.Contact, rec, readBack)
		}
	}
	out.cutOff = out.unheard() && p.cutOff(ctx)
	return out
}

// answerFor takes the error of [Bridge.offerTo].
func answerFor(err error) answer {
	switch {
	case err == nil:
		return signed
	case errors.Is(err, admit.ErrBusy), errors.Is(err, transport.ErrBusy):
		return tooBusy
	case errors.Is(err, admit.ErrFull):
		return noRoom
	case errors.Is(err, errStalled):
		return stalled
	case errors.Is(err, transport.ErrTimeout), errors.Is(err, admit.ErrUnreachable):
		return silent
	}
	return failed
}

var errStalled = errors.New("the peer makes no headway")

// offerTo waits for a peer's answer for as long as the peer is heard from within a timeout, and could be on the slowest of lines.
func (b *Bridge) offerTo(ctx context.Context, peer transport.Contact, batch admit.Batch, timeout time.Duration) (admit.Result, error) {
	ctx, cancel := context.WithTimeout(ctx, maxBackoff+time.Duration(batch.Size())*time.Second/slowestLine)
	defer cancel()
	quiet := time.AfterFunc(timeout, cancel)
	defer quiet.Stop()
	batch.Heard = func() { quiet.Reset(timeout) }
	result, err := b.sender.Offer(ctx, b.endpoint, peer, batch)
	if err != nil && ctx.Err() != nil {
		err = errStalled
	}
	return result, err
}

// sample returns the record for an offer's spot check: one that the peer has signed for, and a bundle if there is one. It returns nil if none is due.
func sample(o *offer, held []bool) *item.Record {
	if o.check == noProof {
		return nil
	}
	var best *lot
	for _, i := range rand.Perm(len(held)) {
		if l := o.lots[i]; held[i] && (best == nil || proofFor(l.records[0].Key) > proofFor(best.records[0].Key)) {
			best = l
		}
	}
	if best == nil {
		return nil
	}
	rec, err := best.held(rand.IntN(len(best.records))).load()
	if err != nil {
		return nil
	}
	return rec
}

// check is all that a signer must pass. It reads some of a record back as a stranger would: from a socket, and
// under a key, that the peer has never called. It calls onStep before each later step, with the time that it may need beyond an offer's.
func (b *Bridge) check(ctx context.Context, from transport.Contact, rec *item.Record, onStep func(extra time.Duration)) verdict {
	spot, err := audit.DrawSpot(b.log, rec)
	if err != nil {
		b.logLimiter.warn("cannot make a spot check", "item", rec.Key, "err", err)
		return unreachable
	}
	pass := passed
	if err = spot.Check(ctx, b.stranger, from); audit.Delivered(err) {
		if err != nil {
			pass = shed
		}
		err = b.checkSpeed(ctx, from, rec, onStep)
	}
	switch {
	case err == nil:
		if onStep(lostDials); b.dialers.Check(ctx, b.endpoint, from) != nil { // the peer may have called this host, so they try it from others
			return unreachable
		}
		return pass
	case errors.Is(err, audit.ErrRefuted):
		return refuted
	}
	ctx, cancel := context.WithTimeout(ctx, audit.Allowance(0))
	defer cancel()
	if _, _, err := routing.AskNearest(ctx, b.stranger, from, 0, 1); err != nil {
		return unreachable
	}
	return withheld
}

// checkSpeed has a peer send a record over and over, if that is too short for a spot check to show up one that drips.
func (b *Bridge) checkSpeed(ctx context.Context, from transport.Contact, rec *item.Record, onStep func(extra time.Duration)) error {
	size := 0
	for _, part := range rec.Parts {
		size += len(part.Data)
	}
	if size >= speedBytes {
		return nil
	}
	rtt, _ := b.stranger.RTT(from.Addr)
	pull := admit.Repeat(rec.Key, size, speedBytes)
	trips := time.Duration(pull.Rounds) * min(rtt, longestTrip)
	onStep(trips)
	ctx, cancel := context.WithTimeout(ctx, audit.Allowance(speedBytes)+trips)
	defer cancel()
	return pull.Run(ctx, b.stranger, from)
}
