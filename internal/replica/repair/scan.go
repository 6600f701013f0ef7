package repair

import (
	"context"
	"errors"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/peerselect"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/store"
)

const (
	// For alarmTime after a sign of a loss, a background scan reads a head of some 4 KB after each backgroundScanPause, and otherwise after
	// every calmTurns of those. It seeks up to maxSought of the locators that the peer lacks.
	alarmTime           = time.Hour
	calmTurns           = 18
	backgroundScanPause = 5 * time.Second
	maxSought           = 2
	// backgroundScanRate is the bytes a second that a background scan takes of others' lines at most, however large the heads are.
	backgroundScanRate = 4 << 10
	// lossGrace lets a bridge bring a locator that is late, and tables forget dead holders, before a loss is believed.
	lossGrace = 2 * time.Minute
)

// A round goes through a range of blocks for good. Its order is scattered, since a run of blocks may be all that has lost locators.
type round struct {
	blocks store.Range
	// renewAt is when blocks should be worked out again.
	renewAt time.Time
	// nextAt is when the last head that was fetched has been paid for.
	nextAt time.Time
	at     uint64
}

// next steps by an odd stride through a power of two, which comes to every block before any comes again.
func (r *round) next() uint64 {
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
		return store.Range{From: 1, To: max(n.Below, 2)}
	}
	margin := uint64(b.cfg.Table.Size()) + item.Copies // the peer has eight of so many blocks
	return store.Range{From: max(n.blocks.From, margin+1) - margin, To: min(n.blocks.To+margin, n.Below)}
}

// alarm notes a sign that locators may be lost.
func (r *Repairer) alarm() { r.alarmedAt.Store(time.Now().Unix()) }

// backgroundScan checks the next block, and owes a pass if a locator of it is lost. Appeals get every other turn at most, so false ones cannot stop it.
func (b *rebuilder) backgroundScan(ctx context.Context, turn int) {
	calm := time.Since(time.Unix(b.alarmedAt.Load(), 0)) > alarmTime && !b.service.Stats().OwesLocators
	if calm && turn%calmTurns != 0 || !b.watchful() || time.Now().Before(b.round.nextAt) {
		return
	}
	if r := &b.round; time.Now().After(r.renewAt) {
		r.blocks, r.renewAt = b.likelyStored(), time.Now().Add(searchCooldown)
	}
	if appeals := b.takeAppeals(turn % 2); len(appeals) > 0 {
		a := appeals[0]
		b.check(ctx, a.Block, slices.Contains(b.owedShards(), a.Shard), func(head fetch.Result) []item.Item { return b.lackingIn(head, a.Shard) })
	} else {
		b.check(ctx, b.round.next(), true, b.lacking)
	}
}

// check looks for a loss among some locators of a block. covered says that a pass which comes to the block makes them.
func (b *rebuilder) check(ctx context.Context, block uint64, covered bool, locators func(fetch.Result) []item.Item) {
	head, err := b.head(ctx, block)
	if err != nil {
		return // a block that nobody has is the census's to report, and comes round again
	}
	for _, fetched := range head.Parts {
		b.round.nextAt = time.Now().Add(time.Duration(len(fetched.Data)) * time.Second / backgroundScanRate)
	}
	b.update(func() {
		if covers(b.debt.Missed, block) { // its holders are back
			b.debt.retry()
			beat.Signal(b.indebted)
		}
		covered = covered && b.debt.willTry(block)
	})
	if covered {
		return
	}
	lost, err := b.undelivered(ctx, locators(head))
	if err == nil {
		return
	}
	if b.confirms(ctx, lost.Key, errors.Is(err, fetch.ErrNotFound)) && ctx.Err() == nil {
		b.owe(block, append(b.alsoLost(ctx), b.cfg.Sharding.Of(lost.Key))...)
	}
}

// watchful reports whether a locator that nobody delivers is the peer's to rebuild. In a backfill it may be on its way.
func (b *rebuilder) watchful() bool {
	return b.oriented() && !b.service.Backfilling() && !b.service.posted().Loading && !b.service.Stats().Retiring && b.cfg.Member.Reach() != wire.Unreachable
}

// confirms waits out the grace, and reports whether a locator that nobody has delivered was lost. If its region has denied it,
// only a bridge can show otherwise. Any other copy that exists by then is of another's rebuild, which may be partial.
func (b *rebuilder) confirms(ctx context.Context, key item.Key, denied bool) bool {
	for end := time.Now().Add(lossGrace); beat.Sleep(ctx, backgroundScanPause) == nil; {
		watchful := b.watchful()
		switch denied = denied && watchful; {
		case time.Now().Before(end):
		case denied:
			return true
		case b.cfg.Store.Has(key) || b.seek(ctx, key) == nil:
			return false
		case watchful:
			return true
		}
	}
	return false
}

// undelivered seeks a few of some locators, and returns one that it has not got, and why. Repair brings those that exist.
func (b *rebuilder) undelivered(ctx context.Context, locators []item.Item) (item.Item, error) {
	rand.Shuffle(len(locators), func(i, j int) { locators[i], locators[j] = locators[j], locators[i] })
	errs := make([]error, min(len(locators), maxSought))
	atOnce(len(errs), func(i int) { errs[i] = b.seek(ctx, locators[i].Key) })
	for i, err := range errs {
		if err != nil {
			return locators[i], err
		}
	}
	return item.Item{}, nil
}

// seek returns nil if another peer delivers a locator. One that fails audits does not count, since nobody copies from it.
func (b *rebuilder) seek(ctx context.Context, key item.Key) error {
	ctx, cancel := context.WithTimeout(ctx, searchTimeout)
	defer cancel()
	want, table := fetch.Want{Key: key, Upkeep: true}, b.cfg.Table
	result, err := b.cfg.Fetcher.Get(ctx, want)
	if err != nil || !table.Hint(result.From).Failing {
		return err
	}
	for _, c := range table.Nearest(b.cfg.Sharding.Point(b.cfg.Sharding.Of(key)), peerselect.LikelyHosts) {
		if !table.Hint(c).Failing {
			if _, err := b.cfg.Fetcher.From(ctx, c, want); err == nil {
				return nil
			}
		}
	}
	return fetch.ErrUnavailable
}
