package bridge

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/base/pipeline"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/census"
)

// An IndexSource is a node that may have the chain's index. It is trusted no more than a [Source].
type IndexSource interface {
	// IndexSize returns the number of first blocks whose tables are signed, or [index.ErrNone].
	IndexSize(context.Context) (uint64, error)
	// IndexItem returns a page or a tile.
	IndexItem(context.Context, item.Key) (item.Item, error)
}

// The index has lanes and memory of its own, so no block waits for it.
const indexTipShare, indexShare = 4 << 20, 16 << 20

// indexRange returns the blocks up to last whose pages the bridge places. Block 0 goes
// with block 1, so bridges that divide a chain among them place each page and tile once.
func (c *Config) indexRange(last uint64) blockset.Range {
	if c.From == 1 {
		return blockset.Through(0, last)
	}
	return blockset.Through(c.From, last)
}

// publishIndex places the pages of each table once it is signed, and the tiles, until ctx ends.
func (b *Bridge) publishIndex(ctx context.Context) error {
	if b.cfg.Index == nil {
		return nil
	}
	older, tip := newLane(b, backfill, indexShare), newLane(b, urgent, indexTipShare)
	older.shuffles = b.shuffler != nil
	backlog := newBacklog()
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error {
		for {
			jobs := older.indexJobs(ctx, backlog.drain)
			select {
			case <-backlog.added:
			case shards := <-b.lostIndex:
				jobs = older.shardJobs(shards)
			case <-ctx.Done():
				return ctx.Err()
			}
			if err := older.dispatch(ctx, older.loadIndex(ctx, jobs)); err != nil {
				return err
			}
		}
	})
	tasks.Go(func() error { return b.followIndex(ctx, tip, backlog) })
	return tasks.Wait()
}

// followIndex publishes the newest blocks' pages, and leaves the others in a backlog.
func (b *Bridge) followIndex(ctx context.Context, tip *lane, older *backlog) error {
	for taken := b.Progress().Indexed; b.cfg.To == 0 || !taken.Covers(blockset.Of(b.cfg.indexRange(b.cfg.To))); {
		size, err := b.cfg.Index.IndexSize(ctx)
		switch {
		case errors.Is(err, index.ErrNone) && b.cfg.To != 0:
			b.journal.record(ctx, entry{noIndex: true})
			return nil
		case errors.Is(err, index.ErrNone):
		case err != nil:
			b.warner.warn("waiting for the source's index", "err", err)
		case size > 0:
			signed := b.cfg.indexRange(min(size-1, b.last()))
			due := blockset.Of(signed).Minus(taken)
			var newest blockset.Set
			if taken = taken.Union(due); b.cfg.To == 0 {
				newest = due.Within(blockset.Through(max(b.last(), tipDepth)-tipDepth+1, b.last()))
			}
			for block := range newest.Values() {
				if (block+1)%index.Level(2).Blocks() == 0 { // it has hundreds of pages
					newest = newest.Minus(blockset.Of(blockset.One(block)))
				}
			}
			older.add(due.Minus(newest))
			if len(newest) > 0 {
				if err := tip.dispatch(ctx, tip.loadIndex(ctx, tip.indexJobs(ctx, newest.Values()))); err != nil {
					return err
				}
			}
		}
		if b.cfg.To != 0 && size <= b.cfg.To && b.Progress().Settled.Has(b.cfg.From) {
			b.warner.warn("waiting for the attesters to sign the index", "signed_blocks", size)
		}
		if err := beat.Sleep(ctx, pollEvery); err != nil {
			return err
		}
	}
	return nil
}

// An indexJob is one page or tile to place.
type indexJob struct {
	loaded
	key item.Key
}

// indexJobs yields the items of the index that some blocks prove.
func (l *lane) indexJobs(ctx context.Context, blocks iter.Seq[uint64]) iter.Seq[indexJob] {
	return func(yield func(indexJob) bool) {
		for block := range blocks {
			count := 0
			for range index.KeysOf(block) {
				count++
			}
			all := newGroup(count, l.room, func() {}, func() { l.journal.record(ctx, entry{indexed: &block}) })
			for key := range index.KeysOf(block) {
				if !yield(indexJob{loaded{number: block, group: all}, key}) {
					return
				}
			}
		}
	}
}

// shardJobs yields the items that have been placed in some shards.
func (l *lane) shardJobs(shards []item.Shard) iter.Seq[indexJob] {
	return func(yield func(indexJob) bool) {
		for _, shard := range shards {
			for block, key := range l.indexIn(shard, l.Progress().Indexed) {
				if !yield(indexJob{loaded{number: block, group: newGroup(1, l.room, func() {}, func() {})}, key}) {
					return
				}
			}
		}
	}
}

// indexIn yields the block and the key of each page and tile that some blocks have in a shard.
func (b *Bridge) indexIn(shard item.Shard, blocks blockset.Set) iter.Seq2[uint64, item.Key] {
	return func(yield func(uint64, item.Key) bool) {
		for tile := range index.TilesIn(b.sharding, shard) {
			if blocks.Has(0) && !yield(0, tile.Key()) {
				return
			}
		}
		for page := range index.PagesIn(b.sharding, shard, blocks.Span().To) {
			if blocks.Has(page.Last()) && !yield(page.Last(), page.Key()) {
				return
			}
		}
	}
}

// lackingIndex returns, in order, the shards in which a census has found fewer pages and tiles than some blocks have.
func (b *Bridge) lackingIndex(c *census.Census, indexed blockset.Set) (shards []item.Shard) {
	indexed = indexed.Within(blockset.Through(0, c.Newest))
	for shard := item.Shard(0); len(indexed) > 0 && uint32(shard) < b.sharding.Count(); shard++ {
		placed := 0
		for range b.indexIn(shard, indexed) {
			placed++
		}
		if c.IndexByShard[shard] < placed {
			shards = append(shards, shard)
		}
	}
	return shards
}

// restoreIndex has some shards' pages and tiles placed again. If the index's lane is busy, a later census finds them again.
func (b *Bridge) restoreIndex(shards []item.Shard) {
	if len(shards) == 0 {
		return
	}
	select {
	case b.lostIndex <- shards:
		b.cfg.Logger.Warn("publishing lost pages of the index again", "shards", len(shards))
	default:
	}
}

// loadIndex yields items one at a time, since a large table would not fit in memory.
func (l *lane) loadIndex(ctx context.Context, jobs iter.Seq[indexJob]) iter.Seq[loaded] {
	return pipeline.Map(ctx, jobs, min(2*runtime.GOMAXPROCS(0), 32), func(ctx context.Context, j indexJob) loaded {
		it, header, err := l.readIndex(ctx, j.number, j.key)
		for ; err != nil && beat.Sleep(ctx, maxRetryPause) == nil; it, header, err = l.readIndex(ctx, j.number, j.key) {
			l.warner.warn("waiting for the source's index", "err", err)
		}
		if j.err = ctx.Err(); j.err == nil {
			j.items = []held{{record: it.Pack(header.Stub(), l.packer.pack)}}
		}
		return j.loaded
	})
}

// readIndex asks the source for a page or a tile once, and verifies it. A wrong one is no reason to stop storing blocks.
func (b *Bridge) readIndex(ctx context.Context, block uint64, key item.Key) (it item.Item, header history.Proven, err error) {
	if err = b.log.Fill(ctx, b.cfg.Source, block/history.EpochSize); err != nil {
		return it, header, err
	}
	if header, err = b.log.Header(block); err != nil {
		return it, header, err
	}
	if it, err = b.cfg.Index.IndexItem(ctx, key); err != nil {
		return it, header, err
	}
	verified, err := item.Verify(b.cfg.Verifier, key, header, it.Parts)
	if err != nil {
		return it, header, fmt.Errorf("the source gave a wrong %v: %w", key, err)
	}
	return verified.Item(), header, nil
}
