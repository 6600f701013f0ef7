package audit

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math/rand/v2"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/proof/item"
)

const (
	// spotBytes is how much of a bundle a spot check reads: enough that a very
	// slow peer runs out of time.
	spotBytes = 16 << 10
	// replySlack is room in a reply for a proof, or for the peers that a refusal names.
	replySlack = 8 << 10
)

// The ways in which a peer fails a spot check.
var (
	ErrTooSlow = errors.New("the answer took too long")
	ErrRefuted = errors.New("the answer is not the item")
)

// A Spot is a spot check: a client's read of random parts of an item that the
// asker has too, and the one right reply. Comparing bytes needs neither the
// earlier parts nor a replay.
type Spot struct {
	// newest asks for a proof against the newest checkpoint. least is for a
	// peer that is behind, and asks for the oldest that covers the block.
	newest, least spotRead
	limit         int
}

// A spotRead is a request, and the hash and size of the bytes that must follow
// the header of its reply.
type spotRead struct {
	read wire.Read
	want [sha256.Size]byte
	size int
	// page is set for a page of the index, whose copies may have different
	// signers. Only this unsigned end of the reply is then compared.
	page []byte
}

func (q spotRead) matches(parts []byte) bool {
	return sha256.Sum256(parts) == q.want || q.page != nil && bytes.HasSuffix(parts, q.page)
}

// DrawSpot returns a spot check of a record, which keeps none of its memory. It
// fails if the log cannot prove the record.
func DrawSpot(log *history.Log, rec *item.Record) (s Spot, err error) {
	q := drawRead(rec)
	var page, want []byte
	if rec.Key.Kind == item.Page {
		page = bytes.Clone(index.Unsigned(rec.Key, rec.Parts[0].Data))
	}
	at := func(known uint64) (spotRead, error) {
		q.Known = known
		proof, err := log.Prove(rec.Block, rec.Stub, known)
		want = q.AppendParts(want[:0], proof, rec.Parts[q.From:q.To])
		return spotRead{q, sha256.Sum256(want), len(want), page}, err
	}
	if s.least, err = at(rec.Block + 1); err != nil {
		return Spot{}, err
	}
	if s.newest, err = at(max(log.Anchor().Size(), rec.Block+1)); err != nil {
		s.newest = s.least
	}
	_, size := wire.Read{}.Sizes(rec.Parts)
	s.limit = size + 2*len(rec.Parts) + binary.MaxVarintLen32*q.To + replySlack
	return s, nil
}

// Check returns nil if a peer sends the right reply in time. An error other than
// [ErrShed], [ErrTooSlow] and [ErrRefuted] means that it gave no answer about the item.
func (s Spot) Check(ctx context.Context, e *transport.Endpoint, peer transport.Contact) error {
	var g readMode
	return g.result(g.try(func(upkeep bool) error {
		ctx, cancel := context.WithTimeout(ctx, Allowance(int64(s.newest.size)))
		defer cancel()
		err := s.ask(ctx, e, peer, s.newest, upkeep)
		if errors.Is(err, history.ErrBehind) {
			return s.ask(ctx, e, peer, s.least, upkeep)
		}
		return err
	}))
}

// ask sends one read, and compares the reply. Unless it is upkeep, it begins as
// a client does, by also asking for the parts' sizes.
func (s Spot) ask(ctx context.Context, e *transport.Endpoint, peer transport.Contact, q spotRead, upkeep bool) error {
	if q.read.Upkeep = upkeep; !upkeep {
		q.read.Describe = q.read.To
	}
	for expect := 0; ; {
		reply, err := e.Do(ctx, peer, transport.Ask{Body: q.read.Encode(), Class: transport.Urgent, Disguised: !upkeep, Expect: expect, Limit: s.limit})
		switch {
		case err != nil && ctx.Err() != nil:
			return ErrTooSlow
		case errors.Is(err, transport.ErrBusy) && !upkeep && expect == 0:
			expect = 1 // a full link refuses, unread, a request that expects a long reply
			continue
		case err != nil:
			return err
		}
		_, parts, _ := wire.CutAnswer(reply.Body) // a malformed one has none
		switch status := wire.Status(codec.NewReader(reply.Body).Byte()); {
		case status == wire.StatusOffer && q.read.Describe > 0:
			q.read.Describe = 0
		case status == wire.StatusBehind:
			return history.ErrBehind
		case status != wire.StatusParts && status != wire.StatusNotHere:
			return transport.ErrBusy
		case status == wire.StatusNotHere, !q.matches(parts):
			return ErrRefuted
		default:
			return nil
		}
	}
}

// drawRead returns a read of about spotBytes from a random place in a record.
// The read says that the asker has all the parts' blobs, since a peer may
// compress those differently.
func drawRead(rec *item.Record) wire.Read {
	at := rand.IntN(len(rec.Parts))
	if len(rec.Parts[at].Blobs) > wire.MaxHave {
		at = 0
	}
	q, size := wire.Read{Key: rec.Key}, 0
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
