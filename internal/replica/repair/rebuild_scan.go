package repair

import (
	"context"
	"errors"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/base/background"
	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/overlay/directions"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/store"
)

const (
	// The locator scan reads a block's head, of some 4 KB, after each
	// normalScanPause. For alertTime after a sign of a loss, it does so after
	// each alertScanPause. It asks the network for up to mostSought of the
	// block's locators that this peer lacks.
	alertTime       = time.Hour
	normalScanPause = 90 * time.Second
	alertScanPause  = 5 * time.Second
	mostSought      = 2
	// scanRate is the most bytes a second that the scan takes from other peers,
	// however large the heads are.
	scanRate = 4 << 10
	// lossGrace lets a bridge bring a locator that is late, and tables forget dead holders, before a loss is believed.
	lossGrace = 2 * time.Minute
)

// A scanOrder cycles through a range of blocks for ever. The order is
// scattered, so that a loss confined to one run of blocks is found early.
type scanOrder struct {
	blocks store.Range
	// renewAt is when blocks should be worked out again.
	renewAt time.Time
	// nextAt is when [scanRate] allows the next head to be fetched.
	nextAt time.Time
	at     uint64
}

// next returns the next block. It steps by an odd stride modulo a power of two,
// which visits every block before any repeats.
func (r *scanOrder) next() uint64 {
	const golden = 0x9e3779b97f4a7c15
	count := r.blocks.To - r.blocks.From
	width := bits.Len64(count)
	for {
		if r.at = (r.at + (golden>>(64-width) | 1)) % (1 << width); r.at < count {
			return r.blocks.From + r.at
		}
	}
}

// likelyStored returns the blocks that the network seems to hold, which may be only a part of the chain. It is never empty.
func (b *rebuilder) likelyStored() store.Range {
	n := b.expectation()
	if n.blocks.From >= n.blocks.To {
		return store.Range{From: 1, To: max(n.Horizon, 2)}
	}
	margin := uint64(b.cfg.Table.Size()) + item.Copies // the peer holds about eight in so many blocks
	return store.Range{From: max(n.blocks.From, margin+1) - margin, To: min(n.blocks.To+margin, n.Horizon)}
}

// suspectLoss speeds up the locator scan, after a sign that locators may be
// lost.
func (r *Repairer) suspectLoss() {
	r.lossSuspectedAt.Store(time.Now().Unix())
	beat.Signal(r.lossSuspected)
}

// awaitNextScan waits until the next block is to be checked.
func (b *rebuilder) awaitNextScan(ctx context.Context) {
	if time.Since(time.Unix(b.lossSuspectedAt.Load(), 0)) <= alertTime || b.service.Stats().Rebuilding {
		_ = beat.Sleep(ctx, beat.Align(background.Stretch(alertScanPause)))
		return
	}
	select {
	case <-ctx.Done():
	case <-b.lossSuspected:
	case <-time.After(beat.Align(normalScanPause)):
	}
}

// scanNextBlock checks one block for lost locators. Other peers' rebuild
// requests choose the block on every other turn at most, so false requests
// cannot stop the scan.
func (b *rebuilder) scanNextBlock(ctx context.Context, turn int) {
	if !b.mayRebuild() || time.Now().Before(b.order.nextAt) {
		return
	}
	if r := &b.order; time.Now().After(r.renewAt) {
		r.blocks, r.renewAt = b.likelyStored(), time.Now().Add(searchInterval)
	}
	if requests := b.takeRequests(turn % 2); len(requests) > 0 {
		a := requests[0]
		b.checkBlock(ctx, a.Block, slices.Contains(b.pendingShards(), a.Shard), func(head fetch.Result) []item.Item { return b.lackingIn(head, a.Shard) })
	} else {
		b.checkBlock(ctx, b.order.next(), true, b.lacking)
	}
}

// checkBlock asks the network for a sample of a block's locators, and starts a
// rebuild if one is confirmed lost. covered says that a running pass would
// rebuild these locators, so the check is skipped if that pass has yet to reach
// the block.
func (b *rebuilder) checkBlock(ctx context.Context, block uint64, covered bool, locators func(fetch.Result) []item.Item) {
	head, err := b.headForScan(ctx, block)
	if err != nil {
		return // The census reports lost bundles, and the scan will try this block again.
	}
	for _, fetched := range head.Parts {
		b.order.nextAt = time.Now().Add(time.Duration(len(fetched.Data)) * time.Second / scanRate)
	}
	b.update(func() {
		if covers(b.pending.Missed, block) { // The block's holders are back.
			b.pending.retry()
			beat.Signal(b.passDue)
		}
		covered = covered && b.pending.willTry(block)
	})
	if covered {
		return
	}
	lost, err := b.findUnavailable(ctx, locators(head))
	if err == nil {
		return
	}
	if b.confirmLoss(ctx, lost.Key, errors.Is(err, fetch.ErrNotFound)) && ctx.Err() == nil {
		b.startRebuild(block, append(b.alsoLost(ctx), b.cfg.Sharding.Of(lost.Key))...)
	}
}

// headForScan is [rebuilder.head], but first asks one likely holder alone,
// since a full search calls a dozen peers.
func (b *rebuilder) headForScan(ctx context.Context, block uint64) (fetch.Result, error) {
	key := item.BundleKey(block)
	owners, _ := hint.Holders(b.cfg.Table.Walk(b.cfg.Sharding.Point(b.cfg.Sharding.Of(key)), item.Quorum), b.cfg.Table.Host)
	if len(owners) > 0 && !b.cfg.Store.Has(key) {
		alone, cancel := context.WithTimeout(ctx, routing.ShortWait)
		defer cancel()
		if head, err := b.cfg.Fetcher.From(alone, owners[rand.IntN(len(owners))].Contact, fetch.Want{Key: key, Parts: 1, Upkeep: true}); err == nil {
			return head, nil
		}
	}
	return b.head(ctx, block)
}

// mayRebuild reports whether this peer should rebuild a locator that nobody
// delivers. It should not while it is retiring or unreachable, or during a
// backfill, when the locator may be on its way.
func (b *rebuilder) mayRebuild() bool {
	return b.knowsNetwork() && !b.service.Backfilling() && !b.service.snapshot().Loading && !b.service.Stats().Retiring && b.cfg.Member.Reach() != wire.Unreachable
}

// confirmLoss waits for [lossGrace], and then reports whether a locator that
// nobody delivered was really lost. denied says that its shard's peers answered
// that they lack it. A copy that appears later then changes nothing, unless a
// backfill began: it comes from another peer's rebuild, which may be partial.
func (b *rebuilder) confirmLoss(ctx context.Context, key item.Key, denied bool) bool {
	for end := time.Now().Add(lossGrace); beat.Sleep(ctx, alertScanPause) == nil; {
		watchful := b.mayRebuild()
		switch denied = denied && watchful; {
		case time.Now().Before(end):
		case denied:
			return true
		case b.cfg.Store.Has(key) || b.probeLocator(ctx, key) == nil:
			return false
		case watchful:
			return true
		}
	}
	return false
}

// findUnavailable asks the network for a few random locators, and returns one
// that nobody delivered, with the error. It stores nothing, since ordinary
// repair copies the locators that exist.
func (b *rebuilder) findUnavailable(ctx context.Context, locators []item.Item) (item.Item, error) {
	rand.Shuffle(len(locators), func(i, j int) { locators[i], locators[j] = locators[j], locators[i] })
	errs := make([]error, min(len(locators), mostSought))
	atOnce(len(errs), func(i int) { errs[i] = b.probeLocator(ctx, locators[i].Key) })
	for i, err := range errs {
		if err != nil {
			return locators[i], err
		}
	}
	return item.Item{}, nil
}

// probeLocator returns nil if another peer delivers a locator. A peer that
// fails audits does not count, since nobody copies from it.
func (b *rebuilder) probeLocator(ctx context.Context, key item.Key) error {
	ctx, cancel := context.WithTimeout(ctx, searchTimeout)
	defer cancel()
	want, table := fetch.Want{Key: key, Upkeep: true}, b.cfg.Table
	result, err := b.cfg.Fetcher.Get(ctx, want)
	if err != nil || !table.Hint(result.From).Failing {
		return err
	}
	for _, c := range table.Nearest(b.cfg.Sharding.Point(b.cfg.Sharding.Of(key)), directions.LikelyHosts) {
		if !table.Hint(c).Failing {
			if _, err := b.cfg.Fetcher.From(ctx, c, want); err == nil {
				return nil
			}
		}
	}
	return fetch.ErrUnavailable
}
