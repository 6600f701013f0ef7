package repair

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchain/tracewell/internal/fetch"
	"github.com/larchain/tracewell/internal/item"
	"github.com/larchain/tracewell/internal/store"
)

// An Indexer is an [item.Verifier] that can also make locators. With one, a
// peer rebuilds a shard of locators that no peer has any more.
type Indexer interface {
	item.Verifier
	// Locators returns those of the block whose bundle's head a check has passed.
	Locators(head item.Check) []item.Item
}

const (
	// A rebuild reads this many heads at once, and then pauses: some 2 Mbit/s.
	headsAtOnce = 64
	headsPause  = time.Second
	headTimeout = 10 * time.Second
)

// rebuild makes a shard's locators again from the head of every block, newest
// first. That is slow on a long chain, but needs no bridge and no trust. The
// other holders get the locators as they would any.
func (r *Repairer) rebuild(ctx context.Context, id item.Shard, blocks store.Range) {
	indexer, ok := r.cfg.Verifier.(Indexer)
	if !ok {
		return
	}
	r.cfg.Logger.Info("rebuilding a shard of locators from the blocks", "shard", id)
	r.inspector.rebuilding = true
	r.start(ctx, func() func() {
		var err error
		for to := blocks.To; to > blocks.From && err == nil; {
			from := to - min(headsAtOnce, to-blocks.From)
			err, to = r.reindex(ctx, indexer, id, store.Range{From: from, To: to}), from
		}
		return func() {
			r.inspector.rebuilding, r.inspector.rebuilt[id] = false, err == nil
			if err != nil {
				r.cfg.Logger.Warn("cannot rebuild a shard of locators", "shard", id, "err", err)
			}
		}
	})
}

// reindex stores the locators of some blocks that fall in a shard.
func (r *Repairer) reindex(ctx context.Context, indexer Indexer, id item.Shard, blocks store.Range) error {
	pause := time.After(headsPause)
	found := make([][]item.Verified, blocks.To-blocks.From)
	var reads errgroup.Group
	for i := range found {
		reads.Go(func() (err error) {
			found[i], err = r.locatorsOf(ctx, indexer, id, blocks.From+uint64(i))
			return err
		})
	}
	if err := errors.Join(reads.Wait(), r.cfg.Log.Sync(), r.desk.put(slices.Concat(found...))); err != nil {
		return err
	}
	select {
	case <-pause:
	case <-ctx.Done():
	}
	return ctx.Err()
}

// locatorsOf returns none for a block that cannot be read: it was probably
// lost with the shard, and a locator is of no use without its block.
func (r *Repairer) locatorsOf(ctx context.Context, indexer Indexer, id item.Shard, block uint64) ([]item.Verified, error) {
	ctx, cancel := context.WithTimeout(ctx, headTimeout)
	defer cancel()
	head, err := r.cfg.Fetcher.Get(ctx, fetch.Want{Key: item.BundleKey(block), Parts: 1, Upkeep: true})
	if err != nil {
		return nil, nil
	}
	var locators []item.Verified
	for _, it := range indexer.Locators(head.Check) {
		if r.cfg.Sharding.Of(it.Key) == id {
			v, err := item.Verify(indexer, it.Key, head.Header, it.Parts)
			if err != nil {
				return nil, err
			}
			locators = append(locators, v)
		}
	}
	return locators, nil
}
