package bridge

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/admit"
)

const (
	// ownerWave is what an owner gathers before it places it. At full size that gives each shard a megabyte, which its
	// holders pull from one source, and write once. Waves double from a [minWave], so that the peers start early and stay at work.
	ownerWave = 96 << 20
	// A wave that is not full goes once no parcel has come for waveIdle, or for [maxPatience] while more are on their way.
	waveIdle = time.Second
	// parallelFetches is how many parcels an owner fetches at once. A small one is three round trips, and its first packet may take seconds.
	parallelFetches = 32
)

// depotTypes lists the requests that a [depot] serves.
var depotTypes = []wire.Type{admit.TypeHandOver, admit.TypeFarewell, admit.TypeInquiry, admit.TypeReferral}

// A depot is the owner's side of a [shuffler]: it takes partners' parcels, merges
// them into waves for the placer, and answers each with its receipts.
type depot struct {
	*Bridge
	receiver *admit.Receiver
	arrivals chan arrival
	// room is taken by each parcel from before it is fetched until all of it is settled.
	room     *room
	fetching chan struct{} // has a value for each parcel that is being fetched
	origins  map[netip.AddrPort]*origin
	coming   atomic.Int32  // parcels that have yet to arrive
	unplaced atomic.Int32  // those, and the arrivals that the placer has yet to be given
	change   chan struct{} // is signalled when a partner's call or parcel ends

	mu sync.Mutex
	// busy has the other partners that have yet to say farewell, and open counts each one's parcels.
	busy  map[netip.AddrPort]bool
	open  map[netip.AddrPort]int
	heard map[netip.AddrPort]time.Time
}

// An arrival is a partner's items, or else lots of this bridge's own.
type arrival struct {
	items  []held
	parcel *delivery
	lots   []*lot
}

// A delivery is a partner's parcel, as its owner places it. Only the placer touches its shares.
type delivery struct {
	from   *origin
	shares []share
	// news is signalled when its locators are stored, when its other items are, when a wanted copy is made, and when all are settled.
	news chan struct{}
}

// A share is a parcel's items in one lot.
type share struct {
	lot  *lot
	keys []item.Key
	// reported are the receipts for them that the partner has been given.
	reported []*admit.Cutter
}

func newDepot(b *Bridge) *depot {
	d := &depot{
		Bridge: b, arrivals: make(chan arrival), room: newRoom(weight{maxWave, partnersShare}), fetching: make(chan struct{}, parallelFetches),
		origins: map[netip.AddrPort]*origin{}, change: make(chan struct{}, 1), busy: map[netip.AddrPort]bool{}, open: map[netip.AddrPort]int{}, heard: map[netip.AddrPort]time.Time{},
	}
	d.receiver = admit.NewReceiver(b.log, headsOnly{b.cfg.Verifier}, b.packer.blob, d.place)
	for i, partner := range b.cfg.Partners {
		if i != b.cfg.Self {
			d.heard[partner] = time.Now()
			d.busy[partner], d.origins[partner] = true, &origin{index: i, turns: make(chan struct{}, max(parallelFetches/len(b.cfg.Partners), 1))}
		}
	}
	return d
}

// add has some items placed with the next wave. It reports false if ctx has ended.
func (d *depot) add(ctx context.Context, a arrival) bool {
	d.unplaced.Add(1)
	return beat.Send(ctx, d.arrivals, a)
}

func (d *depot) run(ctx context.Context) error {
	var (
		due      <-chan time.Time
		arrived  time.Time
		arrivals int32
	)
	for w, full := d.newWave(backfill), minWave; ; {
		select {
		case a := <-d.arrivals:
			before := w.size
			if arrivals++; a.parcel != nil {
				a.parcel.spread(w, a.items)
			}
			for _, l := range a.lots {
				w.merge(l)
			}
			if w.size/minWave > before/minWave {
				clear(w.filling) // a peer now has about a batch of these parcels' locators
			}
			if arrived, due = time.Now(), time.After(waveIdle); w.size < full {
				continue
			}
		case <-due:
			if due = time.After(waveIdle); d.coming.Load() > 0 && d.cramped[backfill].Load() == 0 && time.Since(arrived) < maxPatience {
				continue
			}
		case <-ctx.Done():
			return ctx.Err()
		}
		for _, l := range w.lots {
			l.owned = true
		}
		beat.Send(ctx, d.placer.arrivals, w.inOrder())
		d.unplaced.Add(-arrivals)
		w, full, due, arrivals = d.newWave(backfill), min(2*full, max(ownerWave, d.waveSize()/len(d.cfg.Partners))), nil, 0
	}
}

// merge adds the items of one of this bridge's own lots.
func (w *wave) merge(l *lot) {
	if l.counted { // its items must not be counted again
		w.lots, w.size = append(w.lots, l), w.size+l.size
		return
	}
	for i, t := range l.tickets {
		w.add(l.held(i), t)
	}
}

// spread adds a parcel's items to a wave, and notes where they are.
func (v *delivery) spread(w *wave, items []held) {
	signal := func() { beat.Signal(v.news) }
	var locators, others *group
	settled := func() {
		if locators.unsettled.Load()+others.unsettled.Load() == 0 {
			signal()
		}
	}
	locators, others = newGroup(0, nil, signal, settled), newGroup(0, nil, signal, settled)
	locators.delivery, others.delivery = v, v
	places := map[*lot]int{}
	for _, it := range items {
		g := others
		if it.record.Key.Kind == item.Locator {
			g = locators
		}
		g.grow(1)
		l := w.add(it, ticket{group: g})
		i, seen := places[l]
		if !seen {
			i, places[l], v.shares = len(v.shares), len(v.shares), append(v.shares, share{lot: l})
		}
		v.shares[i].keys = append(v.shares[i].keys, it.record.Key)
	}
}

// isNews reports whether a placing has a receipt that counts, and that the partner has not been given.
func (s share) isNews(at placing) bool {
	return s.lot.counts(at) && !at.void() && !slices.Contains(s.reported, at.batch)
}

// hasten has one more copy made soon of the stored lots in some shards. The partner's table, or the deputy, may not know one of their five signers.
func (v *delivery) hasten(pl *planner, sharding item.Sharding, wanted []item.Shard) {
	for _, s := range v.shares {
		if l := s.lot; l.stored && slices.Contains(wanted, sharding.Of(s.keys[0])) && !slices.ContainsFunc(l.placings, s.isNews) && !slices.Contains(l.wantedBy, v) {
			l.wanted, l.wantedBy = l.holders()+1, append(l.wantedBy, v)
			pl.plan(l)
		}
	}
}

// unreported returns the keys for which each batch has a receipt that counts, and that it has not returned before.
func (v *delivery) unreported() map[*admit.Cutter][]item.Key {
	batches := map[*admit.Cutter][]item.Key{}
	for i := range v.shares {
		s := &v.shares[i]
		for _, at := range s.lot.placings {
			if s.isNews(at) {
				s.reported, batches[at.batch] = append(s.reported, at.batch), append(batches[at.batch], s.keys...)
			}
		}
	}
	v.shares = slices.DeleteFunc(v.shares, func(s share) bool { return s.lot.settled })
	return batches
}

// serve answers partners alone. Its context is that of the whole run.
func (d *depot) serve(ctx context.Context, req transport.Request) transport.Response {
	if !req.Proved {
		return transport.Response{NeedProof: true}
	}
	from, kind := d.origins[req.From], wire.Type(req.Body[0])
	if from == nil {
		return transport.Response{}
	}
	d.mu.Lock()
	if kind == admit.TypeFarewell {
		delete(d.busy, req.From)
	}
	d.mu.Unlock()
	d.hear(req.From, 0)
	d.shuffler.partners[from.index].hear()
	switch kind {
	case admit.TypeFarewell:
		return transport.Response{Body: []byte{}}
	case admit.TypeInquiry:
		return d.answerInquiry(ctx, req.Body[1:])
	case admit.TypeReferral:
		return d.shuffler.answerReferral(ctx, req.Body[1:])
	}
	return d.receiver.Serve(d.endpoint, req)
}

// place is an [admit.Placer]. It reports once the parcel's locators are stored, once all of it is, once it is settled, and before that when it is asked.
func (d *depot) place(ctx context.Context, c *admit.Consignment) error {
	d.hear(c.From, +1)
	defer d.hear(c.From, -1)
	var taken weight
	c.OnEnd = func() { d.room.release(taken) }
	parcel, err := d.gather(ctx, c, &taken)
	if parcel == nil {
		return err
	}
	for {
		var wanted []item.Shard
		select {
		case wanted = <-c.Asked:
		case <-parcel.news:
		case <-ctx.Done():
			return ctx.Err()
		}
		var batches map[*admit.Cutter][]item.Key
		if err := d.placer.do(ctx, func(pl *planner) {
			parcel.hasten(pl, d.sharding, wanted)
			batches = parcel.unreported()
		}); err != nil {
			return err
		}
		receipts := make([]admit.Receipt, 0, len(batches))
		for batch, keys := range batches {
			receipts = append(receipts, batch.Cut(keys))
		}
		if len(parcel.shares) == 0 {
			d.shrink(&taken, weight{heap: int64(c.Report(receipts))})
			return nil
		} else if len(receipts) > 0 {
			c.Report(receipts)
		}
	}
}

// shrink gives back the room that a parcel has taken beyond what it needs.
func (d *depot) shrink(taken *weight, needed weight) {
	needed = weight{min(needed.data, taken.data), min(needed.heap, taken.heap)}
	d.room.release(taken.minus(needed))
	*taken = needed
}

// gather fetches a parcel once there is room for it, and adds it to the next wave. It returns nil if that fails, or if it has no items.
func (d *depot) gather(ctx context.Context, c *admit.Consignment, taken *weight) (*delivery, error) {
	for _, count := range []*atomic.Int32{&d.coming, &d.unplaced} {
		count.Add(1)
		defer count.Add(-1)
	}
	for _, turn := range []chan struct{}{d.origins[c.From].turns, d.fetching} {
		if !beat.Send(ctx, turn, struct{}{}) {
			return nil, ctx.Err()
		}
		defer func() { <-turn }()
	}
	// This bridge may pack code in another way than the sender did.
	most := weight{data: 2 * int64(c.Bytes), heap: int64(2*c.Bytes + c.Keys*receivedOverhead)}
	if err := d.reserve(ctx, d.room, most, backfill); err != nil {
		return nil, err
	}
	*taken = most
	var (
		items  []held
		needed weight
	)
	err := c.Fetch(ctx, func(v item.Verified) error {
		it := d.hold(v.Item().Pack(v.Stub(), d.packer.pack))
		items, needed = append(items, it), needed.plus(weight{int64(it.size()), int64(heapOf(it.record) + receivedOverhead)})
		if needed.data > most.data {
			return admit.ErrFull
		}
		return nil
	})
	if err != nil || len(items) == 0 {
		for _, it := range items {
			it.spooled.release()
		}
		d.shrink(taken, weight{})
		return nil, err
	}
	d.shrink(taken, needed)
	d.mu.Lock()
	d.busy[c.From] = true // a late request would not undo a farewell, but a new parcel does
	d.mu.Unlock()
	parcel := &delivery{from: d.origins[c.From], news: make(chan struct{}, 1)}
	if !d.add(ctx, arrival{items: items, parcel: parcel}) {
		return nil, ctx.Err()
	}
	return parcel, nil
}

// hear notes a sign of a partner, and a change in its open parcels.
func (d *depot) hear(from netip.AddrPort, parcels int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.open[from] += parcels
	d.heard[from] = time.Now()
	beat.Signal(d.change)
}

// needed returns how much longer to wait for partners, if nothing more is heard.
func (d *depot) needed() (wait time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for partner := range d.busy {
		if wait = max(wait, partnerPatience-time.Since(d.heard[partner])); d.open[partner] > 0 {
			return partnerPatience
		}
	}
	return wait
}

// drain returns once every partner has said farewell, or has fallen silent and had its items settled.
func (d *depot) drain(ctx context.Context) {
	for wait := d.needed(); wait > 0 && ctx.Err() == nil; wait = d.needed() {
		select {
		case <-d.change:
		case <-time.After(wait):
		case <-ctx.Done():
		}
	}
}
