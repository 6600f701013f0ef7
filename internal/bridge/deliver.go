package bridge

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/larchain/tracewell/internal/admit"
	"github.com/larchain/tracewell/internal/audit"
	"github.com/larchain/tracewell/internal/beat"
	"github.com/larchain/tracewell/internal/codec"
	"github.com/larchain/tracewell/internal/item"
	"github.com/larchain/tracewell/internal/transport"
	"github.com/larchain/tracewell/internal/wire"
)

const (
	offerTimeout = time.Minute
	// checkBytes is how much of a bundle a spot check reads: too much for a peer that drips.
	checkBytes = 16 << 10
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

// check finds out whether a peer answers an ordinary read of random parts of a
// record exactly as the bridge would.
func (b *Bridge) check(ctx context.Context, from transport.Contact, rec *item.Record) verdict {
	q := drawRead(rec)
	proof, err := b.log.Prove(rec.Block, rec.Stub, q.Known)
	if err != nil {
		return unchecked
	}
	want := q.EncodeParts(proof, rec.Parts[q.From:q.To])
	ctx, cancel := context.WithTimeout(ctx, audit.Allowance(int64(len(want))))
	defer cancel()
	reply, err := b.endpoint.Do(ctx, from, transport.Ask{Body: q.Encode(), Limit: admit.Size(rec) + 4096})
	switch status := wire.Status(codec.NewReader(reply.Body).Byte()); {
	case err != nil && ctx.Err() != nil:
		return tooSlow
	case err != nil, status != wire.StatusParts && status != wire.StatusNotHere:
		return unanswered
	case !bytes.Equal(reply.Body, want):
		return refuted
	}
	return passed
}

// drawRead returns a read of about checkBytes from a random place in a record.
// It names all their blobs, since a peer may pack those in its own way.
func drawRead(rec *item.Record) wire.Read {
	at := rand.IntN(len(rec.Parts))
	if len(rec.Parts[at].Blobs) > wire.MaxHave {
		at = 0
	}
	q, size := wire.Read{Key: rec.Key, Known: rec.Block + 1, Upkeep: true}, 0
	take := func(i int) bool {
		if i < 0 || i == len(rec.Parts) || size >= checkBytes || i != at && len(q.Have)+len(rec.Parts[i].Blobs) > wire.MaxHave {
			return false
		}
		for _, blob := range rec.Parts[i].Blobs[:min(len(rec.Parts[i].Blobs), wire.MaxHave)] {
			q.Have = append(q.Have, wire.Short(blob.Hash))
		}
		size += len(rec.Parts[i].Data)
		return true
	}
	for q.To = at; take(q.To); {
		q.To++
	}
	for q.From = at; take(q.From - 1); {
		q.From--
	}
	return q
}
