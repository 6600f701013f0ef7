package bridge

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/overlay/logsync"
	"github.com/larchain/tracewell/internal/proof/expected"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/census"
)

const (
	// A census audits every peer, so a larger network gets one less often.
	censusEvery   = 45 * time.Second
	censusPerPeer = 100 * time.Millisecond
	// recountAfter lets the writes that were under way during one census end before the next.
	recountAfter = 10 * time.Second
	// rescanAfter is how soon locators may be sought again, unless a block is lost. Finding
	// them means reading every block, and a census can be wrong about them.
	rescanAfter = time.Hour
)

// A loss is what a census did not find, of all that the bridge had settled before it.
type loss struct {
	blocks []uint64
	shards []item.Shard // that lack locators
	// incomplete are blocks of which a census has missed a locator. Its sample cannot tell which other shards lack some.
	incomplete []uint64
	// index has the pages, tiles and epochs.
	index expected.Set
}

func (l loss) empty() bool { return len(l.blocks)+len(l.shards)+len(l.incomplete) == 0 }

// A watch takes a bridge's censuses.
type watch struct {
	*Bridge
	expected  int // peers
	rescanned map[item.Shard]time.Time
	// rescannedAll is when it last offered every locator.
	rescannedAll time.Time
	// lastLosses are the network's, by the last census.
	lastLosses census.Losses
}

func newWatch(b *Bridge) *watch { return &watch{Bridge: b, rescanned: map[item.Shard]time.Time{}} }

// republish looks now and then for blocks, locator shards, pages and tiles with no copy left,
// and publishes them again. A census is not one moment, and writes and repairs go on
// during it. So only what two in a row have missed counts as lost.
func (b *Bridge) republish(ctx context.Context, rescans *rescans) error {
	for w, l := newWatch(b), newLane(b, backfill, againShare/2); ; {
		w.expected = max(w.expected, b.table.Len())
		if err := beat.Sleep(ctx, censusEvery+time.Duration(w.expected)*censusPerPeer); err != nil {
			return err
		}
		first := w.look(ctx, b.Progress())
		if first.empty() && len(first.index) == 0 || beat.Sleep(ctx, recountAfter) != nil {
			continue
		}
		placed := b.Progress()
		second := w.look(ctx, placed, first.incomplete...)
		b.restoreIndex(first.index.Common(second.index))
		lost := loss{blocks: common(first.blocks, second.blocks), shards: common(first.shards, second.shards), incomplete: common(first.incomplete, second.incomplete)}
		if err := w.restore(ctx, l, lost, rescans); err != nil {
			return err
		}
	}
}

// restore publishes the lost blocks, and adds the rescan that the lost locators call for.
func (w *watch) restore(ctx context.Context, l *lane, lost loss, rescans *rescans) error {
	if lost.empty() {
		return nil
	}
	// Holders that have lost blocks have lost locators too, and a census may not see which.
	anyShard := len(lost.blocks)+len(lost.incomplete) > 0
	if anyShard {
		w.rescannedAll = time.Now()
	}
	w.cfg.Logger.Warn("publishing lost data again", "blocks", len(lost.blocks), "locator_shards", len(lost.shards))
	w.vitals.update(func(v *vitals) { v.lost += uint64(len(lost.blocks)) })
	for _, shard := range lost.shards {
		w.rescanned[shard] = time.Now()
	}
	var blocks blockset.Set
	for _, block := range lost.blocks {
		blocks.Add(blockset.One(block))
	}
	defer rescans.add(rescan{lost.shards, anyShard, w.Progress().Settled})
	return l.publish(ctx, l.newBacklog(blocks), everything)
}

// common returns what two rising lists share.
func common[T cmp.Ordered](a, b []T) []T {
	return slices.DeleteFunc(a, func(x T) bool {
		_, found := slices.BinarySearch(b, x)
		return !found
	})
}

// look takes a census, through peers that the bridge knows as well as the root file's.
// It returns what is missing of all that was placed.
func (w *watch) look(ctx context.Context, placed Progress, again ...uint64) (l loss) {
	root := *w.cfg.Root
	root.Bootstrap = slices.Clip(root.Bootstrap)
	for _, c := range w.addresses() {
		root.Bootstrap = append(root.Bootstrap, c.Addr.String())
	}
	taker := census.New(&root, w.stranger, w.cfg.Verifier)
	defer taker.Close()
	settled := placed.Settled
	c, err := taker.TakeForLosses(ctx, w.log.Size(), again...)
	if err != nil || c.Peers-c.Unheard < w.expected/2 {
		// From the small side of a partition nearly everything looks lost.
		// If the others are really gone, that is believed a few rounds later.
		w.expected -= w.expected / 4
		return loss{}
	}
	w.report(c)
	w.expected, l.index = c.Peers, c.MissingIndex(w.indexDue(c, placed.Indexed))
	maps.Copy(l.index, c.MissingEpochs(w.epochsDue(c, settled)))
	maps.DeleteFunc(l.index, func(list expected.List, _ blockset.Set) bool { return !w.cfg.Slice.hasShard(w.sharding, list.Shard) })
	// A census sees no block past the peers' checkpoint, and those that are back with old disks hear of no newer one by themselves.
	if settled.Union(placed.Indexed).Span().To > c.Newest+1 {
		w.announce(ctx)
	}
	for block := range settled.Values() {
		if block <= c.Newest && (!c.Stored.Has(block) || c.Lost.Has(block)) && w.owns(item.BundleKey(block)) {
			l.blocks = append(l.blocks, block)
		}
	}
	if time.Since(w.rescannedAll) > rescanAfter {
		l.incomplete = slices.DeleteFunc(c.Incomplete, func(block uint64) bool { return !settled.Has(block) })
	}
	// While many blocks are on their way, some shards are far behind others.
	arriving := lacking(settled, w.cfg.From, c.Newest)
	if c.Loading || arriving.Len() > 2*tipDepth {
		return l
	}
	maps.DeleteFunc(w.rescanned, func(_ item.Shard, at time.Time) bool { return time.Since(at) > rescanAfter })
	l.shards = slices.DeleteFunc(c.LostLocators, func(shard item.Shard) bool {
		for block := range arriving.Values() { // a census takes a shard that lacks a block for one that has lost locators
			if w.sharding.Of(item.BundleKey(block)) == shard {
				return true
			}
		}
		return !w.rescanned[shard].IsZero() || !w.cfg.Slice.hasShard(w.sharding, shard)
	})
	return l
}

// report tells the status what two censuses in a row have missed in the whole network, whether or not this bridge can restore it.
func (w *watch) report(c *census.Census) {
	if c.Loading { // what is missing may be on its way
		return
	}
	losses := c.Losses()
	if !w.cfg.hasIndex() {
		losses.Index = nil
	}
	w.vitals.update(func(v *vitals) { v.network = losses.Common(w.lastLosses) })
	w.lastLosses = losses
}

// indexDue returns the blocks whose pages and tiles the bridge looks for in a census. State at one block is read through those of all
// before it. So beside the ones that it has placed, a bridge that follows the chain answers for the earlier ones that are stored, unless a backfill is at work.
func (w *watch) indexDue(c *census.Census, indexed blockset.Set) blockset.Set {
	if !w.cfg.hasIndex() {
		return nil
	}
	if below := min(w.cfg.From, w.signed.Load()); !c.Loading && c.First() > 0 && c.First() < below {
		indexed = indexed.Union(blockset.Of(expected.Indexed(c.First(), min(below, c.Stored.To)-1)).Minus(c.Lost))
	}
	return indexed.Within(blockset.Through(0, c.Newest))
}

// announce tells a few peers of the bridge's checkpoint, which they pass on.
func (w *watch) announce(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for _, c := range w.table.Sample(item.Copies) {
		calls.Go(func() { _ = logsync.Announce(ctx, w.endpoint, c, w.log.Size()) }) // the next census shows whether any has heard
	}
}
