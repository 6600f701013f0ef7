package archive

import (
	"context"
	"fmt"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/larchain/ledger"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

// An Extract has the items of some blocks ready built, for a bridge. Without the
// state, a few thousand blocks take far less memory than a [Range] of them. It
// is safe for concurrent use.
type Extract struct {
	*Index
	from  uint64
	items [][]item.Item
	// hashes has the headers of whole epochs, from block base on.
	base   uint64
	hashes [][32]byte
}

// Extract builds the items of blocks from to to. It uses up a ledger of the index's configuration,
// which may stand anywhere up to [BeforeEpoch] of from: passing over a long chain takes as long as the building.
func (x *Index) Extract(ctx context.Context, l *ledger.Ledger, from, to uint64) (*Extract, error) {
	r, err := x.open(ctx, l, from, to)
	if err != nil {
		return nil, err
	}
	e := &Extract{Index: x, from: from, base: from &^ (history.EpochSize - 1)}
	e.hashes = r.headerHashes(e.base, r.Tip()+1)
	for block := from; block <= to && ctx.Err() == nil; block++ {
		items, err := r.Items(ctx, block)
		if err != nil {
			return nil, err
		}
		e.items = append(e.items, items)
	}
	return e, ctx.Err()
}

// HeaderHashes implements [history.Feed], for the extract's epochs and the chain's last two.
func (e *Extract) HeaderHashes(ctx context.Context, first uint64, count int) ([][32]byte, error) {
	if spans(e.base, e.base+uint64(len(e.hashes)), first, count) {
		return e.hashes[first-e.base:][:count], nil
	}
	return e.Index.HeaderHashes(ctx, first, count)
}

// Items returns a block's bundle, and then its locators.
func (e *Extract) Items(_ context.Context, block uint64) ([]item.Item, error) {
	if !spans(e.from, e.from+uint64(len(e.items)), block, 1) {
		return nil, fmt.Errorf("block %d: %w", block, query.ErrUnknown)
	}
	return e.items[block-e.from], nil
}
