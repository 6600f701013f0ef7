package follower

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/larchain/tracewell/internal/proof/history"
)

// ErrReopen says that a block has been taken back from the folder. The caller must close the follower, and may open it again.
var ErrReopen = errors.New("the follower must be opened again")

var errNodeBehind = errors.New("the node is behind, or has undone final blocks")

// compare returns nil if the node still has the newest stored block.
func (f *Follower) compare(ctx context.Context, final uint64) error {
	last := f.stored.Load() - 1
	for _, block := range slices.Compact([]uint64{min(final, last), last}) {
		if block == 0 { // which Final compares
			continue
		}
		own, err := f.hashOf(block)
		if err != nil {
			return err
		}
		switch theirs, err := f.cfg.Node.Hash(ctx, block); {
		case err != nil && block > final:
			return fmt.Errorf("%w: its newest final block is %d, and the follower's is %d: %w", errNodeBehind, final, last, err)
		case err != nil:
			return err
		case common.Hash(theirs) == own:
		case block == last && f.lastIsIncomplete(ctx):
			f.cfg.Logger.Warn("a block was stored from an incomplete answer, so it is read again", "block", block)
			if err := f.shelf.dropLast(block); err != nil {
				return fmt.Errorf("%w: %w", errStore, err)
			}
			return ErrReopen
		default:
			return fmt.Errorf("%.0wblock %d was final as %v, and the node now has %v. The chain was reorganised below its finality. "+
				"Unless attesters have signed that block, an empty folder lets the network go on", history.ErrConflict, block, own, theirs)
		}
	}
	return nil
}

// lastIsIncomplete reports whether the newest stored block is the node's, less some of the header's fields that no execution checks.
// A folder from before answers were checked against their hashes can end in such a block. No attester has signed it, since no node has its hash.
func (f *Follower) lastIsIncomplete(ctx context.Context) bool {
	head, err := f.shelf.head(f.stored.Load() - 1)
	if err != nil {
		return false
	}
	whole, err := f.cfg.Node.Block(ctx, head.Block.NumberU64())
	if err != nil {
		return false
	}
	stored, theirs := head.Block.Header(), whole.Header()
	if stored.MixDigest == (common.Hash{}) {
		stored.MixDigest = theirs.MixDigest
	}
	if stored.Nonce == (types.BlockNonce{}) {
		stored.Nonce = theirs.Nonce
	}
	if stored.Coinbase == (common.Address{}) {
		stored.Coinbase = theirs.Coinbase
	}
	return stored.Hash() == whole.Hash() && whole.Hash() != head.Block.Hash()
}
