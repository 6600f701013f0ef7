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
	"github.com/larchain/tracewell/internal/overlay/peerselect"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/replica/repair/custody"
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
// It scans the heads slowly, for good. One lost locator shows that any number may be, so the peer then owes a pass
// over every block. Only that pass ends the debt, whatever others seem to have rebuilt. It is slow on a long
// chain, but needs no bridge and no trust. The other holders get the locators as they would any.
// The background scan goes on beside a pass, which may take months where most blocks were never stored.
type rebuilder struct {
	*Repairer
	maker item.LocatorMaker
	// round is the background scan's. appealed is the pass's, and says until when the appeal for a shard rests.
	round    round
	appealed map[item.Shard]time.Time
	// indebted wakes the pass.
	indebted chan struct{}

	mu   sync.Mutex
	debt debt
	// retry is how long missed blocks wait after the present pass.
	retry time.Duration
	// forgotten says that there is a record of a debt, which cannot be read.
	forgotten bool
	// refused says that the pass's last write has failed.
	refused bool
	// appeals are those of others, which the background scan has yet to look into.
	appeals []holdings.Appeal
}

func newRebuilder(r *Repairer, maker item.LocatorMaker) *rebuilder {
	b := &rebuilder{
		Repairer: r, maker: maker, round: round{at: rand.Uint64()},
		appealed: map[item.Shard]time.Time{}, indebted: make(chan struct{}, 1), retry: searchTimeout,
	}
	d, known := loadDebt(r.cfg.Folder)
	b.update(func() { b.debt, b.forgotten = d, !known })
	return b
}

// update runs a function under mu. It then notes in the stats whether the peer has a debt.
func (b *rebuilder) update(change func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	change()
	b.service.count(func(s *Stats) { s.OwesLocators = b.forgotten || !b.debt.paid() })
}

// owed returns a copy of the debt.
func (b *rebuilder) owed() debt {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.debt.clone()
}

func (b *rebuilder) run(ctx context.Context) {
	if beat.Sleep(ctx, beat.Align(searchTimeout)) != nil {
		return
	}
	for !b.oriented() {
		if beat.Sleep(ctx, beat.Align(backgroundScanPause)) != nil {
			return
		}
	}
	if b.forgotten {
		b.owe(0)
	}
	b.tasks.Go(func() { b.pay(ctx) })
	// A calm background scan does not begin at once. All peers hear of a backfill together, and would search for blocks that none has yet.
	for turn := 1; ctx.Err() == nil; turn++ {
		b.backgroundScan(ctx, turn)
		_ = beat.Sleep(ctx, beat.Align(backgroundScanPause))
	}
}

// pay makes the passes that are owed, until ctx ends. It alone writes the record.
func (b *rebuilder) pay(ctx context.Context) {
	for retryAt := (time.Time{}); ctx.Err() == nil; {
		var due <-chan time.Time
		switch d := b.owed(); {
		case d.paid():
		case !b.oriented(), b.service.posted().Loading:
			due = time.After(beat.Align(backgroundScanPause))
		case len(d.Unread) > 0:
			began := time.Now()
			b.step(ctx)
			b.update(func() { retryAt = time.Now().Add(b.retry) })
			due = time.After(beat.Align(max(time.Second, min(time.Since(began), 20*b.cfg.Endpoint.Lateness())))) // a busy machine rests for longer
		case time.Now().Before(retryAt):
			due = time.After(beat.Align(time.Until(retryAt)))
		default:
			b.update(func() { b.debt.retry(); b.retry = min(2*b.retry, longestRetry) })
			continue
		}
		select {
		case <-due:
		case <-b.indebted:
			d := b.owed()
			d.save(b.cfg.Folder)
		case <-ctx.Done():
		}
	}
}

// oriented reports whether the peer knows the chain and the network, so that it can tell which locators are its concern.
func (b *rebuilder) oriented() bool {
	return b.service.horizon() > 1 && b.cfg.Member.CaughtUp() && !b.service.Stats().CutOff && !b.cfg.Member.Overloaded()
}

// owe begins a pass at a block that lacks locators. So one that follows a dead peer's first does what that has left.
func (b *rebuilder) owe(first uint64, shards ...item.Shard) {
	likely, below := b.likelyStored(), b.service.horizon()
	b.cfg.Logger.Warn("rebuilding a shard of locators from the blocks", "shards", shards)
	b.update(func() {
		b.debt.oweAll(below, likely, first, shards)
		b.forgotten, b.retry = false, searchTimeout
	})
	beat.Signal(b.indebted)
}

// step tries the next few blocks. One leaves the debt only once its locators are on disk.
func (b *rebuilder) step(ctx context.Context) {
	if b.settle(ctx, fewestAtOnce) > 0 {
		b.settle(ctx, headsAtOnce-fewestAtOnce)
	}
	d := b.owed()
	if d.save(b.cfg.Folder); d.paid() {
		b.cfg.Logger.Info("the locators are rebuilt")
	}
}

// locatorsAtOnce is how many are made before they are stored. That is more than a round of usual blocks has, but one block may have half as many.
const locatorsAtOnce = 8000

// settle stores the locators of the next blocks, and returns how many of those it is done with. The rest are missed.
func (b *rebuilder) settle(ctx context.Context, count int) (done int) {
	var blocks []uint64
	b.update(func() { blocks = b.debt.take(count) })
	heads, errs := make([]fetch.Result, len(blocks)), make([]error, len(blocks))
	atOnce(len(blocks), func(i int) { heads[i], errs[i] = b.head(ctx, blocks[i]) })
	refused := false
	for from, to := 0, 0; from < len(blocks); from = to {
		var made [][]item.Verified
		var all []item.Verified
		for ; to < len(blocks) && len(all) < locatorsAtOnce; to++ {
			var locators []item.Verified
			if errs[to] == nil {
				locators, errs[to] = b.remake(heads[to])
			}
			made, all, heads[to] = append(made, locators), append(all, locators...), fetch.Result{}
		}
		if len(all) > 0 && errors.Join(b.cfg.Log.Sync(), b.service.put(all, false)) != nil {
			refused = true
			b.leaveToOthers(ctx, made, errs[from:to])
		}
	}
	b.update(func() {
		for i, block := range blocks {
			if errs[i] != nil {
				b.debt.miss(block)
			} else {
				done++
			}
		}
		b.debt.tried()
		b.refused = refused && !b.debt.paid()
	})
	return done
}

// leaveToOthers is for a peer that cannot write. It is done with the blocks whose locators others deliver.
// For each of the rest it sets the error, and appeals.
func (b *rebuilder) leaveToOthers(ctx context.Context, made [][]item.Verified, errs []error) {
	lost := make([][]item.Item, len(made))
	atOnce(len(made), func(i int) {
		for _, j := range rand.Perm(len(made[i])) { // so that no lost shard hides another
			if it := made[i][j].Item(); errs[i] == nil {
				if errs[i] = b.seek(ctx, it.Key); errs[i] != nil {
					lost[i] = append(lost[i], it)
				}
			}
		}
	})
	for _, it := range slices.Concat(lost...) {
		b.appeal(ctx, it)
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

// remake returns the locators of a block that the peer lacks.
func (b *rebuilder) remake(head fetch.Result) (locators []item.Verified, err error) {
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
	notice, radius, owed := b.service.posted(), peerselect.RegionRadius(b.cfg.Table.Size()), b.owedShards()
	return slices.DeleteFunc(b.maker.Locators(head.Check), func(it item.Item) bool {
		id := b.cfg.Sharding.Of(it.Key)
		// A shard that is lost has no owner. A Sybil cluster can be the nearest to it, but cannot fill the region.
		concern := notice.StandingAt(0, id).State == custody.Owned || slices.Contains(owed, id) ||
			b.cfg.Sharding.Point(id)^uint64(b.cfg.Self.ID) <= radius || b.nearer(b.cfg.Sharding.Point(id), item.Copies) < item.Copies
		return !concern || b.cfg.Store.Has(it.Key)
	})
}

func (b *rebuilder) owedShards() []item.Shard {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Clone(b.debt.Shards)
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
