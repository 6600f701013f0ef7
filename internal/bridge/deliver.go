package bridge

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/larchain/tracewell/internal/admit"
	"github.com/larchain/tracewell/internal/beat"
	"github.com/larchain/tracewell/internal/codec"
	"github.com/larchain/tracewell/internal/item"
	"github.com/larchain/tracewell/internal/transport"
	"github.com/larchain/tracewell/internal/wire"
)

const (
	offerTimeout = time.Minute
	checkTimeout = 5 * time.Second
	// A busy peer is asked again, since the next nearest is a worse home. The
	// pause doubles, busyDoublings times at most.
	busyPause     = 150 * time.Millisecond
	busyDoublings = 3
)

// A verdict is the result of a spot check.
type verdict uint8

const (
	unchecked verdict = iota
	passed
	failed
)

// A delivery is what came of offering a batch.
type delivery struct {
	admit.Result
	verdict verdict
	err     error
}

// deliver offers a batch, for as long as wait if the peer is busy, and records
// the receipt. If asked to, it then reads one of the items back.
func (b *Bridge) deliver(ctx context.Context, to transport.Contact, batch admit.Batch, wait time.Duration, check bool) (d delivery) {
	offering, cancel := context.WithTimeout(ctx, offerTimeout)
	defer cancel()
	for try, began := 0, time.Now(); ; try++ {
		d.Result, d.err = b.sender.Offer(offering, b.endpoint, to, batch)
		busy := errors.Is(d.err, admit.ErrBusy) || errors.Is(d.err, transport.ErrBusy)
		if try > 0 {
			d.Reaction = time.Since(began) // a queue at the peer is a queue too
		}
		pause := busyPause<<min(try, busyDoublings) + rand.N(busyPause)
		if !busy || time.Since(began)+pause > wait || beat.Sleep(offering, pause) != nil {
			break
		}
	}
	if d.err != nil || len(d.Receipt.Keys) == 0 {
		return d
	}
	receipt := d.Receipt
	b.journal.record(ctx, entry{receipt: &receipt})
	var held []*item.Record
	for i, lot := range batch.Lots {
		if check && d.Held[i] {
			held = append(held, lot.Records[rand.IntN(len(lot.Records))])
		}
	}
	if len(held) > 0 {
		if d.verdict = failed; b.readsBack(ctx, to, held[rand.IntN(len(held))]) {
			d.verdict = passed
		}
	}
	return d
}

// readsBack reports whether a peer answers an ordinary read of a random part
// of a record with the bytes that the bridge has.
func (b *Bridge) readsBack(ctx context.Context, from transport.Contact, rec *item.Record) bool {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	i := rand.IntN(len(rec.Parts))
	q := wire.Read{Key: rec.Key, Known: rec.Block + 1, From: i, To: i + 1, Upkeep: true}
	for _, blob := range rec.Parts[i].Blobs[:min(len(rec.Parts[i].Blobs), wire.MaxHave)] {
		q.Have = append(q.Have, wire.Short(blob.Hash))
	}
	reply, err := b.endpoint.Do(ctx, from, transport.Ask{Body: q.Encode(), Limit: admit.Size(rec) + 4096})
	r := codec.NewReader(reply.Body)
	if err != nil || wire.Status(r.Byte()) != wire.StatusParts {
		return false
	}
	if i == 0 {
		r.Bytes() // the history proof
	}
	return bytes.Equal(codec.NewReader(r.Bytes()).Bytes(), rec.Parts[i].Data)
}
