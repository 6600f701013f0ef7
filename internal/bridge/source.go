// Package bridge publishes a chain's blocks to the peers that should hold them,
// and keeps their receipts.
package bridge

import (
	"context"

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

// A SizingSource is a [Source] that learns the size of a block before it takes the memory for it.
type SizingSource interface {
	// ItemsWithin is Items, or gives [item.ErrTooLarge] if they take more than some bytes.
	ItemsWithin(ctx context.Context, block uint64, bytes int) ([]item.Item, error)
}
