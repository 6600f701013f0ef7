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
	"github.com/larchain/tracewell/internal/replica/repair/planner"
	"github.com/larchain/tracewell/internal/storage/store"
)

const (
	// A pass reads headsAtOnce each second at most: some 2 Mbit/s. A search for
	// a block that nobody has asks many peers, so where none is found it tries fewestAtOnce.
	headsAtOnce, fewestAtOnce = 64, 8
	// searchTimeout is a client's deadline, by which a search has been everywhere.
	searchTimeout = 10 * time.Second
	// Blocks that could not be read are tried again after searchTimeout, and then twice
	// as late each time, up to longestRetry. They are never given up: their holders may return.
	longestRetry = 6 * time.Hour
)

// A rebuilder sees to it that the locators round its peer exist, since a block's head says exactly which should.
//
// It patrols the heads slowly, for good. One lost locator shows that any number may be, so the peer then owes a pass
// over every block. Only that pass ends the debt, whatever others seem to have rebuilt. It is slow on a long
// chain, but needs no bridge and no trust. The other holders get the locators as they would any.
type rebuilder struct {
	*Repairer
	maker item.LocatorMaker
	debt  debt
	// forgotten says that there is a record of a debt, which cannot be read.
	forgotten bool
	round     round
}

func newRebuilder(r *Repairer, maker item.LocatorMaker) *rebuilder {
	d, known := loadDebt(r.cfg.Folder)
	b := &rebuilder{Repairer: r, maker: maker, debt: d, forgotten: !known, round: round{at: rand.Uint64()}}
	b.announce(false)
	return b
}

// announce keeps the peer from denying a hash while it has a debt, or suspects a loss.
func (b *rebuilder) announce(suspects bool) {
	b.service.count(func(s *Stats) { s.OwesLocators = suspects || b.forgotten || !b.debt.paid() })
}

func (b *rebuilder) run(ctx context.Context) {
	retry, retryAt := searchTimeout, time.Time{}
	for pause := searchTimeout; beat.Sleep(ctx, beat.Align(pause)) == nil; b.announce(false) {
		switch pause = patrolPause; {
		case !b.oriented():
		case b.forgotten:
			b.owe(0)
		case len(b.debt.Unread) > 0:
			b.step(ctx)
			pause, retryAt = time.Second, time.Now().Add(retry)
		case !b.debt.paid() && time.Now().After(retryAt):
			b.debt.retry()
			retry = min(2*retry, longestRetry)
		default:
			if lost, ok := b.patrol(ctx); ok && b.debt.hasMissed(lost.Block) {
				b.debt.retry() // its holders are back
			} else if ok {
				b.owe(lost.Block, b.cfg.Sharding.Of(lost.Key))
				retry = searchTimeout
			}
		}
	}
}

// oriented reports whether the peer knows the chain and the network, so that it can tell which locators are its concern.
func (b *rebuilder) oriented() bool {
	return b.horizon() > 1 && b.cfg.Member.CaughtUp() && !b.service.Stats().CutOff
}

func (b *rebuilder) horizon() uint64 {
	b.service.mu.Lock()
	defer b.service.mu.Unlock()
	return b.service.below
}

// owe begins a pass at a block that lacks locators. So one that follows a dead peer's first does what that has left.
func (b *rebuilder) owe(first uint64, shards ...item.Shard) {
	b.debt.Shards, b.forgotten = shards, false
	likely := b.likelyStored()
	b.debt.oweAll(b.horizon(), likely, first)
	b.debt.save(b.cfg.Folder)
	b.cfg.Logger.Warn("rebuilding a shard of locators from the blocks", "shards", shards)
}

// step tries the next few blocks. One leaves the debt only once its locators are on disk.
func (b *rebuilder) step(ctx context.Context) {
	if b.settle(ctx, b.debt.take(fewestAtOnce)) > 0 {
		b.settle(ctx, b.debt.take(headsAtOnce-fewestAtOnce))
	}
	if b.debt.save(b.cfg.Folder); b.debt.paid() {
		b.debt.Shards = nil
		b.cfg.Logger.Info("the locators are rebuilt")
	}
}

// settle stores the locators of some blocks, and returns how many of those it is done with. The rest are missed.
func (b *rebuilder) settle(ctx context.Context, blocks []uint64) (done int) {
	made, errs := make([][]item.Verified, len(blocks)), make([]error, len(blocks))
	atOnce(len(blocks), func(i int) { made[i], errs[i] = b.remake(ctx, blocks[i]) })
	if all := slices.Concat(made...); len(all) > 0 && errors.Join(b.cfg.Log.Sync(), b.service.put(all, false)) != nil {
		// A peer that cannot write is done with the locators that others deliver.
		atOnce(len(blocks), func(i int) {
			for _, v := range made[i] {
				if errs[i] == nil {
					errs[i] = b.seek(ctx, v.Item().Key)
				}
			}
		})
	}
	for i, block := range blocks {
		if errs[i] != nil {
			b.debt.miss(block)
		} else {
			done++
		}
	}
	return done
}

// atOnce calls do for all the numbers below n together, and waits for them.
func atOnce(n int, do func(i int)) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for i := range n {
		calls.Go(func() { do(i) })
	}
}

// remake returns the locators of a block that the peer lacks.
func (b *rebuilder) remake(ctx context.Context, block uint64) (locators []item.Verified, err error) {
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
	notice, radius := b.service.posted(), b.cfg.Table.Radius(item.Copies)
	return slices.DeleteFunc(b.maker.Locators(head.Check), func(it item.Item) bool {
		id := b.cfg.Sharding.Of(it.Key)
		// A shard that is lost has no owner. A crowd can be the nearest to it, but cannot fill the radius.
		concern := notice.StandingAt(0, id).State == planner.Owned || slices.Contains(b.debt.Shards, id) ||
			b.cfg.Sharding.Point(id)^uint64(b.cfg.Self.ID) <= radius || b.nearer(b.cfg.Sharding.Point(id), item.Copies) < item.Copies
		return !concern || b.cfg.Store.Has(it.Key)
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
