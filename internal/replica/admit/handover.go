package admit

import (
	"context"
	"errors"
	"net/netip"
	"sync"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/base/slab"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

// maxReceipts bounds the reply to a handover: five receipts for each key of a batch, each with a whole path.
const maxReceipts = 5 * MaxKeys * 600

// HandOver asks another bridge to place some records, of at most [BatchBytes], and
// waits for the receipts for as long as ctx lasts. It leaves out those that are not valid.
func (s *Sender) HandOver(ctx context.Context, e *transport.Endpoint, to netip.AddrPort, records []*item.Record) ([]Receipt, error) {
	o, _, done := s.open(e, to, Batch{Lots: []Lot{{Records: records}}})
	defer done()
	reply, err := e.Do(ctx, transport.Contact{Addr: to}, transport.Ask{Body: o.encode(TypeHandOver), Class: transport.Backfill, Limit: maxReceipts, Slow: true})
	if err != nil {
		return nil, err
	}
	r := codec.NewReader(reply.Body)
	if refusal := readRefusal(r); refusal != nil {
		return nil, refusal
	}
	var receipts []Receipt
	for r.Len() > 0 {
		if receipt, err := DecodeReceipt(r.Bytes(), Tree); err == nil && receipt.Valid(s.chainID) {
			receipts = append(receipts, receipt)
		}
	}
	return receipts, r.Finish()
}

// A Receiver is the other end of [Sender.HandOver]. It fetches and verifies a
// batch as a peer does. It is safe for concurrent use.
type Receiver struct{ puller *puller }

// NewReceiver returns a receiver that checks items against log, and brings that up to date if need be.
// It asks only for the blobs that are not stored.
func NewReceiver(log *history.Log, verifier item.Verifier, stored fetch.BlobSource) *Receiver {
	return &Receiver{newPuller(log, verifier, stored, func(transport.Contact) bool { return false })}
}

// Busy is the answer to a handover that should come again later.
func Busy() transport.Response {
	return transport.Response{Body: encodeRefusal(ErrBusy), Class: transport.Urgent}
}

// Serve answers a [TypeHandOver] from a proved address. It gives the items to
// place, which returns their receipts.
func (r *Receiver) Serve(ctx context.Context, e *transport.Endpoint, req transport.Request, place func([]item.Verified) ([]Receipt, error)) transport.Response {
	o, err := decodeOffer(codec.NewReader(req.Body[1:]))
	if err != nil {
		return transport.Response{}
	}
	var (
		mu       sync.Mutex
		items    []item.Verified
		size     int
		receipts []Receipt
	)
	in, entries, err := r.puller.begin(ctx, e, req, o, func(more []item.Verified, _ *slab.Bytes) error {
		mu.Lock()
		defer mu.Unlock()
		for _, v := range more {
			size += item.Size(v.Item().Parts)
		}
		if items = append(items, more...); size > item.MaxSize+BatchBytes { // blobs may unpack to far more than a batch
			return ErrFull
		}
		return nil
	})
	if err == nil {
		err = in.run(ctx, entries)
	}
	if err == nil {
		if receipts, err = place(items); err != nil {
			err = errors.Join(ErrFailing, err)
		}
	}
	body := encodeRefusal(err)
	var one []byte
	for _, receipt := range receipts {
		one = receipt.Append(one[:0])
		body = codec.AppendBytes(body, one)
	}
	return transport.Response{Body: body, Class: transport.Urgent}
}
