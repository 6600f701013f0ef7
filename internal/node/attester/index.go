package attester

import (
	"context"
	"errors"
	"fmt"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/bundle"
	"github.com/larchain/tracewell/internal/larchain/vm"
	"github.com/larchain/tracewell/internal/node/indexer"
	"github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/proof/item"
)

// An indexing builds and signs the index of the saved history. It reads and replays the blocks for
// itself, so that no checkpoint waits for it, and so that it can start on a history of any length.
type indexing struct {
	*Attester
	builder *indexer.Builder // nil until a node has asked for the index
	// next is the block from which the node wants signatures.
	next uint64
	// builtFor is the folder's count of adoptions when the builder was opened.
	builtFor int
}

// runIndex goes to work whenever the node has answered, or more history is saved, until ctx ends.
func (a *Attester) runIndex(ctx context.Context) {
	x := indexing{Attester: a}
	for {
		select {
		case <-a.indexDue:
		case <-ctx.Done():
			return
		}
		err := x.catchUp(ctx)
		if ctx.Err() != nil {
			return
		}
		if errors.Is(err, index.ErrNone) {
			x.builder, err = nil, nil
		}
		if x.reportIndex(err); err != nil {
			_ = beat.Sleep(ctx, retryAfter)
			beat.Signal(a.indexDue)
		}
	}
}

func (x *indexing) catchUp(ctx context.Context) (err error) {
	saved := x.durable.Load()
	if x.builtFor != saved.adopted {
		x.builder, x.builtFor = nil, saved.adopted
	}
	if x.builder == nil {
		if x.next, err = x.Source.CastIndex(ctx, indexer.Vote{Attester: saved.public()}); err != nil {
			return err
		}
		if x.builder, err = indexer.Open(x.indexFiles); err != nil {
			return err
		}
	}
	if saved.History.Size() == 0 || saved.Newest == (larchain.Hash{}) {
		return nil
	}
	if err := x.builder.Extend(ctx, saved.History.Size(), saved.Newest, x.replay); err != nil {
		return err
	}
	// Even a vote with no signature shows whether the node has lost any.
	for {
		vote, err := x.builder.Sign(saved.chainID(), saved.key, x.next)
		if err != nil {
			return err
		}
		next, err := x.Source.CastIndex(ctx, vote)
		if err != nil {
			return err
		}
		if x.next = next; next >= x.builder.Size() {
			return nil
		} else if vote.From < vote.To && next == vote.From {
			return fmt.Errorf("the node has not built its own index past block %d", next)
		}
	}
}

// replay is an [indexer.Replay].
func (x *indexing) replay(ctx context.Context, n uint64) (header larchain.Header, _ []larchain.Hash, _ []*vm.Execution, _ error) {
	x.indexed.Store(n)
	items, err := x.Source.Items(ctx, n)
	if err != nil {
		return header, nil, nil, err
	}
	if len(items) == 0 {
		return header, nil, nil, fmt.Errorf("%w: block %d came with no bundle", item.ErrInvalid, n)
	}
	block, err := bundle.ReplayUnproved(x.durable.Load().chainID(), items[0].Parts)
	return block.Header(), block.TxHashes(), block.Executions(), err
}

// reportIndex sets the index's part of the status, and logs the start of a problem.
func (x *indexing) reportIndex(problem error) {
	if problem == nil {
		if x.indexProblem.Store(nil); x.builder != nil {
			x.indexed.Store(x.builder.Size())
		}
	} else if x.indexProblem.Swap(new(problem.Error())) == nil {
		x.Logger.Warn("cannot sign the index", "err", problem)
	}
}
