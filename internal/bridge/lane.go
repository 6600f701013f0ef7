package bridge

import (
	"context"
	"errors"
	"fmt"
	"iter"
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
	// Blocks go out in waves, so that one offer brings a peer all of its share.
	// A wave has wavePerPeer bytes for each peer, within these bounds, and a
	// lane has room for two.
	wavePerPeer      = 320 << 10
	minWave, maxWave = 16 << 20, 640 << 20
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
	// memory is taken by the weight of unsettled items.
	memory *semaphore.Weighted
}

func newLane(b *Bridge, p priority) *lane { return &lane{b, p, semaphore.NewWeighted(2 * maxWave)} }

// A loaded block is verified, and ready to send.
type loaded struct {
	number  uint64
	records []*item.Record
	err     error
}

func everything(item.Key) bool { return true }

// publish returns once the placer has been given the wanted items of the blocks.
func (l *lane) publish(ctx context.Context, blocks iter.Seq[uint64], wanted func(item.Key) bool) error {
	w := newWave()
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
			weight := l.weigh(rec)
			if err := l.memory.Acquire(ctx, weight); err != nil {
				return err
			}
			w.add(l.sharding.Of(rec.Key), rec, b, weight)
		}
		if w.weight >= maxWave {
			if err := l.send(ctx, w); err != nil {
				return err
			}
			w = newWave()
		}
	}
	return l.send(ctx, w)
}

// weigh returns an item's share of a lane's memory, which is larger in a small network.
func (l *lane) weigh(rec *item.Record) int64 {
	size := min(max(wavePerPeer*int64(l.table.Len()), minWave), maxWave)
	return min(int64(admit.Size(rec))*maxWave/size, maxWave/2)
}

// A wave gathers items into lots: each bundle alone, and locators by shard.
type wave struct {
	bundles, locators []*lot
	filling           map[item.Shard]*lot
	count             int // of locators
	weight            int64
}

func newWave() wave { return wave{filling: map[item.Shard]*lot{}} }

func (w *wave) add(shard item.Shard, rec *item.Record, b *block, weight int64) {
	t := w.filling[shard]
	switch {
	case rec.Key.Kind == item.Bundle:
		t = &lot{}
		w.bundles = append(w.bundles, t)
	case t == nil || len(t.records) == maxLot:
		t = &lot{}
		w.filling[shard], w.locators = t, append(w.locators, t)
		fallthrough
	default:
		w.count++
	}
	t.records, t.blocks, t.size = append(t.records, rec), append(t.blocks, b), t.size+admit.Size(rec)
	t.weight, w.weight = t.weight+weight, w.weight+weight
}

// send hands a wave to the placer.
func (l *lane) send(ctx context.Context, w wave) error {
	manyLocators := w.count >= fanOutPerPeer*l.table.Len()
	for _, t := range slices.Concat(w.bundles, w.locators) {
		key := t.records[0].Key
		t.priority, t.memory, t.point = l.priority, l.memory, l.sharding.Point(l.sharding.Of(key))
		t.fanOut = key.Kind == item.Bundle || manyLocators
	}
	select {
	case l.placer.arrivals <- arrival{l.priority, w.bundles, w.locators}:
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
