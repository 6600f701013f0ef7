package repair

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/replica/repair/planner"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/store"
)

// Types lists the requests that a [Desk] serves.
var Types = []wire.Type{holdings.TypeSummary, holdings.TypeNudge}

// maxNudges bounds those that wait for the planner.
const maxNudges = 128

// Stats is what repair knows at one moment. Totals run from the peer's start.
type Stats struct {
	planner.Counts
	// LostBlocks counts the blocks that no peer in reach has, and
	// LostLocatorShards the shards with too few locators, among the shards to
	// which this peer is the nearest. They are looked for every few minutes.
	LostBlocks, LostLocatorShards int
	// Listings counts the requests for a partner's keys.
	Listings uint64
	// ItemsPulled and BytesPulled count what was copied from other peers, and ItemsMirrored the part of that for mirrors.
	ItemsPulled, BytesPulled, ItemsMirrored uint64
}

// A nudge is one that has come in, from a proved address.
type nudge struct {
	from   transport.Contact
	shards []item.Shard
}

// A Desk is where the rest of a peer, and other peers, meet its [Repairer]. It
// answers from the last plan, so it never waits for one. All writes to the
// store go through it. It is safe for concurrent use.
type Desk struct {
	sharding item.Sharding
	self     transport.ID
	store    *store.Store
	log      *history.Log
	nudges   chan nudge
	changed  chan struct{}
	// retired is closed once a retiring peer has handed everything over.
	retired chan struct{}

	mu       sync.Mutex
	notice   planner.Notice
	plans    uint64 // counts the notices
	status   []byte
	stats    Stats
	below    uint64
	arrivals holdings.Arrivals
	// rescueEnds is the uplink's [holdings.Uplink.RescueEnds].
	rescueEnds time.Time
	// full says that a write has found no room since the last plan.
	full, retiring bool
	// No shard is in both of these.
	writers  map[item.Shard]int
	dropping map[item.Shard]bool
}

func newDesk(cfg Config) *Desk {
	return &Desk{
		sharding: cfg.Sharding, self: cfg.Self.ID, store: cfg.Store, log: cfg.Log,
		nudges: make(chan nudge, maxNudges), changed: make(chan struct{}, 1), retired: make(chan struct{}),
		notice:  planner.Notice{Spare: cfg.Store.Free(), Accepts: everything},
		writers: map[item.Shard]int{}, dropping: map[item.Shard]bool{},
	}
}

// Serve implements [transport.Handler].
func (d *Desk) Serve(_ context.Context, req transport.Request) transport.Response {
	if !req.Proved {
		return transport.Response{NeedProof: true}
	}
	if q, err := holdings.ParseSummaryRequest(req.Body); err == nil {
		return transport.Response{Body: d.summary(q, req.From).Append(nil), Class: transport.Urgent}
	}
	if n, err := holdings.ParseNudge(req.Body); err == nil {
		select {
		case d.nudges <- nudge{transport.Contact{ID: n.From, Addr: req.From}, n.Shards}:
			return transport.Response{Body: []byte{0}, Class: transport.Urgent}
		default:
		}
	}
	return transport.Response{}
}

// summary returns this peer's claims. The tallies are the store's own at this
// moment, so a peer never vouches for what it has lost or not yet fetched.
func (d *Desk) summary(q holdings.SummaryRequest, asker netip.AddrPort) *holdings.Summary {
	d.mu.Lock()
	n := d.notice
	d.mu.Unlock()
	s := n.Summary(q, asker, d.store.Shards(), func(shard item.Shard) planner.Holding {
		// What cannot be read is not claimed.
		all, _ := holdings.ContentsOf(d.store, shard, everything)
		settled, _ := holdings.ContentsOf(d.store, shard, q.Below)
		return planner.Holding{All: all, Settled: settled}
	})
	s.LogSize = d.log.Size()
	d.withArrivals(func(a *holdings.Arrivals) { a.Mark(time.Now(), q, s) })
	return s
}

func (d *Desk) withArrivals(use func(*holdings.Arrivals)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	use(&d.arrivals)
}

// describe adds to local what has happened at the desk, and returns when to ask again.
func (d *Desk) describe(local *planner.Local, clock func(time.Time) planner.Time) time.Time {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	for i, h := range local.Held {
		local.Held[i].Filling = d.arrivals.Filling(now, h.Shard)
	}
	local.Backfill, local.Full, local.Retiring, d.full = d.arrivals.Backfill(), d.full, d.retiring, false
	if !d.rescueEnds.IsZero() {
		local.RescueEnds = clock(d.rescueEnds)
	}
	if ends := d.arrivals.BackfillEnds(); ends.After(now) {
		return ends
	}
	return now.Add(time.Hour)
}

// post publishes a plan, which was made from an inventory.
func (d *Desk) post(n planner.Notice, in *inventory) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.plans++
	d.notice, d.below, d.stats.Counts, d.status = n, in.below, n.Counts, binary.BigEndian.AppendUint64(nil, n.Status)
	if n.Counts.Retiring && n.Counts.Shards == 0 && len(d.writers) == 0 && in.complete && in.version == d.store.Version() {
		select {
		case <-d.retired:
		default:
			close(d.retired)
		}
	}
}

// Status returns a few bytes for pongs, which change when the summary does.
func (d *Desk) Status() []byte {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.status
}

// Backfilling reports whether a bridge has lately written old items here.
func (d *Desk) Backfilling() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return time.Now().Before(d.arrivals.BackfillEnds())
}

// Demand implements [holdings.Planner].
func (d *Desk) Demand(pull holdings.Pull, from netip.AddrPort) holdings.Demand {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.notice.Demand(pull, from)
}

// Rescuing implements [holdings.Planner].
func (d *Desk) Rescuing(until time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.rescueEnds = until
}

// Stats returns what the last plan found.
func (d *Desk) Stats() Stats {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.stats
}

func (d *Desk) count(change func(*Stats)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	change(&d.stats)
}

// Takes reports whether this peer will store a bridge's items of a shard. It
// is lenient, since a bridge sees other liars and full disks than this peer
// does. What turns out not to belong here is surplus, and gives way.
func (d *Desk) Takes(shard item.Shard) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	state := d.notice.Standing(shard).State
	return !d.retiring && d.store.Fault() == nil && (state == planner.Owned ||
		state != planner.Yielded && state != planner.Mirror && d.notice.Spare > 0 && d.sharding.Point(shard)^uint64(d.self) <= d.notice.Accepts)
}

// View shows an item that a bridge has sent or asks about, as [store.Store.View] does.
func (d *Desk) View(key item.Key, want store.Want, use func(*item.Record, []int)) error {
	return d.store.View(key, want, use)
}

// Blob is [store.Store.Blob].
func (d *Desk) Blob(hash item.BlobHash) (item.PackedBlob, error) { return d.store.Blob(hash) }

// Put stores what a bridge has sent, as [store.Store.Put] does.
func (d *Desk) Put(items []item.Verified) error { return d.put(items, true) }

var errLeaving = fmt.Errorf("%w: the shard is being given up", disk.ErrFull)

// put stores items that the store lacks, which have come from a bridge or by repair.
func (d *Desk) put(items []item.Verified, byBridge bool) error {
	shards, arrivals := make([]item.Shard, len(items)), make([]holdings.Arrival, len(items))
	for i, v := range items {
		it := v.Item()
		shards[i] = d.sharding.Of(it.Key)
		arrivals[i] = holdings.Arrival{Shard: shards[i], Kind: it.Key.Kind, Block: it.Block, Digest: store.Digest(it.Key)}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if slices.ContainsFunc(shards, func(shard item.Shard) bool { return d.dropping[shard] || d.retiring }) {
		return errLeaving
	}
	for _, shard := range shards {
		d.writers[shard]++
	}
	d.mu.Unlock()
	err := d.store.Put(items)
	d.mu.Lock()
	if err == nil && byBridge {
		d.arrivals.Written(time.Now(), arrivals, cmp.Or(d.below, everything))
	} else if err == nil {
		d.arrivals.Pulled(time.Now(), arrivals)
	}
	for _, shard := range shards {
		if d.writers[shard]--; d.writers[shard] == 0 {
			delete(d.writers, shard)
		}
	}
	if d.full = d.full || errors.Is(err, disk.ErrFull); len(items) > 0 {
		d.Changed()
	}
	return err
}

var errChanged = errors.New("the shard has changed since it was proved")

// drop removes a shard, unless it has changed since others proved that they
// have it. So an item that was confirmed meanwhile is never lost.
func (d *Desk) drop(proved holdings.Claim) error {
	d.mu.Lock()
	idle := d.writers[proved.Shard] == 0
	d.dropping[proved.Shard] = idle
	d.mu.Unlock()
	defer func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		delete(d.dropping, proved.Shard)
	}()
	if held, err := holdings.ContentsOf(d.store, proved.Shard, everything); !idle || err != nil || !held.Same(proved.Contents) {
		return errChanged
	}
	return d.store.Drop(proved.Shard)
}

// Changed tells repair that the store has changed, as when it finds damage.
func (d *Desk) Changed() { beat.Signal(d.changed) }

// Retire makes the peer refuse new items, for good, and returns once others
// have proved that they hold all that it has. Nothing is removed.
func (d *Desk) Retire(ctx context.Context) error {
	d.mu.Lock()
	d.retiring = true
	d.mu.Unlock()
	d.Changed()
	select {
	case <-d.retired:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("%d shards are not yet handed over: %w", d.Stats().Shards, context.Cause(ctx))
	}
}
