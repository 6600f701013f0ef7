package bridge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/base/pipeline"
	"github.com/larchain/tracewell/internal/proof/expected"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/proof/item"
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

// errIndexGone ends a bridge with a last block, whose source had an index and has none now.
var errIndexGone = errors.New("the blocks are settled, but pages or tiles are missing, and the source no longer keeps an index, or gives a wrong one: " +
	"start the node with its index and run this again, or use --no-index")

// indexRange returns the blocks up to last whose pages the bridge places. Bridges that divide a chain among them place each page and tile once.
func (c *Config) indexRange(last uint64) blockset.Range { return expected.Indexed(c.From, last) }

// publishIndex places the pages of each table once it is signed, and the tiles, until ctx ends. It also places what a census has missed, epochs too.
func (b *Bridge) publishIndex(ctx context.Context) error {
	older, tip := newLane(b, backfill, indexShare), newLane(b, urgent, indexTipShare)
	backlog := b.newBacklog(nil)
	tasks, placing := errgroup.WithContext(ctx)
	tasks.Go(func() error {
		for ctx := placing; ; {
			var err error
			select {
			case <-backlog.added:
				err = older.publishPages(ctx, backlog)
			case lost := <-b.lostIndex:
				err = older.restorePages(ctx, lost)
			case <-ctx.Done():
				err = ctx.Err()
			}
			if err != nil {
				return err
			}
		}
	})
	if b.cfg.hasIndex() && (b.cfg.To == 0 || !b.Progress().Indexed.Covers(blockset.Of(b.cfg.indexRange(b.cfg.To)))) {
		asking, taken := context.WithCancel(placing)
		tasks.Go(func() error {
			defer taken()
			return b.followIndex(placing, tip, backlog)
		})
		tasks.Go(func() error {
			if err := b.followSigned(asking); asking.Err() == nil {
				return err
			}
			return nil
		})
	}
	return b.outliveIndex(ctx, tasks.Wait())
}

// outliveIndex notes an error that says that the source has no index, so that the blocks are still settled. It returns any other.
func (b *Bridge) outliveIndex(ctx context.Context, err error) error {
	if !errors.Is(err, index.ErrNone) {
		return err
	}
	if b.sawIndex.Load() || len(b.Progress().Indexed) > 0 {
		b.indexGone.Store(true)
	}
	b.journal.record(ctx, entry{noIndex: true})
	return nil
}

// sourcesLackIndex reports whether every source has last said that it keeps no index, or has given a wrong item of it.
// A source that does not answer may have one.
func (b *Bridge) sourcesLackIndex() bool {
	return !slices.ContainsFunc(b.sources, func(s *source) bool { return !s.noIndex.Load() && !s.dropped.Load() })
}

// givesUpIndex reports whether the bridge has a last block, and its sources lack the index.
func (b *Bridge) givesUpIndex() bool { return b.cfg.To != 0 && b.sourcesLackIndex() }

// mayGetIndex reports whether a source has had an index in this run, or may have one.
func (b *Bridge) mayGetIndex() bool { return b.sawIndex.Load() || !b.sourcesLackIndex() }

// persistIndex repeats a call for an item to a source that has some of the blocks, until it works or ctx ends. Nothing that is wrong with
// the index is a reason to stop storing blocks. A bridge that follows the chain also waits for sources that have none.
func (b *Bridge) persistIndex(ctx context.Context, key item.Key, blocks blockset.Range, call func(*source) error) error {
	r := retry{Bridge: b}
	defer r.clear()
	for {
		began := time.Now()
		b.reads.Add(1)
		err := b.withSource(ctx, blocks, call)
		if b.reads.Add(-1); err == nil || ctx.Err() != nil {
			return ctx.Err()
		} else if key.Kind != item.Epoch && b.givesUpIndex() {
			return index.ErrNone
		}
		_ = r.failed("read the index", began, errors.New(err.Error())) // as text, it is not fatal
		if err := beat.Sleep(ctx, r.pause); err != nil {
			return err
		}
	}
}

// followIndex publishes the newest blocks' pages, and leaves the others in a backlog.
func (b *Bridge) followIndex(ctx context.Context, tip *lane, older *backlog) error {
	for taken := b.Progress().Indexed; b.cfg.To == 0 || !taken.Covers(blockset.Of(b.cfg.indexRange(b.cfg.To))); {
		select {
		case <-b.signedMore:
		case <-time.After(pollEvery):
		case <-ctx.Done():
			return ctx.Err()
		}
		size := b.signed.Load()
		if size > 0 {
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
				if err := tip.publishPages(ctx, newBacklog(1, newest)); err != nil {
					return err
				}
			}
		}
		if b.cfg.To != 0 && size <= b.cfg.To && b.sawIndex.Load() && b.Progress().Settled.Has(b.cfg.From) {
			b.logLimiter.warn("waiting for the attesters to sign the index", "signed_blocks", size)
		}
	}
	return nil
}

// followSigned keeps [Bridge.signed] at the greatest that any source has said, until ctx ends or the index is given up. The sources take
// turns, so one is asked every [pollEvery] however many there are, and none waits for another. None is asked while all final blocks are signed.
func (b *Bridge) followSigned(ctx context.Context) error {
	polls, ctx := errgroup.WithContext(ctx)
	for _, s := range b.sources {
		hasNone := make(chan struct{}, 1)
		polls.Go(func() error {
			r := retry{Bridge: b}
			defer r.clear()
			for {
				if b.signed.Load() > b.last() || s.dropped.Load() {
					r.clear()
				} else if b.askSigned(ctx, s, &r); s.noIndex.Load() {
					beat.Signal(hasNone)
				}
				if b.givesUpIndex() {
					return index.ErrNone
				} else if err := beat.Sleep(ctx, time.Duration(len(b.sources))*pollEvery); err != nil {
					return err
				}
			}
		})
		select {
		case <-hasNone: // so that a thousand with none take no longer than their answers
		case <-time.After(pollEvery):
		case <-ctx.Done():
		}
	}
	return polls.Wait()
}

// askSigned asks one source for the number of first blocks whose tables are signed.
func (b *Bridge) askSigned(ctx context.Context, s *source, r *retry) {
	began := time.Now()
	size, err := s.Index.IndexSize(ctx)
	if none := errors.Is(err, index.ErrNone); s.noIndex.Swap(none) != none {
		b.journal.record(ctx, entry{})
	}
	if err == nil {
		b.sawIndex.Store(true)
		for known := b.signed.Load(); known < size; known = b.signed.Load() {
			if b.signed.CompareAndSwap(known, size) {
				beat.Signal(b.signedMore)
			}
		}
	}
	if err == nil || s.noIndex.Load() || ctx.Err() != nil || !s.alone && (b.cfg.To == 0 || b.sawIndex.Load()) {
		r.clear()
	} else { // nothing else can be done until it answers
		_ = r.failed("learn whether it keeps an index", began, errors.New(s.failed(err).Error())) // as text, it is not fatal
	}
}

// publishPages returns once the placer has been given the slice's pages and tiles that a backlog's blocks prove.
func (l *lane) publishPages(ctx context.Context, blocks *backlog) error {
	record := func(e entry) func() { return func() { l.journal.record(ctx, e) } }
	return l.dispatch(ctx, l.read(ctx, blocks, func(ctx context.Context, from *source, run blockset.Range, _ int, ahead chan<- loaded) loaded {
		var jobs []indexJob
		for block := run.From; block < run.To; block++ {
			for key := range index.KeysOf(block) {
				if l.owns(key) {
					jobs = append(jobs, indexJob{block, key})
				}
			}
		}
		all := l.newGroup(len(jobs), record(entry{indexStored: run}), record(entry{indexed: run}))
		for next := range l.loadIndex(ctx, slices.Values(jobs), from) {
			if next.group = all; next.err != nil || !beat.Send(ctx, ahead, next) {
				return loaded{blocks: run, err: cmp.Or(next.err, ctx.Err())}
			}
		}
		return loaded{blocks: run, left: true}
	}))
}

// An indexJob is one page, tile or epoch to place.
type indexJob struct {
	block uint64
	key   item.Key
}

// restorePages returns once the placer has been given some pages, tiles and epochs that the peers lack.
func (l *lane) restorePages(ctx context.Context, lost expected.Set) error {
	l.cfg.Logger.Warn("publishing pages, tiles or epochs that the peers lack", "items", lost.Len())
	return l.dispatch(ctx, l.loadIndex(ctx, func(yield func(indexJob) bool) {
		for block, key := range lost.Items() {
			if !yield(indexJob{block, key}) {
				return
			}
		}
	}, nil))
}

// restoreIndex has some pages, tiles and epochs placed again. If the index's lane is busy, a later census finds them again.
func (b *Bridge) restoreIndex(lost expected.Set) {
	if len(lost) == 0 {
		return
	}
	select {
	case b.lostIndex <- lost:
	default:
	}
}

// loadIndex yields items one at a time, since a large table would not fit in memory. It asks one of several sources
// only once, since the run then goes back. It waits for a source that is alone, or for any if it is given none.
func (l *lane) loadIndex(ctx context.Context, jobs iter.Seq[indexJob], from *source) iter.Seq[loaded] {
	return pipeline.Map(ctx, jobs, readers(), func(ctx context.Context, j indexJob) (next loaded) {
		read := func(s *source) (err error) {
			next.items, err = l.readIndex(ctx, s, j.block, j.key)
			return err
		}
		proving := blockset.One(j.block)
		if j.key.Kind == item.Epoch { // a source with any of its blocks has its hashes
			proving.From -= history.EpochSize - 1
		}
		if from == nil || from.alone {
			next.err = l.persistIndex(ctx, j.key, proving, read)
		} else if err := read(from); err != nil && l.givesUpIndex() {
			next.err = index.ErrNone
		} else if err != nil {
			next.err = errors.New(err.Error()) // as in persistIndex
		}
		return next
	})
}

// readIndex asks a source for a page, a tile or an epoch once, and verifies it.
func (b *Bridge) readIndex(ctx context.Context, from *source, block uint64, key item.Key) ([]held, error) {
	epoch, err := b.epochs.of(ctx, from.Source, block)
	if err != nil {
		return nil, err
	}
	var it item.Item
	if key.Kind == item.Epoch {
		it = item.NewEpoch(block/history.EpochSize, epoch.Hashes())
	} else if it, err = from.Index.IndexItem(ctx, key); err != nil {
		from.noIndex.Store(errors.Is(err, index.ErrNone))
		return nil, err
	} else if verified, err := item.Verify(b.cfg.Verifier, key, epoch.Header(block), it.Parts); err != nil {
		from.noIndex.Store(true)
		b.logLimiter.warn("a source has given a wrong item of the index", "source", from.Name, "item", key, "err", err)
		return nil, fmt.Errorf("the source gave a wrong %v: %w", key, err)
	} else {
		from.noIndex.Store(false)
		it = verified.Item()
	}
	return []held{{record: it.Pack(epoch.Header(block).Stub(), b.packer.pack)}}, nil
}
