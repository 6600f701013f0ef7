package repair

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/replica/placement"
	"github.com/larchain/tracewell/internal/replica/repair/custody"
	"github.com/larchain/tracewell/internal/storage/store"
)

const (
	// A pass reads at most headsAtOnce heads each second: some 2 Mbit/s. A
	// search for a block that nobody has asks many peers, so where it finds no
	// blocks it tries only fewestAtOnce.
	headsAtOnce, fewestAtOnce = 64, 8
	// searchTimeout is a client's deadline, by which a search has been everywhere.
	searchTimeout = 10 * time.Second
	// Blocks that could not be read are tried again after searchTimeout, and then twice
	// as late each time, up to longestRetry. They are never given up: their holders may return.
	longestRetry = 6 * time.Hour
)

// A rebuilder recreates lost locators of the shards near its peer. It can,
// since a block's head lists all the block's transactions.
//
// It runs a slow, endless locator scan, which samples one block at a time. One
// lost locator means that any number may be lost, so the peer then starts a
// pass over every block. Only finishing that pass ends the rebuild, whatever
// others seem to have rebuilt. It is slow on a long chain, but needs no bridge
// and no trust. Ordinary repair then copies the locators to the other holders.
// The scan goes on during a pass, which may take months where most blocks were
// never stored.
type rebuilder struct {
	*Repairer
	maker item.LocatorMaker
	// Only the scan uses order. Only the pass uses requestedUntil, which says
	// when each shard's rebuild request may be sent again.
	order          scanOrder
	requestedUntil map[item.Shard]time.Time
	// passDue wakes [rebuilder.runPasses].
	passDue chan struct{}

	mu      sync.Mutex
	pending pendingRebuild
	// retry is how long missed blocks wait after the present pass.
	retry time.Duration
	// recordLost says that the saved progress of a rebuild cannot be read, so
	// the rebuild must start again.
	recordLost bool
	// writeFailed says that the pass's last write has failed.
	writeFailed bool
	// requests are the rebuild requests of other peers that the scan has yet to
	// check.
	requests []holdings.RebuildRequest
}

func newRebuilder(r *Repairer, maker item.LocatorMaker) *rebuilder {
	b := &rebuilder{
		Repairer: r, maker: maker, order: scanOrder{at: rand.Uint64()},
		requestedUntil: map[item.Shard]time.Time{}, passDue: make(chan struct{}, 1), retry: searchTimeout,
	}
	d, known := loadPendingRebuild(r.cfg.Folder)
	b.update(func() { b.pending, b.recordLost = d, !known })
	return b
}

// update runs change under mu, and then notes in the stats whether a rebuild is
// pending.
func (b *rebuilder) update(change func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	change()
	b.service.count(func(s *Stats) { s.Rebuilding = b.recordLost || !b.pending.done() })
}

// pendingCopy returns a copy of the rebuild's progress.
func (b *rebuilder) pendingCopy() pendingRebuild {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.pending.clone()
}

func (b *rebuilder) run(ctx context.Context) {
	if beat.Sleep(ctx, beat.Align(searchTimeout)) != nil {
		return
	}
	for !b.knowsNetwork() {
		if beat.Sleep(ctx, beat.Align(alertScanPause)) != nil {
			return
		}
	}
	if b.recordLost {
		b.startRebuild(0)
	}
	b.tasks.Go(func() { b.runPasses(ctx) })
	for turn := 0; ctx.Err() == nil; turn++ {
		b.scanNextBlock(ctx, turn)
		b.awaitNextScan(ctx)
	}
}

// runPasses works through the pending blocks, and retries missed ones with
// backoff, until ctx ends. It alone saves the progress.
func (b *rebuilder) runPasses(ctx context.Context) {
	for retryAt := (time.Time{}); ctx.Err() == nil; {
		var due <-chan time.Time
		switch d := b.pendingCopy(); {
		case d.done():
		case !b.knowsNetwork(), b.service.snapshot().Loading:
			due = time.After(beat.Align(alertScanPause))
		case len(d.Unread) > 0:
			began := time.Now()
			b.step(ctx)
			b.update(func() { retryAt = time.Now().Add(b.retry) })
			due = time.After(beat.Align(max(time.Second, min(time.Since(began), 20*b.cfg.Endpoint.Lateness())))) // a busy machine rests for longer
		case time.Now().Before(retryAt):
			due = time.After(beat.Align(time.Until(retryAt)))
		default:
			b.update(func() { b.pending.retry(); b.retry = min(2*b.retry, longestRetry) })
			continue
		}
		select {
		case <-due:
		case <-b.passDue:
			d := b.pendingCopy()
			d.save(b.cfg.Folder)
		case <-ctx.Done():
		}
	}
}

// knowsNetwork reports whether the peer has a current view of the chain and of
// its peers, so that it can tell which locators are its concern.
func (b *rebuilder) knowsNetwork() bool {
	return b.service.horizon() > 1 && b.cfg.Member.CaughtUp() && !b.service.Stats().CutOff && !b.cfg.Member.Overloaded()
}

// startRebuild begins a pass over all blocks, from first, the block in which a
// loss was seen. If another peer died in the middle of a pass, this one thus
// begins with the blocks that it left.
func (b *rebuilder) startRebuild(first uint64, shards ...item.Shard) {
	likely, below := b.likelyStored(), b.service.horizon()
	b.cfg.Logger.Warn("rebuilding a shard of locators from the blocks", "shards", shards)
	b.update(func() {
		b.pending.beginPass(below, likely, first, shards)
		b.recordLost, b.retry = false, searchTimeout
	})
	beat.Signal(b.passDue)
}

// step rebuilds the locators of the next few blocks, and saves the progress. A
// block stays pending until its locators are on disk.
func (b *rebuilder) step(ctx context.Context) {
	if b.rebuildBlocks(ctx, fewestAtOnce) > 0 {
		b.rebuildBlocks(ctx, headsAtOnce-fewestAtOnce)
	}
	d := b.pendingCopy()
	if d.save(b.cfg.Folder); d.done() {
		b.cfg.Logger.Info("the locators are rebuilt")
	}
}

// rebuildBlocks makes and stores the locators of the next count blocks, and
// returns how many blocks it finished. The rest are recorded as missed.
func (b *rebuilder) rebuildBlocks(ctx context.Context, count int) (done int) {
	var blocks []uint64
	b.update(func() { blocks = b.pending.take(count) })
	made, errs := make([][]item.Verified, len(blocks)), make([]error, len(blocks))
	atOnce(len(blocks), func(i int) { made[i], errs[i] = b.makeLocators(ctx, blocks[i]) })
	all := slices.Concat(made...)
	refused := len(all) > 0 && errors.Join(b.cfg.Log.Sync(), b.service.put(all, false)) != nil
	if refused {
		b.leaveToOthers(ctx, made, errs)
	}
	b.update(func() {
		for i, block := range blocks {
			if errs[i] != nil {
				b.pending.miss(block)
			} else {
				done++
			}
		}
		b.pending.finishTaken()
		b.writeFailed = refused && !b.pending.done()
	})
	return done
}

// leaveToOthers handles locators that this peer made and could not store. A
// block is finished if other peers deliver all its locators. For any other
// block, it sets the error in errs and asks other peers to rebuild it.
func (b *rebuilder) leaveToOthers(ctx context.Context, made [][]item.Verified, errs []error) {
	lost := make([][]item.Item, len(made))
	atOnce(len(made), func(i int) {
		for _, j := range rand.Perm(len(made[i])) { // in random order, so that no lost shard hides another
			if it := made[i][j].Item(); errs[i] == nil {
				if errs[i] = b.probeLocator(ctx, it.Key); errs[i] != nil {
					lost[i] = append(lost[i], it)
				}
			}
		}
	})
	for _, it := range slices.Concat(lost...) {
		b.requestRebuild(ctx, it)
	}
}

// atOnce calls do for all the numbers below n together, and waits for them.
func atOnce(n int, do func(i int)) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for i := range n {
		calls.Go(func() { do(i) })
	}
}

// makeLocators builds and verifies the locators that this peer lacks of a
// block, from the block's head.
func (b *rebuilder) makeLocators(ctx context.Context, block uint64) (locators []item.Verified, err error) {
	head, err := b.head(ctx, block)
	if err != nil {
		return nil, err
	}
	for _, it := range b.lacking(head) {
		v, err := item.Verify(b.maker, it.Key, head.Header, it.Parts)
		if err != nil {
			return nil, err
		}
		locators = append(locators, v)
	}
	return locators, nil
}

// lacking returns the locators that a head lists, which are this peer's concern and not on its disk.
func (b *rebuilder) lacking(head fetch.Result) []item.Item {
	snapshot, core, owed := b.service.snapshot(), placement.Core(b.cfg.Table.Radius(item.Copies)), b.pendingShards()
	return slices.DeleteFunc(b.maker.Locators(head.Check), func(it item.Item) bool {
		id := b.cfg.Sharding.Of(it.Key)
		// A lost shard has no owner. A Sybil cluster can be nearest to it, but
		// cannot keep honest peers out of its core.
		concern := snapshot.ShardAt(0, id).State == custody.Owned || slices.Contains(owed, id) ||
			b.cfg.Sharding.Point(id)^uint64(b.cfg.Self.ID) <= core || b.nearer(b.cfg.Sharding.Point(id), item.Copies) < item.Copies
		return !concern || b.cfg.Store.Has(it.Key)
	})
}

func (b *rebuilder) pendingShards() []item.Shard {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Clone(b.pending.Shards)
}

// lackingIn returns the locators that a head lists in one shard, which are not on this peer's disk.
func (b *rebuilder) lackingIn(head fetch.Result, shard item.Shard) []item.Item {
	return slices.DeleteFunc(b.maker.Locators(head.Check), func(it item.Item) bool {
		return b.cfg.Sharding.Of(it.Key) != shard || b.cfg.Store.Has(it.Key)
	})
}

// head returns a block's verified head, from the peer's own disk if it can. Only one that was fetched has Parts.
func (b *rebuilder) head(ctx context.Context, block uint64) (fetch.Result, error) {
	key := item.BundleKey(block)
	if head, err := b.ownHead(key); err == nil {
		return head, nil
	}
	ctx, cancel := context.WithTimeout(ctx, searchTimeout)
	defer cancel()
	return b.cfg.Fetcher.Get(ctx, fetch.Want{Key: key, Parts: 1, Upkeep: true})
}

func (b *rebuilder) ownHead(key item.Key) (head fetch.Result, err error) {
	var kept item.Record
	if err := b.cfg.Store.View(key, store.Want{To: 1}, func(rec *item.Record, _ []int) {
		part := item.PackedPart{Data: slices.Clone(rec.Parts[0].Data), Blobs: slices.Clone(rec.Parts[0].Blobs)}
		for i := range part.Blobs {
			part.Blobs[i].Packed = slices.Clone(part.Blobs[i].Packed)
		}
		kept = item.Record{Stub: slices.Clone(rec.Stub), Parts: []item.PackedPart{part}}
	}); err != nil {
		return head, err
	}
	it, err := kept.Unpack()
	if err != nil {
		return head, err
	}
	if head.Header, err = b.cfg.Log.Check(key.Block(), kept.Stub); err != nil {
		return head, err
	}
	head.Check, err = b.maker.Open(key, head.Header, it.Parts[0])
	return head, err
}
