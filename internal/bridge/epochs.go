package bridge

import (
	"context"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/census"
)

// epochItem returns the item of a closed epoch that the bridge's log keeps.
func (b *Bridge) epochItem(ctx context.Context, epoch uint64) (item.Item, error) {
	hashes, err := b.log.HeaderHashes(ctx, epoch*history.EpochSize, history.EpochSize)
	return item.NewEpoch(epoch, hashes), err
}

// epochsDue returns blocks whose epochs' items a census should find, if they end one. A bridge that follows the chain answers
// for each closed epoch of which any block is stored: no bridge may have placed its last block, or only one of an earlier release.
func (w *watch) epochsDue(c *census.Census, settled blockset.Set) blockset.Set {
	if !w.cfg.Root.Anchor().Advances() { // no pin will be newer
		return nil
	}
	due := settled
	if w.cfg.To == 0 && !c.Loading {
		due = nil
		for _, run := range settled.Union(blockset.Of(c.Stored).Minus(c.Lost)) {
			due.Add(blockset.Through(run.From, item.EpochEnd((run.To-1)/history.EpochSize)))
		}
	}
	return due.Within(blockset.Through(0, min(c.Newest, w.log.Size()-1)))
}
