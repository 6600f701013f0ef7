package admit

import (
	"context"
	"errors"
	"net/netip"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/base/slab"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

const (
	// maxParcels bounds those that a receiver has in hand from one sender beyond its first, and from all of them
	// together. Each takes some 16 KB while it waits. A sender has more than a few only if the partners are few.
	maxParcels = 1024
	// A receiver recalls a sender up to so many times, [prefaceTimeout] apart, and keeps its last answer for as long.
	recalls = 9
	// answerLife is how long it keeps that answer once it has given it, since the reply may be lost. A sender
	// with a thousand parcels out asks again after half a minute. Were it gone, all the items would be placed again.
	answerLife = 2 * prefaceTimeout
)

// A Placer stores one parcel, reports its receipts as they come, and returns once it has no more.
type Placer func(context.Context, *Consignment) error

// A Receiver is the other end of [Parcel.HandOver]. It fetches and verifies a
// batch as a peer does. It is safe for concurrent use.
type Receiver struct {
	puller *puller
	place  Placer
	ctx    context.Context
	stop   context.CancelFunc
	tasks  sync.WaitGroup

	mu      sync.Mutex
	parcels map[parcelID]*Consignment
	open    map[netip.AddrPort]int // those of each sender that has any
}

type parcelID struct {
	from   netip.AddrPort
	ticket ticket
}

// A Consignment is a parcel at its receiver.
type Consignment struct {
	From netip.AddrPort
	// Keys and Bytes are the sender's word for the parcel's items and their [Size].
	Keys, Bytes int
	// Asked has a value when the sender has had all the receipts that were reported, and asks for more: the shards of [Parcel.Want].
	Asked <-chan []item.Shard
	// OnEnd, if the [Placer] sets it, is called once the receipts take no more memory.
	OnEnd func()

	receiver *Receiver
	endpoint *transport.Endpoint
	offer    offer
	asked    chan []item.Shard
	// news is signalled by each report.
	news chan struct{}

	// The receiver's lock guards the rest.
	reported, final bool
	refusal         error
	receipts        [][]byte  // those that the sender is not known to have
	dropped         int       // those before them
	takenAt         time.Time // when the sender first came since the last report, or zero
}

// NewReceiver returns a receiver that checks items against log, and brings that up to date if need be.
// It asks only for the blobs that are not stored. The caller must close it.
func NewReceiver(log *history.Log, verifier item.Verifier, stored fetch.BlobSource, place Placer) *Receiver {
	r := &Receiver{
		puller: newPuller(log, verifier, stored, nil, func(transport.Contact) bool { return false }), place: place,
		parcels: map[parcelID]*Consignment{}, open: map[netip.AddrPort]int{},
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
func Busy() transport.Response { return refuse(ErrBusy) }

func refuse(why error) transport.Response {
	return transport.Response{Body: encodeRefusal(why), Class: transport.Urgent}
}

// Serve answers a [TypeHandOver] from a proved address, at once.
func (r *Receiver) Serve(e *transport.Endpoint, req transport.Request) transport.Response {
	h, err := decodeHandover(req.Body)
	if err != nil {
		return transport.Response{}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	id := parcelID{req.From, h.ticket}
	switch c := r.parcels[id]; {
	case c != nil:
		return c.answer(h.have, h.wanted)
	case h.have > 0: // this bridge has started again since
		return refuse(ErrUnreachable)
	case r.open[id.from] == 0 || len(r.parcels)-len(r.open) < maxParcels:
		c = &Consignment{
			From: id.from, Keys: h.keys, Bytes: h.bytes, OnEnd: func() {},
			receiver: r, endpoint: e, offer: h.offer, asked: make(chan []item.Shard, 1), news: make(chan struct{}, 1),
		}
		c.Asked, r.parcels[id] = c.asked, c
		r.open[id.from]++
		r.tasks.Go(func() { r.handle(id, c) })
	}
	return Busy()
}

// answer is for a sender that has so many of the receipts.
func (c *Consignment) answer(have int, wanted []item.Shard) transport.Response {
	switch {
	case !c.reported:
		return Busy()
	case c.refusal == nil && (have < c.dropped || have > c.dropped+len(c.receipts)):
		return refuse(ErrUnreachable)
	case c.takenAt.IsZero():
		c.takenAt = time.Now()
	}
	if c.refusal != nil {
		return refuse(c.refusal)
	}
	asks := have == c.dropped // or it only says that the last ones have come
	clear(c.receipts[:have-c.dropped])
	c.receipts, c.dropped = c.receipts[have-c.dropped:], have
	body := append(encodeRefusal(nil), 0)
	if c.final {
		body[1] = 1
	} else if asks && len(c.receipts) == 0 {
		select {
		case c.asked <- wanted:
		default:
		}
	}
	for _, receipt := range c.receipts {
		body = codec.AppendBytes(body, receipt)
	}
	return transport.Response{Body: body, Class: transport.Urgent}
}

// Report adds to the parcel's receipts, and has the sender recalled. It returns the bytes that wait for the sender.
func (c *Consignment) Report(receipts []Receipt) (waiting int) {
	encoded := make([][]byte, len(receipts))
	for i, receipt := range receipts {
		encoded[i] = receipt.Append(nil)
	}
	c.update(func() {
		c.receipts = append(c.receipts, encoded...)
		for _, receipt := range c.receipts {
			waiting += cap(receipt)
		}
	})
	return waiting
}

func (c *Consignment) update(change func()) {
	c.receiver.mu.Lock()
	defer c.receiver.mu.Unlock()
	change()
	c.reported, c.takenAt = true, time.Time{}
	beat.Signal(c.news)
}

// handle has a parcel placed, and calls its sender back for each report.
func (r *Receiver) handle(id parcelID, c *Consignment) {
	var placing sync.WaitGroup
	placing.Go(func() {
		err := r.place(r.ctx, c)
		c.update(func() { c.final, c.refusal = true, err })
	})
	for news := c.news; news != nil; {
		<-news
		r.mu.Lock()
		if c.final {
			news = nil
		}
		r.mu.Unlock()
		c.recall(news)
	}
	placing.Wait()
	c.OnEnd()
	r.mu.Lock()
	defer r.mu.Unlock()
	if delete(r.parcels, id); r.open[id.from] == 1 {
		delete(r.open, id.from)
	} else {
		r.open[id.from]--
	}
}

// recall returns once the sender has had time to take the last report twice, since a reply may be lost;
// or has no more use for the parcel; or there is a newer report.
func (c *Consignment) recall(newer chan struct{}) {
	r := c.receiver
	takenAt := func() time.Time {
		r.mu.Lock()
		defer r.mu.Unlock()
		return c.takenAt
	}
	wait := func(d time.Duration) bool {
		select {
		case <-time.After(d):
			return true
		case <-newer:
			beat.Signal(newer)
		case <-r.ctx.Done():
		}
		return false
	}
	for i := 0; i < recalls && takenAt().IsZero(); i++ {
		ctx, cancel := context.WithTimeout(r.ctx, prefaceTimeout)
		_, err := c.endpoint.Do(ctx, transport.Contact{Addr: c.From}, transport.Ask{Body: c.offer.ticket.request(TypeRecall), Class: transport.Urgent, Limit: 1})
		if cancel(); errors.Is(err, transport.ErrReset) || !wait(prefaceTimeout) {
			return
		}
	}
	wait(time.Until(takenAt().Add(answerLife)))
}

// Fetch verifies the parcel's items, and gives each to keep, which may refuse it. Calls of keep do not overlap.
// Every other error matches one of the refusals.
func (c *Consignment) Fetch(ctx context.Context, keep func(item.Verified) error) error {
	var mu sync.Mutex
	in, entries, err := c.receiver.puller.begin(ctx, c.endpoint, c.From, transport.Backfill, c.offer, func(items []item.Verified, _ *slab.Bytes) error {
		mu.Lock()
		defer mu.Unlock()
		for _, v := range items {
			if err := keep(v); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	} else if len(entries) > c.Keys {
		return ErrRejected
	}
	if err := in.run(ctx, entries); err != nil {
		return err
	}
	c.receiver.tasks.Go(func() {
		ctx, cancel := context.WithTimeout(c.receiver.ctx, prefaceTimeout)
		defer cancel()
		_ = in.pullNothing(ctx) // or the first report tells the sender
	})
	return nil
}
