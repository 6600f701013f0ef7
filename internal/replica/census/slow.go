package census

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/proof/expected"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/audit"
	"github.com/larchain/tracewell/internal/replica/holdings"
)

const (
	// slowdown is how many times longer a slow peer may take than an audit allows. That leaves two thirds of 100 kbit/s.
	slowdown = 4
	// slowBytes bounds those for which it is given that time.
	slowBytes = 1 << 20
)

// isOnlySlow reports whether a peer that has run out of time in an audit sends a random bundle's start, given longer.
func (t inquiry) isOnlySlow(ctx context.Context, remote holdings.Remote, claims []holdings.Claim, size uint64) bool {
	p := audit.Draw(claims, size).Probes[0]
	return p.Claim.Count > 0 && t.line.ask(ctx, func() error {
		entry, err := remote.Sample(ctx, p.Section, rand.IntN(p.Claim.Count))
		if err == nil {
			_, err = t.fetcher.From(ctx, remote.Peer, fetch.Want{
				Key: entry.Key, Parts: audit.HeadAndOnePart, Upkeep: true,
				Allowance: func(received, _ int64) time.Duration { return audit.Allowance(slowdown * min(received, slowBytes)) },
			})
		}
		return err
	}) == nil
}

// isThin reports whether a peer says that its line is too slow for an audit. While others fill that line, no read
// tells it from a peer that drips on purpose. So its word may change what a problem is called, and never ends one.
func isThin(h hint.Hint) bool { return h.Uplink > 0 && h.Uplink.Bytes() <= audit.MinSpeed }

// unprovenItems completes the copies that were not shown in time, and returns the blocks that they claim.
func (t inquiry) unprovenItems(ctx context.Context, shards map[item.Shard][]copyOf, size uint64) blockset.Set {
	if len(shards) == 0 {
		return nil
	}
	return t.inventoryOf(ctx, shards, size, func(_ expected.List, _ int, copies []copyOf) []copyOf { return copies }).blocks(size)
}
