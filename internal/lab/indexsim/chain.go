// Package indexsim is a network in one process that holds a chain's bundles, pages and tiles.
// It has no transport and no placement, and tests and measures the index's format.
package indexsim

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"github.com/larchain/tracewell/internal/base/pipeline"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/bundle"
	"github.com/larchain/tracewell/internal/larchain/chainindex"
	"github.com/larchain/tracewell/internal/larchain/ledger"
	"github.com/larchain/tracewell/internal/larchain/vm"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/history/historytest"
	"github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/indexdisk"
)

// A Chain is the items of a chain. Three of four attesters sign its tables.
type Chain struct {
	Index *indexdisk.Builder
	Trust index.Trust
	// DropBundles keeps no more bundles, to measure the index of a chain that would not fit in memory.
	DropBundles bool
	// Indexed, if it is set, is given the notes of each block in order.
	Indexed func(block uint64, hash larchain.Hash, notes []index.Note)

	genesis  ledger.Head
	code     func(larchain.Hash) (*vm.Code, error)
	history  *history.Builder
	frontier history.Frontier
	headers  []history.Proven
	bundles  [][]item.Part
	// deployed has code by its hash, blobs one copy of each blob, signed a table's signatures, and pages verified pages.
	deployed, blobs, signed, pages sync.Map
}

// NewChain starts a chain at block 0, whose code is looked up by hash. It builds the index in an empty folder.
func NewChain(ctx context.Context, folder disk.FS, genesis ledger.Head, code func(larchain.Hash) (*vm.Code, error)) (*Chain, error) {
	builder, err := indexdisk.Open(folder)
	if err != nil {
		return nil, err
	}
	c := &Chain{Index: builder, genesis: genesis, code: code}
	c.history, c.Trust = historytest.NewBuilder(), index.TrustOf(historytest.NewBuilder(genesis.Header.Hash()).Root(1))
	return c, c.Add(ctx, &ledger.Block{Block: larchain.Block{Header: genesis.Header}})
}

// Size returns the number of blocks.
func (c *Chain) Size() uint64 { return uint64(len(c.headers)) }

// Code returns any code of the chain.
func (c *Chain) Code(hash larchain.Hash) (*vm.Code, error) {
	if code, ok := c.deployed.Load(hash); ok {
		return code.(*vm.Code), nil
	}
	return c.code(hash)
}

// Add adds sealed blocks. As an attester would, it notes their terms from their bundles alone.
func (c *Chain) Add(ctx context.Context, blocks ...*ledger.Block) error {
	next := c.Size()
	for _, b := range blocks {
		var header history.Proven
		c.frontier, header = c.frontier.Extend(larchain.DefaultChainID, b.Header.Hash())
		c.history.Append(header.Hash())
		c.headers, c.bundles = append(c.headers, header), append(c.bundles, nil)
		for _, code := range b.Deployed {
			c.deployed.Store(code.Hash(), code)
		}
	}
	type noted struct {
		notes []index.Note
		err   error
	}
	for b := range pipeline.Map(ctx, slices.Values(blocks), runtime.GOMAXPROCS(0), func(_ context.Context, b *ledger.Block) noted {
		notes, err := c.store(b)
		return noted{notes, err}
	}) {
		if b.err != nil {
			return b.err
		}
		hash, notes := c.headers[next].Hash(), b.notes
		if c.Indexed != nil {
			c.Indexed(next, hash, notes)
		}
		if err := c.Index.Add(ctx, next, hash, notes); err != nil {
			return err
		}
		next++
	}
	return c.Index.Commit()
}

func (c *Chain) store(b *ledger.Block) ([]index.Note, error) {
	it, err := bundle.Build(larchain.DefaultChainID, b.Parent.Header, &b.Block, b.Parent.Tree, c.Code)
	if err != nil {
		return nil, err
	}
	for _, part := range it.Parts {
		for i, blob := range part.Blobs {
			shared, _ := c.blobs.LoadOrStore(blob.Hash(), blob)
			part.Blobs[i] = shared.(item.Blob)
		}
	}
	if !c.DropBundles {
		c.bundles[it.Block] = it.Parts
	}
	block, err := c.replay(it.Block, it.Parts)
	if err != nil {
		return nil, err
	}
	return chainindex.Notes(block.Header(), block.TxHashes(), block.Executions())
}

func (c *Chain) verifier() chainindex.Verifier { return chainindex.Verifier{Trust: c.Trust} }

func checkAll(v item.Verifier, key item.Key, header history.Proven, parts []item.Part) (item.Check, error) {
	check, err := v.Open(key, header, parts[0])
	for i := 1; err == nil && i < len(parts); i++ {
		err = check.Feed(parts[i])
	}
	return check, err
}

func (c *Chain) replay(block uint64, parts []item.Part) (bundle.Block, error) {
	check, err := checkAll(c.verifier(), item.BundleKey(block), c.headers[block], parts)
	if err != nil {
		return bundle.Block{}, err
	}
	replayed, _ := bundle.Replayed(check)
	return replayed, nil
}

// Header returns a block's header, proved under the checkpoint of the whole chain.
func (c *Chain) Header(block uint64) history.Proven { return c.history.Header(block) }

// Root returns a root file that pins the chain so far.
func (c *Chain) Root() *history.Root { return c.history.Root(1) }

// Item returns a bundle, a page or a tile, as a bridge would offer it.
func (c *Chain) Item(key item.Key) (item.Item, error) {
	if t, ok := index.TileOfKey(key); ok {
		return chainindex.BuildTile(t, c.genesis.Header, c.genesis.Tree, c.Code)
	}
	if id, ok := index.PageOfKey(key); ok {
		statement, err := c.Index.Statement(id.Table)
		if err != nil {
			return item.Item{}, err
		}
		signatures, ok := c.signed.Load(id.Table)
		if !ok {
			signatures, _ = c.signed.LoadOrStore(id.Table, statement.Sign(historytest.ChainID, historytest.Attesters(3)...))
		}
		return c.Index.Page(id, signatures.(index.Signatures))
	}
	if key.Block() >= c.Size() || c.bundles[key.Block()] == nil {
		return item.Item{}, fmt.Errorf("nobody has %v", key)
	}
	return item.Item{Key: key, Block: key.Block(), Parts: c.bundles[key.Block()]}, nil
}

// page returns a page as a peer has it, which is only after it has passed the verifier.
func (c *Chain) page(id index.PageID) (*index.Page, error) {
	if page, ok := c.pages.Load(id); ok {
		return page.(*index.Page), nil
	}
	it, err := c.Item(id.Key())
	if err != nil {
		return nil, err
	}
	if _, err := item.Verify(c.verifier(), it.Key, c.headers[it.Block], it.Parts); err != nil {
		return nil, err
	}
	page, err := index.ParsePage(id, it.Parts[0].Data)
	if err == nil {
		c.pages.Store(id, page)
	}
	return page, err
}
