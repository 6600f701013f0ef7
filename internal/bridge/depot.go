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
	// leastGather is how long the first items of an owner's wave wait for others, unless it fills. They wait
	// half as long as the last parcel took, if that is more: the slower the peers, the fatter their batches should be.
	leastGather = 3 * time.Second
	// maxUnstored is the bytes of parcels that an owner takes in before it says "busy": a wave that is being
	// gathered, and two on their way. Without it, every partner's parcels would come to wait at the slowest owner.
	maxUnstored = 3 * minWave
)

// A depot is the owner's side of a [shuffler]: it takes partners' parcels, merges
// them into waves for the placer, and answers each with its receipts.
type depot struct {
	*Bridge
	receiver *admit.Receiver
	arrivals chan []*lot
	// memory is taken by the bytes of partners' unsettled items, and unstored by those of their open parcels.
	memory, unstored *semaphore.Weighted
	change           chan struct{} // is signalled when a partner's call ends
	took             atomic.Int64  // the time in which the last parcel was stored

	mu sync.Mutex
	// busy says for each other partner whether it has yet to say farewell.
	busy  map[netip.AddrPort]bool
	calls int // that are open
	heard time.Time
}

func newDepot(b *Bridge) *depot {
	d := &depot{
		Bridge: b, receiver: admit.NewReceiver(b.log, b.cfg.Verifier, b.packer.blob), arrivals: make(chan []*lot),
		memory: semaphore.NewWeighted(maxWave), unstored: semaphore.NewWeighted(maxUnstored),
		change: make(chan struct{}, 1), busy: map[netip.AddrPort]bool{}, heard: time.Now(),
	}
	for i, partner := range b.cfg.Partners {
		if i != b.cfg.Self {
			d.busy[partner] = true
		}
	}
	return d
}

func (d *depot) run(ctx context.Context) error {
	var due <-chan time.Time
	for w := d.newWave(backfill); ; {
		select {
		case lots := <-d.arrivals:
			for _, l := range lots {
				for i, rec := range l.records {
					w.add(rec, l.tickets[i])
				}
			}
			if due == nil {
				due = time.After(min(max(time.Duration(d.took.Load())/2, leastGather), maxPatience))
			}
			if w.size < max(minWave, d.waveSize()/len(d.cfg.Partners)) {
				continue
			}
		case <-due:
		case <-ctx.Done():
			return ctx.Err()
		}
		beat.Send(ctx, d.placer.arrivals, w.lots)
		w, due = d.newWave(backfill), nil
	}
}

// Serve implements [transport.Handler], for partners alone.
func (d *depot) Serve(ctx context.Context, req transport.Request) transport.Response {
	if !req.Proved {
		return transport.Response{NeedProof: true}
	}
	farewell := wire.Type(req.Body[0]) == admit.TypeFarewell
	if !d.enter(req.From, farewell) {
		return transport.Response{}
	}
	defer d.leave()
	if farewell {
		return transport.Response{Body: []byte{}}
	}
	if !d.unstored.TryAcquire(admit.BatchBytes) {
		return admit.Busy()
	}
	size := int64(admit.BatchBytes) // until the parcel has come
	defer func() { d.unstored.Release(size) }()
	return d.receiver.Serve(ctx, d.endpoint, req, func(items []item.Verified) ([]admit.Receipt, error) {
		return d.place(ctx, items, &size)
	})
}

// place returns the receipts for a parcel once it is stored. It gives back what the parcel does not need of its share of unstored.
func (d *depot) place(ctx context.Context, items []item.Verified, share *int64) (receipts []admit.Receipt, err error) {
	if len(items) == 0 {
		return nil, nil
	}
	began, stored, w := time.Now(), make(chan struct{}), d.newWave(backfill)
	parcel := newGroup(len(items), d.memory, func() { close(stored) }, func() {})
	parcel.receipts = map[*admit.Cutter][]item.Key{}
	for _, v := range items {
		rec := v.Item().Pack(v.Stub(), d.packer.pack)
		w.add(rec, ticket{parcel, int64(admit.Size(rec))})
	}
	spare := max(*share-w.weight, 0)
	d.unstored.Release(spare)
	*share -= spare
	if err := d.memory.Acquire(ctx, w.weight); err != nil {
		return nil, err
	}
	if !beat.Send(ctx, d.arrivals, w.lots) {
		d.memory.Release(w.weight)
		return nil, ctx.Err()
	}
	select {
	case <-stored:
		d.took.Store(int64(time.Since(began)))
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	for batch, keys := range parcel.receipts {
		receipts = append(receipts, batch.Cut(keys))
	}
	return receipts, nil
}

func (d *depot) enter(from netip.AddrPort, farewell bool) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	_, partner := d.busy[from]
	if partner {
		d.busy[from], d.calls = !farewell, d.calls+1
	}
	return partner
}

func (d *depot) leave() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.calls, d.heard = d.calls-1, time.Now()
	beat.Signal(d.change)
}

// needed returns how much longer to wait for partners, if nothing more is heard.
func (d *depot) needed() time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.calls > 0 {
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
