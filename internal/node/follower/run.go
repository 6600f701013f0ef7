package follower

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"runtime"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/core/types"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/base/pipeline"
	"github.com/larchain/tracewell/internal/ethereum/bundle"
	"github.com/larchain/tracewell/internal/proof/history"
)

const (
	// pollEvery is a small part of the 30 s in which a final block should be traceable.
	pollEvery = time.Second
	// A batch is executed, and then cut on all cores. geth keeps the states of 128 blocks.
	batchBlocks, batchBytes = 64, 8 << 20
	// readAhead blocks are asked for at once.
	readAhead = 16
)

// errStore marks a failure of the follower's own disk.
var errStore = errors.New("the follower cannot write to its folder")

var errOtherParent = fmt.Errorf("%.0wthe blocks are of two chains", history.ErrConflict)

// Run follows the chain until ctx ends. Nothing that the node does stops it: each failure shows in [Follower.Status],
// and in the log. It returns an error for a file that cannot be imported, a failing disk, or a chain that is not the pin's, and [ErrReopen].
func (f *Follower) Run(ctx context.Context) error {
	if err := f.run(ctx); ctx.Err() == nil {
		return err
	}
	return nil
}

func (f *Follower) run(ctx context.Context) error {
	stored := blocksFrom(ctx, f.state.height()+1, f.stored.Load()-1, func(_ context.Context, n uint64) (*types.Block, error) {
		head, err := f.shelf.head(n)
		if err != nil {
			return nil, err
		}
		return head.Block, nil
	})
	if err := inBatches(stored, f.executeAgain); err != nil {
		return err
	}
	add := func(batch types.Blocks) error { return f.add(ctx, batch) }
	for _, path := range f.cfg.Imports {
		if err := inBatches(exported(ctx, path, f.stored.Load()), add); err != nil {
			return fmt.Errorf("importing %s: %w", path, err)
		}
	}
	for {
		var err error
		if f.cfg.Node != nil {
			err = f.catchUp(ctx, add)
		}
		if err == nil || errors.Is(err, errNodeBehind) { // as it may be after an import
			err = cmp.Or(f.offer(true), err)
		}
		switch {
		case ctx.Err() != nil, errors.Is(err, errStore), errors.Is(err, errOffPin), errors.Is(err, ErrReopen):
			return err
		case errors.Is(err, history.ErrConflict):
			f.report(Refusing, err)
		case err != nil:
			f.report(NoNode, err)
		default:
			f.report(Following, nil)
		}
		_ = beat.Sleep(ctx, pollEvery)
	}
}

func (f *Follower) catchUp(ctx context.Context, add func(types.Blocks) error) error {
	final, err := f.cfg.Node.Final(ctx)
	if err != nil {
		return err
	}
	if f.final.Store(final); final < f.stored.Load() {
		return f.compare(ctx, final)
	}
	err = inBatches(blocksFrom(ctx, f.stored.Load(), final, f.cfg.Node.Block), func(batch types.Blocks) error {
		err := add(batch)
		if err == nil && f.stored.Load()+batchBlocks <= final {
			f.report(CatchingUp, nil)
		}
		return err
	})
	if errors.Is(err, errOtherParent) {
		return cmp.Or(f.compare(ctx, final), err)
	}
	return err
}

// blocksFrom yields the blocks from first to last, and reads ahead.
func blocksFrom(ctx context.Context, first, last uint64, read func(context.Context, uint64) (*types.Block, error)) iter.Seq2[*types.Block, error] {
	type result struct {
		block *types.Block
		err   error
	}
	numbers := func(yield func(uint64) bool) {
		for n := first; n <= last && yield(n); n++ {
			continue
		}
	}
	return func(yield func(*types.Block, error) bool) {
		for r := range pipeline.Map(ctx, numbers, readAhead, func(ctx context.Context, n uint64) result {
			block, err := read(ctx, n)
			return result{block, errors.Join(err, ctx.Err())}
		}) {
			if !yield(r.block, r.err) {
				return
			}
		}
	}
}

// inBatches passes on all the blocks that come before the first error.
func inBatches(blocks iter.Seq2[*types.Block, error], do func(types.Blocks) error) (failed error) {
	var batch types.Blocks
	var size uint64
	for block, err := range blocks {
		if failed = err; err != nil {
			break
		}
		if batch, size = append(batch, block), size+block.Size(); len(batch) == batchBlocks || size >= batchBytes {
			if err := do(batch); err != nil {
				return err
			}
			batch, size = nil, 0
		}
	}
	if len(batch) > 0 {
		return errors.Join(do(batch), failed)
	}
	return failed
}

// executeAgain brings the state up to blocks that are on the shelf.
func (f *Follower) executeAgain(batch types.Blocks) error {
	if _, err := f.state.chain.InsertChain(batch); err != nil {
		return fmt.Errorf("executing stored blocks again: %w; remove the folder %q in %s, and it is made again", err, stateDir, f.cfg.Dir)
	}
	return f.state.settle(batch[len(batch)-1])
}

// add executes the blocks that follow the shelf's, and stores them. After a wrong one, those before it are stored.
func (f *Follower) add(ctx context.Context, batch types.Blocks) error {
	var refused error
	for i, parent := 0, f.last.Hash; i < len(batch); i, parent = i+1, batch[i].Hash() {
		if n := f.stored.Load() + uint64(i); batch[i].NumberU64() != n {
			batch, refused = batch[:i], fmt.Errorf("block %d came where block %d was due", batch[i].NumberU64(), n)
		} else if batch[i].ParentHash() != parent {
			batch, refused = batch[:i], fmt.Errorf("%w: block %d does not follow %v, which was final as block %d", errOtherParent, n, parent, n-1)
		}
		if refused != nil {
			break
		}
	}
	if wrong, err := f.state.chain.InsertChain(batch); err != nil {
		batch, refused = batch[:wrong], fmt.Errorf("%.0wblock %d is not valid by the genesis file's rules, which may lack a fork: %w",
			history.ErrConflict, f.stored.Load()+uint64(wrong), err)
	}
	if len(batch) == 0 {
		return refused
	}
	leaves, last, err := f.store(ctx, batch)
	if err != nil {
		return err
	}
	f.last, f.held = last, append(f.held, leaves...)
	f.stored.Add(uint64(len(leaves)))
	if err := f.state.settle(batch[len(batch)-1]); err != nil {
		return fmt.Errorf("%w: %w", errStore, err)
	}
	return errors.Join(f.offer(false), refused)
}

// store cuts the bundles of blocks that were just executed. They are durable when it returns.
func (f *Follower) store(ctx context.Context, batch types.Blocks) (leaves [][32]byte, last record, err error) {
	type result struct {
		draft *bundle.Draft
		err   error
	}
	last = f.last
	for cut := range pipeline.Map(ctx, slices.Values(batch), runtime.GOMAXPROCS(0), func(ctx context.Context, block *types.Block) (r result) {
		parent := f.state.chain.GetHeaderByHash(block.ParentHash())
		source, err := f.state.source(parent)
		if r.err = err; err == nil {
			r.draft, r.err = bundle.Cut(ctx, f.cfg.Rules, parent, block, source)
		}
		return r
	}) {
		if cut.err != nil {
			return nil, last, fmt.Errorf("%.0w%w", history.ErrConflict, cut.err)
		}
		sealed := cut.draft.Seal(last.Seal)
		last = record{Seal: sealed.Seal, Hash: batch[len(leaves)].Hash()}
		if err = f.shelf.put(sealed, last.Hash); err != nil {
			break
		}
		if leaves = append(leaves, sealed.Leaf); int(sealed.Seal.Kept) < len(sealed.Whole) {
			f.cfg.Logger.Warn("a block is too large, so only its first parts are stored", "block", sealed.Bundle.Block, "parts", len(sealed.Whole), "stored", sealed.Seal.Kept)
		}
	}
	if err == nil {
		err = f.shelf.sync()
	}
	if err != nil {
		return nil, last, fmt.Errorf("%w: %w", errStore, err)
	}
	return leaves, last, nil
}
