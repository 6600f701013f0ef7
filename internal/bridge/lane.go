package bridge

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/larchain/tracewell/internal/admit"
	"github.com/larchain/tracewell/internal/history"
	"github.com/larchain/tracewell/internal/item"
	"github.com/larchain/tracewell/internal/pipeline"
	"github.com/larchain/tracewell/internal/recent"
)

const (
	// A lane has bundlesPerPeer bytes of bundles unsettled for each peer, within
	// these bounds. More would only lengthen the queues that locators wait in.
	bundlesPerPeer         = 512 << 10
	minBundles, maxBundles = 16 << 20, 128 << 20
	// Locators go out in waves, so that each peer gets many in one batch. A
	// wave has wavePerPeer for each peer, within these bounds.
	wavePerPeer      = 64
	minWave, maxWave = 1 << 12, 1 << 17
	// fanOutPerPeer is how many locators a wave needs for each peer before
	// it is worth more calls to have peers pass them on.
	fanOutPerPeer = 16
	// maxLot bounds the locators in one lot.
	maxLot = admit.MaxKeys / 8
)

// A priority says whose work goes first.
type priority int

const (
	urgent priority = iota
	backfill
	priorities // their number
)

// A lane reads blocks from the source, and hands them to the placer as lots. It
// has memory of its own, so a backfill never holds up the tip.
type lane struct {
	*Bridge
	priority priority
	// These are taken by the weight of unsettled bundles and the number of
	// unsettled locators.
	bundles, locators *semaphore.Weighted
}

func newLane(b *Bridge, p priority) *lane {
	return &lane{b, p, semaphore.NewWeighted(maxBundles), semaphore.NewWeighted(2*maxWave + item.MaxParts)}
}

// A loaded block is verified, and ready to send.
type loaded struct {
	number  uint64
	records []*item.Record
	err     error
}

func everything(item.Key) bool { return true }

// publish returns once the placer has been given the wanted items of the blocks.
func (l *lane) publish(ctx context.Context, blocks iter.Seq[uint64], wanted func(item.Key) bool) error {
	w := wave{}
	load := func(ctx context.Context, number uint64) loaded {
		records, err := l.load(ctx, number, wanted)
		return loaded{number, records, err}
	}
	for next := range pipeline.Map(ctx, blocks, min(2*runtime.GOMAXPROCS(0), 32), load) {
		if next.err != nil {
			return next.err
		}
		b := &block{number: next.number, unstored: len(next.records), unsettled: len(next.records)}
		for _, rec := range next.records {
			if rec.Key.Kind == item.Locator {
				w.add(l.sharding.Of(rec.Key), rec, b)
			} else if err := l.send(ctx, l.bundles, l.weigh(rec), true, new(lot).add(rec, b)); err != nil {
				return err
			}
		}
		if w.count >= min(max(wavePerPeer*l.table.Len(), minWave), maxWave) {
			if err := l.sendWave(ctx, w); err != nil {
				return err
			}
			w = wave{}
		}
	}
	return l.sendWave(ctx, w)
}

// weigh returns a bundle's share of a lane's memory, which is larger in a small network.
func (l *lane) weigh(rec *item.Record) int {
	room := min(max(bundlesPerPeer*l.table.Len(), minBundles), maxBundles)
	return min(admit.Size(rec), room) * (maxBundles / room)
}

// A wave gathers locators into lots by shard.
type wave struct {
	lots  map[item.Shard][]*lot
	count int
}

func (w *wave) add(shard item.Shard, rec *item.Record, b *block) {
	if w.lots == nil {
		w.lots = map[item.Shard][]*lot{}
	}
	lots := w.lots[shard]
	if len(lots) == 0 || len(lots[len(lots)-1].records) == maxLot {
		lots = append(lots, &lot{})
		w.lots[shard] = lots
	}
	lots[len(lots)-1].add(rec, b)
	w.count++
}

// sendWave goes in order of shard, which keeps each peer's lots together. It
// begins anywhere, or bridges that started together would all call on the same peers.
func (l *lane) sendWave(ctx context.Context, w wave) error {
	var lots []*lot
	shards := slices.Sorted(maps.Keys(w.lots))
	first := rand.IntN(len(shards) + 1)
	for _, shard := range slices.Concat(shards[first:], shards[:first]) {
		lots = append(lots, w.lots[shard]...)
	}
	return l.send(ctx, l.locators, 1, w.count >= fanOutPerPeer*l.table.Len(), lots...)
}

// send waits for memory, at a weight for each record, and hands lots to the placer.
func (l *lane) send(ctx context.Context, memory *semaphore.Weighted, weight int, fanOut bool, lots ...*lot) error {
	var total int64
	for _, t := range lots {
		share := int64(weight * len(t.records))
		t.priority, t.fanOut, t.release = l.priority, fanOut, func() { memory.Release(share) }
		t.point = l.sharding.Point(l.sharding.Of(t.records[0].Key))
		total += share
	}
	if err := memory.Acquire(ctx, total); err != nil {
		return err
	}
	select {
	case l.placer.arrivals <- lots:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// load reads a block from the source, and verifies and packs its wanted items.
func (b *Bridge) load(ctx context.Context, number uint64, wanted func(item.Key) bool) (records []*item.Record, err error) {
	var (
		header history.Proven
		items  []item.Item
	)
	if err := b.persist(ctx, fmt.Sprintf("read block %d", number), func(ctx context.Context) (err error) {
		if err = b.log.Fill(ctx, b.cfg.Source, number/history.EpochSize); err != nil {
			return err
		}
		if header, err = b.log.Header(number); err != nil {
			return err
		}
		items, err = b.cfg.Source.Items(ctx, number)
		return err
	}); err != nil {
		return nil, err
	}
	if len(items) == 0 || len(items) > 1+item.MaxParts || items[0].Key != item.BundleKey(number) {
		return nil, fmt.Errorf("the source's block %d is not a bundle and its locators", number)
	}
	stub := header.Stub()
	for _, it := range items {
		if !wanted(it.Key) {
			continue
		}
		v, err := item.Verify(b.cfg.Verifier, it.Key, header, it.Parts)
		if errors.Is(err, item.ErrUnsupported) {
			return nil, fmt.Errorf("block %d needs a newer version of this program: %w", number, err)
		} else if err != nil {
			return nil, fmt.Errorf("the source gave a wrong %v: %w", it.Key, err)
		}
		records = append(records, v.Item().Pack(stub, b.packer.pack))
	}
	return records, nil
}

// A packer compresses each popular blob once.
type packer struct {
	mu     sync.Mutex
	packed *recent.Map[item.BlobHash, item.PackedBlob]
}

func newPacker() *packer { return &packer{packed: recent.New[item.BlobHash, item.PackedBlob](2048)} }

func (p *packer) pack(blob item.Blob) item.PackedBlob {
	p.mu.Lock()
	packed, ok := p.packed.Get(blob.Hash())
	p.mu.Unlock()
	if !ok {
		packed = blob.Pack()
		p.mu.Lock()
		p.packed.Put(blob.Hash(), packed)
		p.mu.Unlock()
	}
	return packed
}
