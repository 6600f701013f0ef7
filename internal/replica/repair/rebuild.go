package repair

import (
	"context"
	"encoding/json"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/replica/placement"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/store"
)

const (
	// A rebuild reads this many heads each second at most: some 2 Mbit/s.
	headsAtOnce = 64
	// headTimeout is a client's deadline, by which a search has been everywhere.
	headTimeout = 10 * time.Second
	// Blocks that could not be read are tried again after headTimeout, and then twice
	// as late each time, up to longestRetry. They are never given up: their holders may return.
	longestRetry = 6 * time.Hour
	// maxRanges bounds the record. Past it, blocks between the unread are read again.
	maxRanges = 1024

	rebuildFile    = "rebuild"
	rebuildVersion = 1
)

// A rebuild is the record of locators that have yet to be made again.
type rebuild struct {
	Version int          `json:"version"`
	Shards  []item.Shard `json:"shards"`
	// Unread holds the blocks that this pass has yet to try, and Missed those that it could not read. Both are newest first.
	Unread []store.Range `json:"unread"`
	Missed []store.Range `json:"missed"`
}

// A rebuilder makes locators again from the head of every block, newest first.
// That is slow on a long chain, but needs no bridge and no trust. The other
// holders get the locators as they would any.
type rebuilder struct {
	*Repairer
	indexer item.LocatorMaker
	orders  chan rebuild
	// ordered holds the thin shards that have been ordered.
	ordered []item.Shard
	// usual is the number of locators in a shard, as of the last search for losses.
	usual atomic.Int64
	// withheld are the locators that would make a shard pass for whole. They are stored
	// together at the end of a pass, so that if this peer dies, the next nearest sees work to do.
	withheld []item.Verified
}

func (r *Repairer) startRebuilder(ctx context.Context) *rebuilder {
	b := &rebuilder{Repairer: r, orders: make(chan rebuild, 1)}
	var work rebuild
	// A record that cannot be read is lost with its progress, and a shard that is still thin starts again.
	if text, err := disk.ReadFile(r.cfg.Folder, rebuildFile); err != nil || json.Unmarshal(text, &work) != nil || work.Version != rebuildVersion {
		work = rebuild{Version: rebuildVersion}
	}
	b.ordered = slices.Clone(work.Shards)
	if b.indexer, _ = r.cfg.Verifier.(item.LocatorMaker); b.indexer != nil {
		r.tasks.Go(func() { b.run(ctx, work) })
	}
	return b
}

// order has the thin shards rebuilt, once for each time that they have become so.
func (b *rebuilder) order(thin []item.Shard, blocks store.Range) {
	if slices.ContainsFunc(thin, func(id item.Shard) bool { return !slices.Contains(b.ordered, id) }) {
		select {
		case b.orders <- b.resume(thin, blocks):
		default:
			return
		}
	}
	if len(thin) > 0 || b.service.Stats().LostLocatorShards == 0 {
		b.ordered = thin
	}
}

// resume begins at the oldest locator that the shards have, which is where a peer that has died left
// off: a long chain takes longer to read than most peers stay. That one may have missed newer blocks, so they follow.
func (b *rebuilder) resume(shards []item.Shard, blocks store.Range) rebuild {
	edge := blocks.From
	for _, id := range shards {
		oldest := blocks.To
		if entries, _ := b.cfg.Store.List(id, item.Locator, blocks, 1); len(entries) > 0 {
			oldest = entries[0].Block
		}
		edge = max(edge, oldest)
	}
	return rebuild{Shards: shards, Unread: []store.Range{{From: blocks.From, To: edge}}, Missed: []store.Range{{From: edge, To: blocks.To}}}
}

func (b *rebuilder) run(ctx context.Context, work rebuild) {
	next := time.After(headTimeout) // a peer that has just started has no table yet
	for retry := headTimeout; ; {
		select {
		case <-ctx.Done():
			return
		case order := <-b.orders:
			b.cfg.Logger.Info("rebuilding a shard of locators from the blocks", "shards", order.Shards)
			work.Shards = slices.Compact(slices.Sorted(slices.Values(append(work.Shards, order.Shards...))))
			work.Unread, work.Missed, retry = order.Unread, order.Missed, headTimeout
			b.save(work)
		case <-next:
		}
		next = time.After(beat.Align(time.Second))
		switch {
		case len(work.Unread) > 0:
			b.step(ctx, &work)
		case len(b.withheld) > 0:
			_ = b.store(b.withheld) // their blocks are among the missed
			b.withheld = nil
		case len(work.Missed) > 0:
			work.Unread, work.Missed = work.Missed, nil
			next, retry = time.After(retry), min(2*retry, longestRetry)
		default:
			work.Shards, next = nil, nil
		}
		b.save(work)
	}
}

// save may fail with the disk. The record there is then an older one, which only repeats work.
func (b *rebuilder) save(work rebuild) {
	if len(work.Shards) == 0 {
		_ = b.cfg.Folder.Remove(rebuildFile)
	} else if text, err := json.Marshal(work); err == nil {
		_ = disk.Replace(b.cfg.Folder, rebuildFile, text)
	}
}

// step tries the next few blocks. One leaves the record only once its locators are on disk.
func (b *rebuilder) step(ctx context.Context, work *rebuild) {
	var blocks []uint64
	for len(blocks) < headsAtOnce && len(work.Unread) > 0 {
		if r := &work.Unread[0]; r.From >= r.To {
			work.Unread = work.Unread[1:]
		} else {
			r.To--
			blocks = append(blocks, r.To)
		}
	}
	found, errs := make([][]item.Verified, len(blocks)), make([]error, len(blocks))
	var reads sync.WaitGroup
	for i, block := range blocks {
		reads.Go(func() { found[i], errs[i] = b.locatorsOf(ctx, work.Shards, block) })
	}
	reads.Wait()
	locators := slices.Concat(found...)
	last := b.nearlyWhole(work.Shards, int(b.usual.Load()), len(locators))
	withheld := func(v item.Verified) bool { return slices.Contains(last, b.cfg.Sharding.Of(v.Item().Key)) }
	for _, v := range locators {
		if withheld(v) {
			b.withheld = append(b.withheld, v)
		}
	}
	unwritten := b.store(slices.DeleteFunc(locators, withheld))
	for i, block := range blocks {
		switch n := len(work.Missed); {
		case errs[i] == nil && unwritten == nil && !slices.ContainsFunc(found[i], withheld):
		case n == maxRanges, n > 0 && work.Missed[n-1].From == block+1:
			work.Missed[n-1].From = block
		default:
			work.Missed = append(work.Missed, store.Range{From: block, To: block + 1})
		}
	}
}

func (b *rebuilder) store(locators []item.Verified) error {
	return errors.Join(b.cfg.Log.Sync(), b.service.put(locators, false))
}

// nearlyWhole returns the shards that are thin, and might not seem so to another peer with some more locators.
func (b *rebuilder) nearlyWhole(shards []item.Shard, usual, more int) []item.Shard {
	margin := more + int(math.Sqrt(float64(usual)))
	return slices.DeleteFunc(slices.Clone(shards), func(id item.Shard) bool {
		has, _ := holdings.ContentsOf(b.cfg.Store, id, everything)
		return !placement.TooFew(has[1].Count, usual) || placement.TooFew(has[1].Count+margin, usual)
	})
}

func (b *rebuilder) locatorsOf(ctx context.Context, shards []item.Shard, block uint64) ([]item.Verified, error) {
	ctx, cancel := context.WithTimeout(ctx, headTimeout)
	defer cancel()
	head, err := b.cfg.Fetcher.Get(ctx, fetch.Want{Key: item.BundleKey(block), Parts: 1, Upkeep: true})
	if err != nil {
		return nil, err
	}
	var locators []item.Verified
	for _, it := range b.indexer.Locators(head.Check) {
		if slices.Contains(shards, b.cfg.Sharding.Of(it.Key)) && !b.cfg.Store.Has(it.Key) {
			v, err := item.Verify(b.indexer, it.Key, head.Header, it.Parts)
			if err != nil {
				return nil, err
			}
			locators = append(locators, v)
		}
	}
	return locators, nil
}
