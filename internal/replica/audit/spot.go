package audit

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

const (
	// spotBytes is how much of a bundle a spot check reads: too much for a peer that drips.
	spotBytes = 16 << 10
	// replySlack is room in a reply for a proof, or for the peers that a refusal names.
	replySlack = 8 << 10
)

// The ways in which a peer fails a spot check.
var (
	ErrTooSlow = errors.New("the answer took too long")
	ErrRefuted = errors.New("the answer is not the item")
)

// A Spot is an ordinary read of random parts of an item that the asker has too,
// and the one right reply. So it needs neither the parts before them nor a replay.
type Spot struct {
	read  wire.Read
	want  []byte
	limit int
}

// DrawSpot returns a spot check of a record. It fails if the log cannot prove the record.
func DrawSpot(log *history.Log, rec *item.Record) (Spot, error) {
	q := drawRead(rec)
	proof, err := log.Prove(rec.Block, rec.Stub, q.Known)
	if err != nil {
		return Spot{}, err
	}
	_, size := wire.Read{}.Sizes(rec.Parts)
	return Spot{q, q.EncodeParts(proof, rec.Parts[q.From:q.To]), size + 2*len(rec.Parts) + replySlack}, nil
}

// Check returns nil if a peer sends the right reply in time. An error other
// than [ErrTooSlow] and [ErrRefuted] means that it gave no answer about the item.
func (s Spot) Check(ctx context.Context, e *transport.Endpoint, peer transport.Contact) error {
	ctx, cancel := context.WithTimeout(ctx, Allowance(int64(len(s.want))))
	defer cancel()
	reply, err := e.Do(ctx, peer, transport.Ask{Body: s.read.Encode(), Class: transport.Urgent, Limit: s.limit})
	switch status := wire.Status(codec.NewReader(reply.Body).Byte()); {
	case err != nil && ctx.Err() != nil:
		return ErrTooSlow
	case err != nil:
		return err
	case status != wire.StatusParts && status != wire.StatusNotHere:
		return transport.ErrBusy
	case !bytes.Equal(reply.Body, s.want):
		return ErrRefuted
	}
	return nil
}

// drawRead returns a read of about spotBytes from a random place in a record.
// It names all their blobs, since a peer may pack those in its own way.
func drawRead(rec *item.Record) wire.Read {
	at := rand.IntN(len(rec.Parts))
	if len(rec.Parts[at].Blobs) > wire.MaxHave {
		at = 0
	}
	q, size := wire.Read{Key: rec.Key, Known: rec.Block + 1, Upkeep: true}, 0
	take := func(i int) bool {
		if i < 0 || i == len(rec.Parts) || size >= spotBytes || i != at && len(q.Have)+len(rec.Parts[i].Blobs) > wire.MaxHave {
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
