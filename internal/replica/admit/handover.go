package admit

import (
	"context"
	"encoding/binary"
	"math"
	"net/netip"
	"sync/atomic"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
)

// maxReceipts bounds the reply to a handover: eight receipts for each key of a batch, each with a whole path.
const maxReceipts = 8 * MaxKeys * 600

// maxWanted bounds the shards that a handover names, so that it fits a datagram.
const maxWanted = 128

// A handover is an offer to another bridge.
type handover struct {
	offer
	// keys and bytes are the parcel's items and their [Size], for which the receiver finds room before it fetches them.
	keys, bytes int
	// have counts the receipts that the sender has been given.
	have   int
	wanted []item.Shard
}

func (h handover) encode() []byte {
	b := []byte{byte(TypeHandOver)}
	for _, n := range []int{h.keys, h.bytes, h.have, len(h.wanted)} {
		b = binary.AppendUvarint(b, uint64(n))
	}
	for _, shard := range h.wanted {
		b = binary.AppendUvarint(b, uint64(shard))
	}
	return h.append(b)
}

func decodeHandover(body []byte) (h handover, err error) {
	r := codec.NewReader(body[1:])
	h.keys, h.bytes, h.have = r.Int(MaxKeys), r.Int(BatchBytes), r.Int(math.MaxInt32)
	for range r.Int(maxWanted) {
		h.wanted = append(h.wanted, item.Shard(r.Int(math.MaxInt32)))
	}
	h.offer, err = decodeOffer(r)
	return h, err
}

// A Parcel is some records, of at most [BatchBytes], that another bridge is to place.
// That fetches them when it has room, so no call stays open meanwhile.
type Parcel struct {
	sender   *Sender
	endpoint *transport.Endpoint
	to       netip.AddrPort
	handover handover
	// Fetched is signalled when the other bridge says that it has the records, and Ready when it says that it has news.
	Fetched, Ready <-chan struct{}
	// Asked says that it has begun to fetch them.
	Asked atomic.Bool
	// Close ends the serving of the records.
	Close func()
}

// Wrap starts to serve a parcel.
func (s *Sender) Wrap(e *transport.Endpoint, to netip.AddrPort, lots []Lot) *Parcel {
	o, b, done := s.open(e, to, Batch{Lots: lots})
	h := handover{offer: o, bytes: Batch{Lots: lots}.Size()}
	for _, lot := range lots {
		h.keys += len(lot.Records)
	}
	p := &Parcel{sender: s, endpoint: e, to: to, handover: h, Fetched: b.fetched, Ready: b.recalled, Close: done}
	b.heard.Store(new(func() { p.Asked.Store(true) }))
	return p
}

// Want has further handovers name some shards whose receipts so far do not store their items.
func (p *Parcel) Want(shards []item.Shard) { p.handover.wanted = shards[:min(len(shards), maxWanted)] }

// HandOver tells the other bridge of the parcel, and returns the valid receipts that have come since the last
// call. Final says that no more will. [ErrBusy] means that the parcel is in hand and not yet stored,
// and [ErrUnreachable] that it must be wrapped anew. Any other refusal is for good.
func (p *Parcel) HandOver(ctx context.Context) (receipts []Receipt, final bool, err error) {
	if receipts, final, err = p.ask(ctx); err == nil && len(receipts) > 0 && !final {
		// The other keeps receipts until it hears that they have come. For a thousand parcels that is tens of megabytes.
		more, last, _ := p.ask(ctx) // or the next call tells it
		receipts, final = append(receipts, more...), last
	}
	return receipts, final, err
}

func (p *Parcel) ask(ctx context.Context) (receipts []Receipt, final bool, err error) {
	reply, err := p.endpoint.Do(ctx, transport.Contact{Addr: p.to}, transport.Ask{Body: p.handover.encode(), Class: transport.Urgent, Limit: maxReceipts})
	if err != nil {
		return nil, false, err
	}
	r := codec.NewReader(reply.Body)
	if refusal := readRefusal(r); refusal != nil {
		return nil, false, refusal
	}
	for final = r.Int(1) == 1; r.Len() > 0; p.handover.have++ {
		if receipt, err := DecodeReceipt(r.Bytes(), Tree); err == nil && receipt.Valid(p.sender.chainID) {
			receipts = append(receipts, receipt)
		}
	}
	return receipts, final, r.Finish()
}
