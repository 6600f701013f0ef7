package archive

import (
	"context"
	"fmt"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/larchain/ledger"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A Range is an archive of some consecutive epochs of an indexed chain. It
// answers and feeds a bridge as an [Archive] of the whole chain would, for
// those blocks. It is safe for concurrent use.
type Range struct {
	*chain
	index *Index
}

// Open returns the epochs that blocks from to to lie in. Blocks before those
// are not executed: the ledger's model passes over them.
func (x *Index) Open(ctx context.Context, from, to uint64) (*Range, error) {
	l, err := ledger.New(x.config)
	if err != nil {
		return nil, err
	}
	return x.open(ctx, l, from, to)
}

// BeforeEpoch returns the block after which a block's epoch is executed.
func BeforeEpoch(block uint64) uint64 { return max(block&^(history.EpochSize-1), 1) - 1 }

func (x *Index) open(ctx context.Context, l *ledger.Ledger, from, to uint64) (*Range, error) {
	before := BeforeEpoch(from)
	switch {
	case from > to || to > x.Blocks():
		return nil, fmt.Errorf("the index has blocks up to %d, and so no range from %d to %d", x.Blocks(), from, to)
	case l.Number() > before:
		return nil, fmt.Errorf("the ledger is past the start of block %d's epoch", from)
	}
	if err := l.Skip(ctx, before-l.Number()); err != nil {
		return nil, err
	}
	state := l.State()
	head := ledger.Genesis(state)
	if before > 0 {
		head.Header = x.lastHeaders[before/history.EpochSize]
	}
	c := newChain(x.root.ChainID, head, state)
	last := min(to|(history.EpochSize-1), x.Blocks())
	if err := c.run(ctx, l, state, last-c.base); err != nil {
		return nil, err
	}
	if c.head.Header.Hash() != x.hashOfLast(last) {
		return nil, fmt.Errorf("block %d differs from the index, which must come from another version of this program", last)
	}
	return &Range{c, x}, nil
}

// hashOfLast returns the hash of the last block of an epoch, or of the chain.
func (x *Index) hashOfLast(block uint64) [32]byte {
	if block == x.Blocks() {
		return x.tail[len(x.tail)-1]
	}
	return x.lastHeaders[block/history.EpochSize].Hash()
}

// Checkpoint implements [history.Feed].
func (x *Index) Checkpoint(context.Context) ([]byte, error) { return x.root.Anchor().Marshal(), nil }

// EpochRoots implements [history.Feed].
func (x *Index) EpochRoots(_ context.Context, first uint64, count int) ([][32]byte, error) {
	if !spans(0, uint64(len(x.epochs)), first, count) {
		return nil, fmt.Errorf("%w: the index has %d closed epochs", history.ErrBehind, len(x.epochs))
	}
	return x.epochs[first:][:count], nil
}

// HeaderHashes implements [history.Feed], for the chain's last two epochs.
func (x *Index) HeaderHashes(_ context.Context, first uint64, count int) ([][32]byte, error) {
	if !spans(x.tailStart(), x.Blocks()+1, first, count) {
		return nil, fmt.Errorf("%w: the headers from %d on are not at hand", history.ErrBehind, first)
	}
	return x.tail[first-x.tailStart():][:count], nil
}

// Checkpoint implements [history.Feed], for the whole chain.
func (r *Range) Checkpoint(ctx context.Context) ([]byte, error) { return r.index.Checkpoint(ctx) }

// EpochRoots implements [history.Feed], for the whole chain.
func (r *Range) EpochRoots(ctx context.Context, first uint64, count int) ([][32]byte, error) {
	return r.index.EpochRoots(ctx, first, count)
}

// HeaderHashes implements [history.Feed], for the range and the chain's last two epochs.
func (r *Range) HeaderHashes(ctx context.Context, first uint64, count int) ([][32]byte, error) {
	if spans(r.base, r.Tip()+1, first, count) {
		return r.headerHashes(first, first+uint64(count)), nil
	}
	return r.index.HeaderHashes(ctx, first, count)
}

// spans reports whether count numbers from first on lie from start up to end.
func spans(start, end, first uint64, count int) bool {
	return start <= first && first <= end && count >= 0 && uint64(count) <= end-first
}

// Items returns a block's bundle, and then its locators.
func (r *Range) Items(_ context.Context, block uint64) ([]item.Item, error) {
	return r.items(block, r.Tip())
}

// Blocks implements [feed.Node].
func (r *Range) Blocks(context.Context) (blockset.Range, error) {
	return blockset.Through(r.base+1, r.Tip()), nil
}

// Locators implements [feed.Node].
func (r *Range) Locators(ctx context.Context, blocks blockset.Range, names item.Prefixes) ([]item.Item, uint64, error) {
	return r.locators(ctx, blocks, names)
}
