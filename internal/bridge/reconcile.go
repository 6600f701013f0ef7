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
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
)

// nearAsked is how many of a shard's nearest peers are asked, beside those that have signed for it. Repair moves it to those.
const nearAsked = 2 * item.Copies

// takeStock waits until the range is settled, and then offers again whatever has under five hosts, until the peers show that nothing has.
// No receipt outweighs that. If a shard is short again, its signers have failed to prove it, and further hosts get it.
func (b *Bridge) takeStock(ctx context.Context, earlier blockset.Set) error {
	if err := b.awaitEnd(ctx); err != nil {
		return err
	}
	d := demand{blocks: blockset.Through(b.cfg.From, b.cfg.To), ledger: b.ledger}
	if err := b.recount(ctx, b.ledger.lacks(d.blocks)); err != nil {
		return err
	}
	b.cfg.Logger.Info("asking the peers what they hold")
	var before shortfall
	a := newAuditor(b.cfg.Root, b.endpoint, fetch.New(fetch.Config{Root: b.cfg.Root, Endpoint: b.stranger, Verifier: b.cfg.Verifier, Table: b.table, Log: b.log}))
	defer a.fetcher.Close()
	// Five hosts have signed in this run for all that no earlier one had settled, so a first run need wait for no slow peer.
	a.persist, a.patient = b.askAgain, earlier.Overlaps(blockset.Of(d.blocks))
	a.auditees = func(ctx context.Context, t *reconciliation) (peers []auditee) {
		_ = b.placer.do(ctx, func(pl *planner) { peers = pl.auditees(t, !before.empty()) }) // with none, all is short
		return peers
	}
	for pause := time.Duration(0); ; {
		if d.index, d.final = (blockset.Range{}), b.log.Size()-1; b.provesIndex() {
			d.index = b.cfg.indexRange(b.cfg.To)
		}
		short := a.shortfall(ctx, d)
		b.placer.report(shortage{})
		if ctx.Err() != nil || short.empty() {
			return ctx.Err()
		}
		again := map[uint64][]transport.ID{}
		for shard, whole := range short.shards {
			if _, was := before.shards[shard]; was {
				// A liar can list locators that do not exist, in place of those that nobody has.
				again[b.sharding.Point(shard)], short.unlisted = whole, short.unlisted || short.locators[shard]
			}
		}
		if before = short; len(again) > 0 {
			b.vitals.update(func(v *vitals) { v.unproved = len(again) })
			if err := cmp.Or(b.placer.do(ctx, func(pl *planner) { pl.markUnproved(again) }), beat.Sleep(ctx, pause)); err != nil {
				return err
			}
			pause = min(2*pause+time.Second, maxBackoff)
		}
		if proved, err := b.offerUnlessProved(ctx, short, func() bool { return a.shortfall(ctx, d).empty() }); proved || err != nil {
			return err
		}
	}
}

// offerUnlessProved is [Bridge.offerAgain], but asks the peers again while that lasts, at intervals that double.
// They may only have been too busy to answer, or repair may have made the copies, and the source may be gone for good.
func (b *Bridge) offerUnlessProved(ctx context.Context, short shortfall, proves func() bool) (proved bool, err error) {
	var task sync.WaitGroup
	defer task.Wait()
	offering, stop := context.WithCancel(ctx)
	defer stop()
	offered := make(chan error, 1)
	task.Go(func() { offered <- b.offerAgain(offering, short) })
	for wait := settleTime; ; wait *= 2 {
		select {
		case err := <-offered:
			return false, err
		case <-time.After(wait):
		}
		proved = proves()
		if b.placer.report(shortage{}); proved {
			return true, ctx.Err()
		}
	}
}

// provesIndex reports whether the bridge must find its pages and tiles before it ends.
func (b *Bridge) provesIndex() bool {
	return b.cfg.hasIndex() && b.journal.indexStored.Load() && !b.indexGone.Load()
}

// recount reads placed blocks again for the ledger, and offers nothing.
func (b *Bridge) recount(ctx context.Context, blocks blockset.Set) error {
	if len(blocks) == 0 {
		return nil
	}
	b.cfg.Logger.Info("reading blocks again to count their locators", "blocks", blocks.Len())
	l := newLane(b, backfill, 0)
	for next := range l.read(ctx, b.newBacklog(blocks), func(ctx context.Context, from *source, run blockset.Range, within int, _ chan<- loaded) loaded {
		return l.load(ctx, from, run, within, func(item.Key) bool { return false })
	}) {
		if next.err != nil {
			return next.err
		} else if !next.lull {
			b.journal.record(ctx, entry{counted: true})
		}
	}
	return ctx.Err()
}

// awaitEnd returns once the range is settled, or has been stored for a [settleTime] and its last copies come at under a [thinLine]'s pace.
// Faster than that they are the network's work and not a slow peer's, and would cost repair far more.
// They are fewer than the first copies, so they get no more time than those took, whatever pace peers choose, unless a spread bundle's own quorum is among them.
// All of that counts from when they ceased to yield.
func (b *Bridge) awaitEnd(ctx context.Context) error {
	const spell = settleTime / 5
	began := time.Now()
	select {
	case <-b.journal.stored:
	case <-ctx.Done():
	}
	for storedAt := time.Now(); ; {
		before := b.placer.copied.Load()
		select {
		case <-b.journal.settled:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(spell):
		}
		quick := b.placer.copied.Load()-before >= thinLine*int64(spell/time.Second)
		if waited := min(time.Since(storedAt), time.Since(time.UnixMilli(b.placer.heldAt.Load()))); waited >= settleTime && (!quick || waited >= storedAt.Sub(began) && !b.placer.awaitsOwn.Load()) {
			return nil
		}
	}
}

// auditees returns the peers that are near an open shard, or have signed for one. Those that turn clients away are a last resort.
func (pl *planner) auditees(t *reconciliation, lastResort bool) (peers []auditee) {
	open, chosen := map[uint64]bool{}, map[*peer]bool{}
	for shard := range t.open {
		near := 0
		open[t.sharding.Point(shard)] = true
		for i := range pl.directory.nearest(t.sharding.Point(shard)) {
			chosen[pl.listing[i]] = true
			if near++; near == nearAsked {
				break
			}
		}
	}
	for _, p := range pl.listing {
		for point := range p.signedFor {
			chosen[p] = chosen[p] || open[point]
		}
		if chosen[p] && !p.failedCheck() && (lastResort || !p.distrusted) {
			peers = append(peers, auditee{Contact: p.Contact, signedFor: maps.Clone(p.signedFor)})
		}
	}
	return peers
}

// markUnproved has the receipts of some shards' signers count last, but for those that have proved a whole copy. It takes those by the shards' points.
func (pl *planner) markUnproved(whole map[uint64][]transport.ID) {
	for _, p := range pl.listing {
		for point := range p.signedFor {
			if proved, short := whole[point]; short && !slices.Contains(proved, p.ID) {
				p.unproved = true
			}
		}
	}
}

// askAgain is [Bridge.outlast], and says why the bridge waits while that repeats its call.
func (b *Bridge) askAgain(ctx context.Context, call func() (heard bool)) {
	calls := 0
	b.outlast(ctx, func() bool {
		if calls++; calls > 1 && ctx.Err() == nil {
			b.placer.report(shortage{NoPeers, "the blocks are settled, but too few hosts answer to show that they still have them"})
		}
		return call()
	})
}

// offerAgain returns once a shortfall has been read from the source, and is settled.
func (b *Bridge) offerAgain(ctx context.Context, short shortfall) error {
	b.cfg.Logger.Warn("offering again what is on under 5 hosts", "bundles", short.bundles.Len(), "locator_shards", len(short.locators), "index_items", short.index.Len())
	l := newLane(b, backfill, backfillShare/2) // the backfill has only last copies left
	blocks := short.bundles.Union(short.located)
	if short.unlisted {
		blocks = blockset.Of(blockset.Through(b.cfg.From, b.cfg.To))
	}
	if err := l.publish(ctx, b.newBacklog(blocks), func(key item.Key) bool {
		if key.Kind == item.Bundle {
			return short.bundles.Has(key.Block())
		}
		return key.Kind == item.Locator && short.locators[b.sharding.Of(key)]
	}); err != nil {
		return err
	}
	if err := l.drain(ctx); err != nil || len(short.index) == 0 {
		return err
	}
	l = newLane(b, backfill, againShare)
	if err := l.restorePages(ctx, short.index); err != nil {
		return b.outliveIndex(ctx, err)
	}
	return l.drain(ctx)
}
