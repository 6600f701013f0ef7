package bridge

import (
	"context"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/admit"
)

const (
	// ownerWave is what an owner gathers before it places it. At full size that gives each shard a megabyte, which its
	// holders pull from one source, and write once. The first wave is a [minWave], so that the peers start early.
	ownerWave = 96 << 20
	// A wave that is not full goes once no parcel has come for waveIdle, or for [maxPatience] while more are on their way.
	waveIdle = time.Second
	// parallelFetches is how many parcels an owner fetches at once. A small one is three round trips, each of which may take a second on a full machine.
	parallelFetches = 16
)

// A depot is the owner's side of a [shuffler]: it takes partners' parcels, merges
// them into waves for the placer, and answers each with its receipts.
type depot struct {
	*Bridge
	receiver *admit.Receiver
	arrivals chan []*lot
	// memory is taken by the bytes of partners' unsettled items.
	memory   *semaphore.Weighted
	fetching chan struct{} // has a value for each parcel that is being fetched
	origins  map[netip.AddrPort]*origin
	coming   atomic.Int32  // parcels that have yet to arrive
	change   chan struct{} // is signalled when a partner's call or parcel ends

	mu sync.Mutex
	// busy says for each other partner whether it has yet to say farewell.
	busy  map[netip.AddrPort]bool
	open  int // parcels
	heard time.Time
}

func newDepot(b *Bridge) *depot {
	d := &depot{
		Bridge: b, arrivals: make(chan []*lot), memory: semaphore.NewWeighted(maxWave), fetching: make(chan struct{}, parallelFetches),
		origins: map[netip.AddrPort]*origin{}, change: make(chan struct{}, 1), busy: map[netip.AddrPort]bool{}, heard: time.Now(),
	}
	d.receiver = admit.NewReceiver(b.log, headsOnly{b.cfg.Verifier}, b.packer.blob, d.place)
	for i, partner := range b.cfg.Partners {
		if i != b.cfg.Self {
			d.busy[partner], d.origins[partner] = true, &origin{turns: make(chan struct{}, max(parallelFetches/len(b.cfg.Partners), 1))}
		}
	}
	return d
}

func (d *depot) run(ctx context.Context) error {
	var (
		due     <-chan time.Time
		arrived time.Time
	)
	for w, full := d.newWave(backfill), minWave; ; {
		select {
		case lots := <-d.arrivals:
			before := w.size
			for _, l := range lots {
				if l.voucher != nil { // that is of these records alone
					w.lots, w.size = append(w.lots, l), w.size+l.size
					continue
				}
				for i, rec := range l.records {
					w.add(rec, l.tickets[i])
				}
			}
			if w.size/minWave > before/minWave {
				clear(w.filling) // a peer now has about a batch of these parcels' locators
			}
			if arrived, due = time.Now(), time.After(waveIdle); w.size < full {
				continue
			}
		case <-due:
			if due = time.After(waveIdle); d.coming.Load() > 0 && time.Since(arrived) < maxPatience {
				continue
			}
		case <-ctx.Done():
			return ctx.Err()
		}
		beat.Send(ctx, d.placer.arrivals, w.inOrder())
		w, full, due = d.newWave(backfill), max(ownerWave, d.waveSize()/len(d.cfg.Partners)), nil
	}
}

// Serve implements [transport.Handler], for partners alone.
func (d *depot) Serve(_ context.Context, req transport.Request) transport.Response {
	if !req.Proved {
		return transport.Response{NeedProof: true}
	}
	farewell := wire.Type(req.Body[0]) == admit.TypeFarewell
	d.mu.Lock()
	_, partner := d.busy[req.From]
	if partner {
		d.busy[req.From] = !farewell
	}
	d.mu.Unlock()
	if !partner {
		return transport.Response{}
	}
	if d.hear(0); farewell {
		return transport.Response{Body: []byte{}}
	}
	return d.receiver.Serve(d.endpoint, req)
}

// place is an [admit.Placer].
func (d *depot) place(ctx context.Context, from netip.AddrPort, fetch func() ([]item.Verified, error)) (receipts []admit.Receipt, err error) {
	d.hear(+1)
	defer d.hear(-1)
	stored := make(chan map[*admit.Cutter][]item.Key, 1)
	if ok, err := d.gather(ctx, from, fetch, stored); !ok {
		return nil, err
	}
	select {
	case batches := <-stored:
		for batch, keys := range batches {
			receipts = append(receipts, batch.Cut(keys))
		}
		return receipts, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// gather fetches a parcel in its turn, and adds it to the next wave. It reports false if that fails, or if it has no items.
func (d *depot) gather(ctx context.Context, from netip.AddrPort, fetch func() ([]item.Verified, error), stored chan<- map[*admit.Cutter][]item.Key) (bool, error) {
	d.coming.Add(1)
	defer d.coming.Add(-1)
	for _, turn := range []chan struct{}{d.origins[from].turns, d.fetching} {
		if !beat.Send(ctx, turn, struct{}{}) {
			return false, ctx.Err()
		}
		defer func() { <-turn }()
	}
	items, err := fetch()
	if err != nil || len(items) == 0 {
		return false, err
	}
	parcel, w := newGroup(len(items), d.memory, nil, func() {}), d.newWave(backfill)
	parcel.origin, parcel.onStored = d.origins[from], func() { stored <- parcel.receipts() }
	for _, v := range items {
		rec := v.Item().Pack(v.Stub(), d.packer.pack)
		w.add(rec, ticket{parcel, int64(admit.Size(rec))})
	}
	if err := d.reserve(ctx, d.memory, w.weight, backfill); err != nil {
		return false, err
	}
	if !beat.Send(ctx, d.arrivals, w.lots) {
		d.memory.Release(w.weight)
		return false, ctx.Err()
	}
	return true, nil
}

// hear notes a sign of the partners, and a change in their open parcels.
func (d *depot) hear(parcels int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.open, d.heard = d.open+parcels, time.Now()
	beat.Signal(d.change)
}

// needed returns how much longer to wait for partners, if nothing more is heard.
func (d *depot) needed() time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.open > 0 {
		return partnerPatience
	}
	for _, busy := range d.busy {
		if busy {
			return partnerPatience - time.Since(d.heard)
		}
	}
	return 0
}

// drain returns once every partner has said farewell or fallen silent, and their items are settled.
func (d *depot) drain(ctx context.Context) {
	for wait := d.needed(); wait > 0 && ctx.Err() == nil; wait = d.needed() {
		select {
		case <-d.change:
		case <-time.After(wait):
		case <-ctx.Done():
		}
	}
	_ = d.memory.Acquire(ctx, maxWave) // it fails only once ctx has ended
}
