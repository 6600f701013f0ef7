package bridge

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
)

// nearAsked is how many of a shard's nearest peers are asked, beside those that have signed for it. Repair moves it to those.
const nearAsked = 2 * item.Copies

// takeStock waits until the range is settled, and then offers again whatever has under five hosts, until nothing has.
//
// Fresh receipts outweigh a count. So after the first time, a shard is offered again only if another of its peers has gone missing.
// False counts then cost one round, and each liar that falls silent one more.
func (b *Bridge) takeStock(ctx context.Context) error {
	if err := b.awaitEnd(ctx); err != nil {
		return err
	}
	fetcher := fetch.New(fetch.Config{Root: b.cfg.Root, Endpoint: b.stranger, Verifier: b.cfg.Verifier, Table: b.table, Log: b.log})
	defer fetcher.Close()
	for round, rosters := 0, map[item.Shard]roster{}; ; round++ {
		t := newReconciliation(b.cfg.Root, b.endpoint, fetcher, b.cfg.indexRange(b.cfg.To))
		unseen := b.openShards(t)
		var (
			peers []auditee
			asked map[item.Shard][]transport.ID
		)
		if err := b.placer.do(ctx, func(pl *planner) { peers, asked = pl.auditees(t) }); err != nil {
			return err
		}
		t.persist = b.askAgain
		t.ask(ctx, peers)
		sums := unseen > 0 && round < 2
		maps.DeleteFunc(t.open, func(shard item.Shard, _ *stock) bool {
			first := rosters[shard] == nil
			if first {
				rosters[shard] = roster{}
			}
			return !rosters[shard].update(asked[shard], t.heard) && !first && !sums
		})
		short := t.list(ctx)
		// One liar can list locators that do not exist. Those that do are on five hosts by the second round.
		if sums && (short.listed < unseen || round > 0 && short.stored < unseen) { // the sum does not tell in which shards
			short.unlisted = true
			for shard := range t.open {
				short.shards[shard] = true
			}
		}
		b.placer.report(shortage{})
		if ctx.Err() != nil || len(short.bundles)+len(short.shards)+len(short.index) == 0 {
			return ctx.Err()
		}
		if err := b.offerAgain(ctx, short); err != nil {
			return err
		}
	}
}

// awaitEnd returns once the range is settled, or has been stored for a [settleTime] and its last copies come at under a [thinLine]'s pace.
// Faster than that they are the network's work and not a slow peer's, and would cost repair far more.
// They are fewer than the first copies, so they get no more time than those took, whatever pace peers choose, unless a spread bundle's own quorum is among them.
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
		if waited := time.Since(storedAt); waited >= settleTime && (!quick || waited >= storedAt.Sub(began) && !b.placer.awaitsOwn.Load()) {
			return nil
		}
	}
}

// openShards gives a reconciliation the slice's shards. If an earlier run has placed some locators, only their sum over the slice is known, and it returns that.
func (b *Bridge) openShards(t *reconciliation) (sum uint64) {
	indexed, inexact := b.cfg.hasIndex() && b.journal.indexStored.Load(), false
	for shard := range item.Shard(b.sharding.Count()) {
		if b.cfg.Slice.hasShard(b.sharding, shard) {
			locators, exact := b.ledger.count(shard, blockset.Through(b.cfg.From, b.cfg.To))
			t.add(shard, locators, exact, indexed)
			inexact = !exact
		}
	}
	for _, r := range b.Progress().Runs {
		if inexact && t.blocks.Covers(r.Blocks) {
			sum += r.Locators
		}
	}
	return sum
}

// A roster says of each peer that has been asked about a shard whether it has ever been missing.
type roster map[transport.ID]bool

// update takes one round's answers, and reports whether a peer is missing for the first time. One that is no longer asked is missing too.
func (r roster) update(asked []transport.ID, heard map[transport.ID]bool) (news bool) {
	for _, id := range asked {
		if _, known := r[id]; !known {
			r[id] = false
		}
	}
	for id, missed := range r {
		if !missed && !heard[id] {
			r[id], news = true, true
		}
	}
	return news
}

// auditees returns the peers to ask about the open shards, and for each shard those that are near it or have signed for it.
func (pl *planner) auditees(t *reconciliation) (peers []auditee, asked map[item.Shard][]transport.ID) {
	asked, byPoint, chosen := map[item.Shard][]transport.ID{}, map[uint64]item.Shard{}, map[*peer]bool{}
	for shard := range t.open {
		near := 0
		byPoint[t.sharding.Point(shard)] = shard
		for i := range pl.directory.nearest(t.sharding.Point(shard)) {
			asked[shard], chosen[pl.listing[i]] = append(asked[shard], pl.listing[i].ID), true
			if near++; near == nearAsked {
				break
			}
		}
	}
	for _, p := range pl.listing {
		for point := range p.signedFor {
			if shard, open := byPoint[point]; open && !slices.Contains(asked[shard], p.ID) {
				asked[shard], chosen[p] = append(asked[shard], p.ID), true
			}
		}
		if chosen[p] && !p.discredited() {
			peers = append(peers, auditee{p.Contact, maps.Clone(p.signedFor)})
		}
	}
	return peers, asked
}

// askAgain is [Bridge.outlast], and says why the bridge waits while that repeats its call.
func (b *Bridge) askAgain(ctx context.Context, call func() (heard bool)) {
	calls := 0
	b.outlast(ctx, func() bool {
		if calls++; calls > 1 {
			b.placer.report(shortage{NoPeers, "the blocks are settled, but too few hosts answer to show that they still have them"})
		}
		return call()
	})
}

// offerAgain returns once a shortfall has been read from the source, and is settled.
func (b *Bridge) offerAgain(ctx context.Context, short shortfall) error {
	b.cfg.Logger.Warn("offering again what is on under 5 hosts", "bundles", short.bundles.Len(), "locator_shards", len(short.shards), "index_items", short.index.Len())
	l := newLane(b, backfill, backfillShare/2) // the backfill has only last copies left
	blocks := short.bundles.Union(short.located)
	if short.unlisted {
		blocks = blockset.Of(blockset.Through(b.cfg.From, b.cfg.To))
	}
	if err := l.publish(ctx, b.newBacklog(blocks), func(key item.Key) bool {
		if key.Kind == item.Bundle {
			return short.bundles.Has(key.Block())
		}
		return short.shards[b.sharding.Of(key)]
	}); err != nil {
		return err
	}
	return l.endWithIndex(ctx, short.index)
}
