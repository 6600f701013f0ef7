package bridge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/base/pipeline"
	"github.com/larchain/tracewell/internal/base/recent"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/admit"
)

const (
	// Blocks go out in waves, so that one offer brings a peer all of its share.
	// A wave has wavePerPeer bytes for each peer, within these bounds, and a
	// lane has room for two.
	wavePerPeer      = 320 << 10
	minWave, maxWave = 16 << 20, 640 << 20
	laneMemory       = 2 * maxWave
	// slowRead is the longest that a new block may keep the next ones waiting: the time aimed at for storing one.
	slowRead = 10 * time.Second
	// maxLot bounds the locators in one lot.
	maxLot = admit.MaxKeys / 8
)

// A lane reads blocks from the source, and hands them to the placer as lots. It
// has memory of its own, so a backfill never holds up the tip.
type lane struct {
	*Bridge
	priority priority
	// memory is taken by the weight of unsettled items.
	memory *semaphore.Weighted
	// shuffles says that it shares its lots with the partners.
	shuffles bool
	// patient says that its blocks are stored already.
	patient bool
}

func newLane(b *Bridge, p priority) *lane {
	return &lane{Bridge: b, priority: p, memory: semaphore.NewWeighted(laneMemory)}
}

// drain returns once all that the lane has published is settled. The lane can then take no more.
func (l *lane) drain(ctx context.Context) error { return l.memory.Acquire(ctx, laneMemory) }

// A loaded block is ready to send.
type loaded struct {
	number  uint64
	records []*item.Record
	err     error
}

func everything(item.Key) bool { return true }

// publish returns once the placer has been given the wanted items of the blocks.
func (l *lane) publish(ctx context.Context, blocks iter.Seq[uint64], wanted func(item.Key) bool) error {
	w := l.newWave(l.priority)
	load := func(ctx context.Context, number uint64) loaded {
		records, err := l.load(ctx, number, wanted)
		return loaded{number, records, err}
	}
	for next := range pipeline.Map(ctx, blocks, min(2*runtime.GOMAXPROCS(0), 32), load) {
		if errors.Is(next.err, errBulky) {
			l.backlog.add(Ranges{{next.number, next.number}})
			continue
		} else if next.err != nil {
			return next.err
		}
		number := next.number
		w.blocks.add(number)
		block := newGroup(len(next.records), l.memory, func() {
			if !l.patient {
				l.journal.record(ctx, entry{stored: number})
			}
		}, nil)
		block.onSettled = func() {
			if block.letGo.Load() {
				l.unsettled.add(Ranges{{number, number}})
			} else {
				l.journal.record(ctx, entry{settled: number})
			}
		}
		for _, rec := range next.records {
			weight := l.weigh(rec)
			if err := l.take(ctx, weight); err != nil {
				return err
			}
			w.add(rec, ticket{block, weight})
		}
		if w.weight >= maxWave {
			if err := l.send(ctx, w); err != nil {
				return err
			}
			w = l.newWave(l.priority)
		}
	}
	return l.send(ctx, w)
}

// take takes some of the lane's memory.
func (l *lane) take(ctx context.Context, weight int64) error {
	if l.patient {
		return l.memory.Acquire(ctx, weight)
	}
	return l.reserve(ctx, l.memory, weight, l.priority)
}

// reserve takes memory for some items, and lets the placer know while they have to wait for it.
func (b *Bridge) reserve(ctx context.Context, memory *semaphore.Weighted, weight int64, p priority) error {
	if memory.TryAcquire(weight) {
		return nil
	}
	b.cramped[p].Add(1)
	defer b.cramped[p].Add(-1)
	return memory.Acquire(ctx, weight)
}

// waveSize returns the bytes of a full wave.
func (b *Bridge) waveSize() int { return min(max(wavePerPeer*b.table.Len(), minWave), maxWave) }

// weigh returns an item's share of a lane's memory, which is larger in a small network.
func (b *Bridge) weigh(rec *item.Record) int64 {
	return min(int64(admit.Size(rec))*maxWave/int64(b.waveSize()), maxWave/2)
}

// A wave gathers items into lots: each bundle alone, and locators by shard.
type wave struct {
	sharding item.Sharding
	priority priority
	// directLocators says that its locators are not worth passing on. A new block's would wait. And once
	// eight bridges share a backfill, the peers' calls cost more than the bytes: see journal/load-cpu.md.
	directLocators bool
	blocks         Ranges // that a lane has read into it
	lots           []*lot
	filling        map[item.Shard]*lot
	size           int
	weight         int64
}

func (b *Bridge) newWave(p priority) *wave {
	return &wave{sharding: b.sharding, priority: p, directLocators: p == urgent || len(b.cfg.Partners) >= item.Copies, filling: map[item.Shard]*lot{}}
}

func (w *wave) add(rec *item.Record, t ticket) {
	shard, size := w.sharding.Of(rec.Key), admit.Size(rec)
	l := w.filling[shard]
	if rec.Key.Kind == item.Bundle || l == nil || len(l.records) == maxLot {
		l = &lot{point: w.sharding.Point(shard), priority: w.priority}
		if w.lots = append(w.lots, l); rec.Key.Kind == item.Locator {
			w.filling[shard], l.direct = l, w.directLocators
		}
	}
	l.records, l.tickets, l.size = append(l.records, rec), append(l.tickets, t), l.size+size
	w.size, w.weight = w.size+size, w.weight+t.weight
}

// inOrder returns a backfill's locators as they came, so that a parcel's are in few batches, each of which costs
// its sender a signature to check. The bundles follow by shard, so that a batch has much for few of a peer's files.
func (w *wave) inOrder() []*lot {
	rank := func(l *lot) uint64 {
		if l.records[0].Key.Kind == item.Locator {
			return 0
		}
		return l.point
	}
	if w.priority == backfill {
		slices.SortStableFunc(w.lots, func(a, b *lot) int { return cmp.Compare(rank(a), rank(b)) })
	}
	return w.lots
}

// send hands a wave to the placer, or shares it with the partners.
func (l *lane) send(ctx context.Context, w *wave) error {
	for _, lot := range w.lots {
		lot.patient = l.patient
	}
	if l.shuffles {
		l.shuffler.deal(ctx, w.lots)
	} else {
		beat.Send(ctx, l.placer.arrivals, w.inOrder())
	}
	if l.shuffler != nil && !l.patient {
		l.shuffler.unsent.strike(w.blocks)
	}
	return ctx.Err()
}

// errBulky is for a new block that is left to the backfill, since it would hold up those after it.
var errBulky = errors.New("the block is larger than a batch, or slow to read")

// load reads a block from the source, and verifies and packs its wanted items. A shuffler replays bundles later.
// The locators are made from the verified head, so the source can leave none out.
func (l *lane) load(ctx context.Context, number uint64, wanted func(item.Key) bool) (records []*item.Record, err error) {
	var (
		header history.Proven
		items  []item.Item
	)
	if err := l.persist(ctx, fmt.Sprintf("read block %d", number), func(ctx context.Context) (err error) {
		if err = l.log.Fill(ctx, l.cfg.Source, number/history.EpochSize); err != nil {
			return err
		}
		if header, err = l.log.Header(number); err != nil {
			return err
		}
		items, err = l.read(ctx, number)
		return err
	}); err != nil {
		return nil, err
	}
	if len(items) == 0 || items[0].Key != item.BundleKey(number) || len(items[0].Parts) == 0 {
		return nil, fmt.Errorf("the source's block %d is not a bundle", number)
	}
	bundle := items[0]
	if bundle.Block = number; l.priority == urgent && item.Size(bundle.Parts) > admit.BatchBytes {
		return nil, errBulky
	}
	head, err := l.cfg.Verifier.Open(bundle.Key, header, bundle.Parts[0])
	if err != nil {
		return nil, blame(bundle, err)
	}
	if wanted(bundle.Key) && !l.shuffles {
		if err := l.verify(bundle, header); err != nil {
			return nil, err
		}
	}
	stub := header.Stub()
	for _, it := range append([]item.Item{bundle}, l.cfg.Verifier.Locators(head)...) {
		if wanted(it.Key) {
			records = append(records, it.Pack(stub, l.packer.pack))
		}
	}
	return records, nil
}

// read asks the source for a block once.
func (l *lane) read(ctx context.Context, number uint64) ([]item.Item, error) {
	l.reads.Add(1)
	defer l.reads.Add(-1)
	if l.priority == urgent {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, slowRead, errBulky)
		defer cancel()
	}
	items, err := l.cfg.Source.Items(ctx, number)
	if err != nil && errors.Is(context.Cause(ctx), errBulky) {
		return nil, fatal{errBulky}
	}
	return items, err
}

// verify replays one of the source's bundles.
func (b *Bridge) verify(bundle item.Item, header history.Proven) error {
	if _, err := item.Verify(b.cfg.Verifier, bundle.Key, header, bundle.Parts); err != nil {
		return blame(bundle, err)
	}
	return nil
}

// blame says whose fault it is that a bundle has failed its check.
func blame(bundle item.Item, err error) error {
	if errors.Is(err, item.ErrUnsupported) {
		return fmt.Errorf("block %d needs a newer version of this program: %w", bundle.Block, err)
	}
	return fmt.Errorf("the source gave a wrong %v: %w", bundle.Key, err)
}

// A packer compresses each popular blob once.
type packer struct {
	mu     sync.Mutex
	packed *recent.Map[item.BlobHash, item.PackedBlob]
}

func newPacker() *packer { return &packer{packed: recent.New[item.BlobHash, item.PackedBlob](2048)} }

var errNotPacked = errors.New("the blob has not been packed lately")

func (p *packer) blob(hash item.BlobHash) (item.PackedBlob, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if packed, ok := p.packed.Get(hash); ok {
		return packed, nil
	}
	return item.PackedBlob{}, errNotPacked
}

func (p *packer) pack(blob item.Blob) item.PackedBlob {
	packed, err := p.blob(blob.Hash())
	if err != nil {
		packed = blob.Pack()
		packed.Packed = slices.Clone(packed.Packed) // or it would keep the reply that it came in
		p.mu.Lock()
		defer p.mu.Unlock()
		p.packed.Put(blob.Hash(), packed)
	}
	return packed
}
