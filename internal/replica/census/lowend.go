package census

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/audit"
	"github.com/larchain/tracewell/internal/replica/holdings"
)

// firstLocated returns the lowest block under a limit of which a sound peer shows a locator, or the limit.
// A network may begin at any block. But a block's locators lie in all shards, so they outlast the loss of its own.
func (t inquiry) firstLocated(ctx context.Context, members []member, limit uint64) uint64 {
	var mu sync.Mutex
	lower := func(to uint64) uint64 {
		mu.Lock()
		defer mu.Unlock()
		limit = min(limit, to)
		return limit
	}
	each(len(members), func(i int) {
		// Each draw halves what is left, on average.
		for m, below := members[i], lower(math.MaxUint64); m.sound && below > 1; {
			block, ok := t.drawLocated(ctx, m.remote, below)
			if !ok {
				return
			}
			below = lower(block)
		}
	})
	return limit
}

// firstUnprovable returns the lowest block under a limit that sound peers on [item.Quorum] hosts have and cannot prove, or the limit.
// Nothing can vouch for such a block, so fewer could make one up.
func (t *Taker) firstUnprovable(members []member, limit uint64) uint64 {
	var parts []holdings.Part
	for _, m := range members {
		if m.vitals != nil && len(m.vitals.Unprovable) > 0 {
			parts = append(parts, holdings.Part{Host: t.table.Host(m.remote.Peer), Has: m.vitals.Unprovable})
		}
	}
	for _, part := range parts {
		if block, hosts := holdings.Rarest(blockset.Set{blockset.One(part.Has[0].From)}, parts); hosts >= item.Quorum && block > 0 {
			limit = min(limit, block)
		}
	}
	return limit
}

// drawLocated returns the block of a random locator under a limit, which a peer has just served.
func (t inquiry) drawLocated(ctx context.Context, remote holdings.Remote, below uint64) (uint64, bool) {
	summary, err := t.summary(ctx, remote, below)
	if err != nil {
		return 0, false
	}
	for _, p := range audit.Draw(summary.Claims, below).Probes {
		if p.Section.Kind != item.Locator || p.Claim.Count == 0 {
			continue
		}
		if block, ok := t.locatorAt(ctx, remote, p.Section, rand.IntN(p.Claim.Count)); ok && block < below {
			return block, true
		}
	}
	return 0, false
}

// locatorAt returns the block of the locator at a position in a section, if a peer serves one that belongs there.
func (t inquiry) locatorAt(ctx context.Context, remote holdings.Remote, s holdings.Section, position int) (uint64, bool) {
	var read fetch.Result
	err := t.line.ask(ctx, func() error {
		ctx, cancel := context.WithTimeout(ctx, audit.Allowance(audit.Credit))
		defer cancel()
		entry, err := remote.Sample(ctx, s, position)
		if err == nil {
			read, err = t.fetcher.From(ctx, remote.Peer, fetch.Want{Key: entry.Key, Upkeep: true})
		}
		return err
	})
	if err != nil {
		return 0, false
	}
	return read.Header.Number(), s.Blocks.Has(read.Header.Number())
}
