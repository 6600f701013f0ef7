package census

import (
	"context"
	"fmt"
	"sync"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
)

// Orphans returns the blocks that the network has been given, as a locator proves, and whose bundle no peer has shown.
// A block that no bridge ever placed is not among them. It gives [ErrUnclear] unless at least so many peers were heard.
func (t *Taker) Orphans(ctx context.Context, peers int) (blockset.Set, error) {
	c, err := t.take(ctx, scope{forLosses: true, forOrphans: true}, nil)
	if err != nil {
		return nil, err
	}
	if heard := c.Peers - c.Unheard; heard < peers {
		return nil, fmt.Errorf("%w: only %d peers were heard", ErrUnclear, heard)
	}
	return c.orphans, nil
}

// located returns those of some blocks of which a sound peer serves a locator.
func (t inquiry) located(ctx context.Context, members []member, blocks blockset.Set) blockset.Set {
	const holdersAsked = 3 // for each shard, since one may hide a locator
	holders := make([][]holdings.Remote, t.sharding.Count())
	for _, m := range members {
		for _, claim := range m.claims {
			if m.sound && claim.Contents[1].Count > 0 && len(holders[claim.Shard]) < holdersAsked {
				holders[claim.Shard] = append(holders[claim.Shard], m.remote)
			}
		}
	}
	var (
		mu   sync.Mutex
		left = blocks
	)
	without := func(found blockset.Range) blockset.Set {
		mu.Lock()
		defer mu.Unlock()
		left = left.Minus(blockset.Of(found))
		return left
	}
	each(len(holders), func(shard int) {
		for _, remote := range holders[shard] {
			for _, run := range without(blockset.Range{}) {
				for run.Len() > 0 {
					block, ok := t.locatorAt(ctx, remote, holdings.Section{Shard: item.Shard(shard), Kind: item.Locator, Blocks: run}, 0)
					if !ok {
						break
					}
					without(blockset.One(block))
					run.From = block + 1
				}
			}
		}
	})
	return blocks.Minus(left)
}
