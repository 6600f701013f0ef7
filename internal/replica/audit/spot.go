package audit

import (
	"bytes"
	"context"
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

// A Spot is a client's read of random parts of an item that the asker has too,
// and the one right reply. So it needs neither the parts before them nor a replay.
type Spot struct {
	// The peer is asked at the newest checkpoint, and if it is behind, at the least size that has the block.
	newest, least question
	limit         int
}

// A question is a read, and what must follow its answer.
type question struct {
	read wire.Read
	want []byte
	// page is set for a page, whose copies may have other signers. Only this end of the reply is then compared.
	page []byte
}

func (q question) matches(parts []byte) bool {
	return bytes.Equal(parts, q.want) || q.page != nil && bytes.HasSuffix(parts, q.page)
}

// DrawSpot returns a spot check, which keeps nothing of the record. It fails if the log cannot prove the record.
func DrawSpot(log *history.Log, rec *item.Record) (s Spot, err error) {
	q := drawRead(rec)
	var page []byte
	if rec.Key.Kind == item.Page {
		page = bytes.Clone(index.Unsigned(rec.Key, rec.Parts[0].Data))
	}
	at := func(known uint64) (question, error) {
		q.Known = known
		proof, err := log.Prove(rec.Block, rec.Stub, known)
		return question{q, q.AppendParts(nil, proof, rec.Parts[q.From:q.To]), page}, err
	}
	if s.least, err = at(rec.Block + 1); err != nil {
		return Spot{}, err
	}
	if s.newest, err = at(max(log.Anchor().Size(), rec.Block+1)); err != nil {
		s.newest = s.least
	}
	_, size := wire.Read{}.Sizes(rec.Parts)
	s.limit = min(size, len(s.newest.want)+transport.UsualReply) + 2*len(rec.Parts) + binary.MaxVarintLen32*q.To + replySlack
	return s, nil
}

// Check returns nil if a peer sends the right reply in time. An error other than
// [ErrShed], [ErrTooSlow] and [ErrRefuted] means that it gave no answer about the item.
func (s Spot) Check(ctx context.Context, e *transport.Endpoint, peer transport.Contact) error {
	return Asker{}.Check(ctx, s, e, peer)
}

// Check is [Spot.Check] with retries.
func (a Asker) Check(ctx context.Context, s Spot, e *transport.Endpoint, peer transport.Contact) error {
	g := covertCheck{Asker: a}
	return g.verdict(g.try(ctx, func(upkeep bool) error {
		ctx, cancel := context.WithTimeout(ctx, Allowance(int64(len(s.newest.want))))
		defer cancel()
		err := s.ask(ctx, e, peer, s.newest, upkeep)
		if errors.Is(err, history.ErrBehind) {
			return s.ask(ctx, e, peer, s.least, upkeep)
		}
		return err
	}))
}

// ask begins as a client does, unless it is upkeep: with a read that asks for an offer too.
func (s Spot) ask(ctx context.Context, e *transport.Endpoint, peer transport.Contact, q question, upkeep bool) error {
	if q.read.Upkeep = upkeep; !upkeep {
		q.read.Describe = q.read.To
	}
	for expect := 0; ; {
		reply, err := e.Do(ctx, peer, transport.Ask{Body: q.read.Encode(), Class: transport.Urgent, Disguised: !upkeep, Expect: expect, Limit: s.limit})
		switch {
		case err != nil && ctx.Err() != nil:
			return ErrTooSlow
		case errors.Is(err, transport.ErrBusy) && !upkeep && expect == 0:
			expect = 1 // on a full link, an ask that expects a long reply is turned away unread, and so never has a turn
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
// It names all their blobs, since a peer may pack those in its own way.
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
