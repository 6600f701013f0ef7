package bridge

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/larchain/tracewell/internal/admit"
	"github.com/larchain/tracewell/internal/audit"
	"github.com/larchain/tracewell/internal/beat"
	"github.com/larchain/tracewell/internal/item"
	"github.com/larchain/tracewell/internal/transport"
)

const (
	offerTimeout = time.Minute
	// A peer that is too busy for new blocks is asked again a few times, since the next nearest is a worse home.
	busyPause = 150 * time.Millisecond
	busyTries = 3
)

// A verdict is the result of a spot check.
type verdict uint8

const (
	unchecked verdict = iota
	passed
	// unanswered may be an honest peer's bad moment, and so may tooSlow, which is
	// an answer that takes too long. refuted is an answer that is not the item.
	unanswered
	tooSlow
	refuted
)

// A delivery is what came of offering a batch.
type delivery struct {
	admit.Result
	took    time.Duration // until the answer
	verdict verdict
	// ofBundle says that the verdict is on a bundle. A locator shows nothing of a peer's speed.
	ofBundle bool
	err      error
}

func (d delivery) busy() bool {
	return errors.Is(d.err, admit.ErrBusy) || errors.Is(d.err, transport.ErrBusy)
}

// sample returns one of the records that the peer has signed for, or nil. If
// asked to, it takes a bundle where there is one.
func (d delivery) sample(batch admit.Batch, bundle bool) *item.Record {
	var held, bundles []admit.Lot
	for i, yes := range d.Held {
		if lot := batch.Lots[i]; yes {
			if held = append(held, lot); lot.Records[0].Key.Kind == item.Bundle {
				bundles = append(bundles, lot)
			}
		}
	}
	if bundle && len(bundles) > 0 {
		held = bundles
	}
	if len(held) == 0 {
		return nil
	}
	records := held[rand.IntN(len(held))].Records
	return records[rand.IntN(len(records))]
}

// deliver offers a batch, and records the receipt.
func (b *Bridge) deliver(ctx context.Context, to transport.Contact, batch admit.Batch) (d delivery) {
	offering, cancel := context.WithTimeout(ctx, offerTimeout)
	defer cancel()
	began := time.Now()
	for try := 1; ; try++ {
		d.Result, d.err = b.sender.Offer(offering, b.endpoint, to, batch)
		if !d.busy() || !batch.Urgent || try == busyTries || beat.Sleep(offering, time.Duration(try)*busyPause+rand.N(busyPause)) != nil {
			break
		}
	}
	d.took = time.Since(began)
	if receipt := d.Receipt; len(receipt.Keys) > 0 {
		b.journal.record(ctx, entry{receipt: &receipt})
	}
	return d
}

// check makes a spot check of a record that a peer has signed for.
func (b *Bridge) check(ctx context.Context, from transport.Contact, rec *item.Record) verdict {
	spot, err := audit.DrawSpot(b.log, rec)
	if err != nil {
		return unchecked
	}
	switch err := spot.Check(ctx, b.endpoint, from); {
	case err == nil:
		return passed
	case errors.Is(err, audit.ErrTooSlow):
		return tooSlow
	case errors.Is(err, audit.ErrRefuted):
		return refuted
	}
	return unanswered
}
