package admit

import (
	"context"
	"net/netip"
	"sync"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/base/slab"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

const (
	// maxReceipts bounds the reply to a handover: eight receipts for each key of a batch, each with a whole path.
	maxReceipts = 8 * MaxKeys * 600
	// maxParcels bounds those of one sender that a receiver has yet to answer. A sender has no more unless they are small.
	maxParcels = 1024
	// A receiver recalls a sender up to so many times, [prefaceTimeout] apart, and keeps its answer for as long.
	recalls = 9
)

// A Parcel is some records, of at most [BatchBytes], that another bridge is to place.
// That fetches them when it has room, so no call stays open meanwhile.
type Parcel struct {
	sender   *Sender
	endpoint *transport.Endpoint
	to       netip.AddrPort
	offer    offer
	// Fetched is signalled when the other bridge has asked for the records, and Ready when it says that it has an answer.
	Fetched, Ready <-chan struct{}
	// Close ends the serving of the records.
	Close func()
}

// Wrap starts to serve a parcel.
func (s *Sender) Wrap(e *transport.Endpoint, to netip.AddrPort, records []*item.Record) *Parcel {
	o, b, done := s.open(e, to, Batch{Lots: []Lot{{Records: records}}})
	return &Parcel{s, e, to, o, b.fetched, b.recalled, done}
}

// HandOver tells the other bridge of the parcel, and returns the valid receipts that it has
// for it. [ErrBusy] means that it has the parcel in hand. Any other refusal is for good.
func (p *Parcel) HandOver(ctx context.Context) ([]Receipt, error) {
	reply, err := p.endpoint.Do(ctx, transport.Contact{Addr: p.to}, transport.Ask{Body: p.offer.encode(TypeHandOver), Class: transport.Urgent, Limit: maxReceipts})
	if err != nil {
		return nil, err
	}
	r := codec.NewReader(reply.Body)
	if refusal := readRefusal(r); refusal != nil {
		return nil, refusal
	}
	var receipts []Receipt
	for r.Len() > 0 {
		if receipt, err := DecodeReceipt(r.Bytes(), Tree); err == nil && receipt.Valid(p.sender.chainID) {
			receipts = append(receipts, receipt)
		}
	}
	return receipts, r.Finish()
}

// A Placer stores one sender's parcel, and returns its receipts. It calls fetch when it has room for the items.
type Placer func(ctx context.Context, from netip.AddrPort, fetch func() ([]item.Verified, error)) ([]Receipt, error)

// A Receiver is the other end of [Parcel.HandOver]. It fetches and verifies a
// batch as a peer does. It is safe for concurrent use.
type Receiver struct {
	puller *puller
	place  Placer
	ctx    context.Context
	stop   context.CancelFunc
	tasks  sync.WaitGroup

	mu      sync.Mutex
	parcels map[parcelID]*consignment
	open    map[netip.AddrPort]int // those that have no answer yet
}

type parcelID struct {
	from   netip.AddrPort
	ticket ticket
}

// A consignment is a parcel at its receiver.
type consignment struct {
	answer []byte // nil until it has been placed, or has failed
	taken  bool   // the sender has come for the answer
}

// NewReceiver returns a receiver that checks items against log, and brings that up to date if need be.
// It asks only for the blobs that are not stored. The caller must close it.
func NewReceiver(log *history.Log, verifier item.Verifier, stored fetch.BlobSource, place Placer) *Receiver {
	r := &Receiver{
		puller: newPuller(log, verifier, stored, nil, func(transport.Contact) bool { return false }), place: place,
		parcels: map[parcelID]*consignment{}, open: map[netip.AddrPort]int{},
	}
	r.ctx, r.stop = context.WithCancel(context.Background())
	return r
}

// Close gives up the parcels in hand. No call of Serve may follow.
func (r *Receiver) Close() {
	r.stop()
	r.tasks.Wait()
}

// Busy is the answer to a handover that should come again later.
func Busy() transport.Response {
	return transport.Response{Body: encodeRefusal(ErrBusy), Class: transport.Urgent}
}

// Serve answers a [TypeHandOver] from a proved address, at once.
func (r *Receiver) Serve(e *transport.Endpoint, req transport.Request) transport.Response {
	o, err := decodeOffer(codec.NewReader(req.Body[1:]))
	if err != nil {
		return transport.Response{}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	id := parcelID{req.From, o.ticket}
	switch c := r.parcels[id]; {
	case c != nil && c.answer != nil:
		c.taken = true
		return transport.Response{Body: c.answer, Class: transport.Urgent}
	case c == nil && r.open[id.from] < maxParcels:
		c = &consignment{}
		r.parcels[id] = c
		r.open[id.from]++
		r.tasks.Go(func() { r.handle(e, id, o, c) })
	}
	return Busy()
}

// handle has a parcel placed, and calls its sender back for the answer.
func (r *Receiver) handle(e *transport.Endpoint, id parcelID, o offer, c *consignment) {
	receipts, err := r.place(r.ctx, id.from, func() ([]item.Verified, error) { return r.fetch(e, id.from, o) })
	answer := encodeRefusal(err)
	var one []byte
	for _, receipt := range receipts {
		one = receipt.Append(one[:0])
		answer = codec.AppendBytes(answer, one)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	c.answer = answer
	r.open[id.from]--
	for i := 0; i < recalls && !c.taken && r.ctx.Err() == nil; i++ {
		r.mu.Unlock()
		ctx, cancel := context.WithTimeout(r.ctx, prefaceTimeout)
		_, _ = e.Do(ctx, transport.Contact{Addr: id.from}, transport.Ask{Body: id.ticket.request(TypeRecall), Class: transport.Urgent, Limit: 1})
		cancel()
		_ = beat.Sleep(r.ctx, prefaceTimeout) // the sender may need to ask twice
		r.mu.Lock()
	}
	delete(r.parcels, id)
}

// fetch returns a parcel's items, verified. Every error matches one of the refusals.
func (r *Receiver) fetch(e *transport.Endpoint, from netip.AddrPort, o offer) (items []item.Verified, err error) {
	var (
		mu   sync.Mutex
		size int
	)
	in, entries, err := r.puller.begin(r.ctx, e, from, transport.Backfill, o, func(more []item.Verified, _ *slab.Bytes) error {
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
		err = in.run(r.ctx, entries)
	}
	return items, err
}
