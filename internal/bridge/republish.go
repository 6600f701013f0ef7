package bridge

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/beat"
	"github.com/larchain/tracewell/internal/census"
	"github.com/larchain/tracewell/internal/item"
)

const (
	// A census audits every peer, so a larger network gets one less often.
	censusEvery   = 45 * time.Second
	censusPerPeer = 100 * time.Millisecond
	// rescanAfter is how soon a shard's locators may be sought again. Finding
	// them means reading every block, and a census can be wrong about them.
	rescanAfter = time.Hour
)

// republish looks now and then for blocks and locator shards with no copy left,
// among those that this bridge has settled, and publishes them again.
func (b *Bridge) republish(ctx context.Context) error {
	taker := census.New(b.cfg.Root, b.endpoint, b.cfg.Verifier)
	defer taker.Close()
	var (
		l         = newLane(b, backfill)
		rescanned = map[item.Shard]time.Time{}
		expected  int // peers
	)
	for {
		expected = max(expected, b.table.Len())
		if err := beat.Sleep(ctx, censusEvery+time.Duration(expected)*censusPerPeer); err != nil {
			return err
		}
		settled := b.Progress().Settled
		c, err := taker.Take(ctx)
		if err != nil || c.Peers < expected/2 {
			// From the small side of a partition nearly everything looks lost.
			// If the others are really gone, that is believed a few rounds later.
			expected -= expected / 4
			continue
		}
		expected = c.Peers
		lost := lostBlocks(c, settled)
		maps.DeleteFunc(rescanned, func(_ item.Shard, at time.Time) bool { return time.Since(at) > rescanAfter })
		shards := map[item.Shard]bool{}
		for _, shard := range c.LostLocators {
			if _, lately := rescanned[shard]; !lately && !c.Loading {
				shards[shard], rescanned[shard] = true, time.Now()
			}
		}
		if len(lost)+len(shards) == 0 {
			continue
		}
		b.cfg.Logger.Warn("publishing lost data again", "blocks", len(lost), "locator_shards", len(shards))
		if err := l.publish(ctx, slices.Values(lost), everything); err != nil {
			return err
		}
		if len(shards) == 0 {
			continue
		}
		if err := l.publish(ctx, settled.all, func(key item.Key) bool {
			return key.Kind == item.Locator && shards[b.sharding.Of(key)]
		}); err != nil {
			return err
		}
	}
}

// lostBlocks returns the settled blocks of which a census found no copy.
func lostBlocks(c *census.Census, settled Ranges) (lost []uint64) {
	var gaps Ranges
	for _, span := range c.Lost {
		gaps = append(gaps, [2]uint64{span.First, span.Last})
	}
	for block := range settled.all {
		if c.Stored == nil || block < c.Stored.First || block > c.Stored.Last || gaps.Has(block) {
			lost = append(lost, block)
		}
	}
	return lost
}
