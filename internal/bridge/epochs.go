package bridge

import (
	"context"
	"sync"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/base/recent"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/census"
)

// epochs has the header hashes of the last few closed epochs that were read. A slice reads
// every epoch of the chain for a few locators, so the log must not keep them. It is safe for concurrent use.
type epochs struct {
	log *history.Log

	mu     sync.Mutex
	recent *recent.Map[uint64, history.Epoch]
}

func newEpochs(log *history.Log) *epochs {
	return &epochs{log: log, recent: recent.New[uint64, history.Epoch](2 * maxTurns)}
}

// of returns the epoch of a final block.
func (x *epochs) of(ctx context.Context, from history.Feed, block uint64) (history.Epoch, error) {
	index := block / history.EpochSize
	x.mu.Lock()
	e, ok := x.recent.Get(index)
	if x.mu.Unlock(); ok {
		return e, nil
	}
	e, err := x.log.ReadEpoch(ctx, from, block)
	if err == nil && len(e.Hashes()) == history.EpochSize {
		x.mu.Lock()
		defer x.mu.Unlock()
		x.recent.Put(index, e)
	}
	return e, err
}

// epochsDue returns blocks whose epochs' items a census should find, if they end one. A bridge that follows the chain answers
// for each closed epoch of which any block is stored: no bridge may have placed its last block, or only one of an earlier release.
func (w *watch) epochsDue(c *census.Census, settled blockset.Set) blockset.Set {
	if !w.cfg.Root.Anchor().Advances() { // no pin will be newer
		return nil
	}
	due := settled
	if !c.Loading {
		due = nil
		for _, run := range settled.Union(blockset.Of(c.Stored).Minus(c.Lost)) {
			due.Add(blockset.Through(run.From, item.EpochEnd((run.To-1)/history.EpochSize)))
		}
	}
	return due.Within(blockset.Through(0, min(c.Newest, w.log.Size()-1)))
}
