// Package bridge publishes a chain's blocks to the peers that should hold them,
// and keeps their receipts.
package bridge

import (
	"context"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A Source is a node that has the chain. A bridge trusts nothing that it says.
// It is safe for concurrent use. A call may take any time while it makes progress, and fails if it makes none.
type Source interface {
	// Feed gives the blocks that are final. A [history.Builder] is one.
	history.Feed
	// Items returns a final block's bundle, and then perhaps its locators, which a bridge
	// makes for itself. It asks mostly for rising numbers, several at a time, and may ask again.
	Items(ctx context.Context, block uint64) ([]item.Item, error)
}

// A SliceSource is a [Source] that can be one of several, or serve a slice.
type SliceSource interface {
	// Blocks returns those that it has or will have. It has the header hashes of every epoch that they touch.
	Blocks(context.Context) (blockset.Range, error)
	// Locators returns those with some names, of the blocks before next. That is at least the first block.
	Locators(ctx context.Context, blocks blockset.Range, names item.Prefixes) (locators []item.Item, next uint64, err error)
}

// A Node is one of the places that a bridge reads from.
type Node struct {
	// Name is for messages, so it must have no secret.
	Name   string
	Source Source
	// Index, if not nil, gives the index, which the bridge places beside the blocks.
	Index IndexSource
	// OnIdle, if not nil, is called when the bridge has read all that it wants from one of several nodes.
	OnIdle func()
}

// A SizingSource is a [Source] that learns the size of a block before it takes the memory for it.
type SizingSource interface {
	// ItemsWithin is Items, or gives [item.ErrTooLarge] if they take more than some bytes.
	ItemsWithin(ctx context.Context, block uint64, bytes int) ([]item.Item, error)
}
