package archive

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/larchain/bundle"
	"github.com/larchain/tracewell/internal/larchain/ledger"
	"github.com/larchain/tracewell/internal/node/feed"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
)

const extractFile = "extract"

// An Extract has the items of some blocks ready built in a file, for a bridge. Only their
// contracts' code and their hashes are in memory, where a [Range] has all the state. It is safe for concurrent use.
type Extract struct {
	*Index
	fsys disk.FS
	from uint64
	// offsets has where each block begins in the file, and where the last ends.
	offsets []int64
	blobs   map[item.BlobHash]item.Blob
	listed  []*bundle.Listing
	// names has each locator's first four bytes above its block's place in listed, in order. So a slice costs only its own.
	names []uint64
	// hashes has the headers of whole epochs, from block base on.
	base   uint64
	hashes [][32]byte
}

// Extract builds the items of blocks from to to, in place of any earlier extract in a folder. It uses up a ledger of the index's
// configuration, which may stand anywhere up to [BeforeEpoch] of from: passing over a long chain takes as long as the building.
func (x *Index) Extract(ctx context.Context, l *ledger.Ledger, from, to uint64, fsys disk.FS) (*Extract, error) {
	r, err := x.open(ctx, l, from, to)
	if err != nil {
		return nil, err
	}
	e := &Extract{Index: x, fsys: fsys, from: from, offsets: []int64{0}, blobs: map[item.BlobHash]item.Blob{}, base: from &^ (history.EpochSize - 1)}
	if err := e.Close(); err != nil {
		return nil, err
	}
	e.hashes = r.headerHashes(e.base, r.Tip()+1)
	var data []byte
	for block := from; block <= to && ctx.Err() == nil; block++ {
		items, err := r.Items(ctx, block)
		if err != nil {
			return nil, err
		}
		end := e.offsets[len(e.offsets)-1]
		kept := r.records[block-r.base]
		e.listed = append(e.listed, bundle.NewListing(kept.header, slices.Clone(kept.txHashes)))
		for _, it := range items[1:] {
			e.names = append(e.names, uint64(binary.BigEndian.Uint32(it.Key.Name[:]))<<32|(block-from))
		}
		data = codec.Seal(e.appendItems(data[:0], items[:1]))
		if err := fsys.WriteAt(extractFile, data, end); err != nil {
			return nil, err
		}
		e.offsets = append(e.offsets, end+int64(len(data)))
	}
	slices.Sort(e.names)
	return e, ctx.Err()
}

// Close removes the file.
func (e *Extract) Close() error { return disk.IgnoreMissing(e.fsys.Remove(extractFile)) }

func (e *Extract) appendItems(b []byte, items []item.Item) []byte {
	for _, it := range items {
		b = binary.AppendUvarint(append(append(b, byte(it.Key.Kind)), it.Key.Name[:]...), uint64(len(it.Parts)))
		for _, p := range it.Parts {
			b = binary.AppendUvarint(codec.AppendBytes(b, p.Data), uint64(len(p.Blobs)))
			for _, blob := range p.Blobs {
				hash := blob.Hash()
				b, e.blobs[hash] = append(b, hash[:]...), blob
			}
		}
	}
	return b
}

// HeaderHashes implements [history.Feed], for the extract's epochs and the chain's last two.
func (e *Extract) HeaderHashes(ctx context.Context, first uint64, count int) ([][32]byte, error) {
	if spans(e.base, e.base+uint64(len(e.hashes)), first, count) {
		return e.hashes[first-e.base:][:count], nil
	}
	return e.Index.HeaderHashes(ctx, first, count)
}

// Blocks implements [feed.Node].
func (e *Extract) Blocks(context.Context) (blockset.Range, error) { return e.blocks(), nil }

func (e *Extract) blocks() blockset.Range {
	return blockset.Range{From: e.from, To: e.from + uint64(len(e.listed))}
}

// Locators implements [feed.Node].
func (e *Extract) Locators(ctx context.Context, blocks blockset.Range, names item.Prefixes) ([]item.Item, uint64, error) {
	if !e.blocks().Has(blocks.From) {
		return nil, 0, fmt.Errorf("block %d: %w", blocks.From, query.ErrUnknown)
	}
	blocks.To = min(blocks.To, e.blocks().To)
	wanted := make([]bool, len(e.listed))
	for i, _ := slices.BinarySearch(e.names, uint64(names.First)<<32); i < len(e.names) && uint32(e.names[i]>>32) <= names.Last; i++ {
		wanted[uint32(e.names[i])] = true
	}
	return feed.GatherLocators(ctx, blocks, func(block uint64) ([]item.Item, error) {
		if !wanted[block-e.from] {
			return nil, nil
		}
		return e.listed[block-e.from].Locators(names), nil
	})
}

// Items returns a block's bundle.
func (e *Extract) Items(_ context.Context, block uint64) (items []item.Item, err error) {
	if !e.blocks().Has(block) {
		return nil, fmt.Errorf("block %d: %w", block, query.ErrUnknown)
	}
	at := e.offsets[block-e.from:]
	data := make([]byte, at[1]-at[0])
	if err := e.fsys.ReadAt(extractFile, data, at[0]); err != nil {
		return nil, err
	}
	r := codec.Unseal(data)
	for r.Len() > 0 {
		it := item.Item{Key: item.Key{Kind: item.Kind(r.Byte()), Name: r.Hash()}, Block: block, Parts: make([]item.Part, r.Count(1))}
		for i := range it.Parts {
			it.Parts[i].Data = r.Bytes()
			for range r.Count(len(item.BlobHash{})) {
				it.Parts[i].Blobs = append(it.Parts[i].Blobs, e.blobs[r.Hash()])
			}
		}
		items = append(items, it)
	}
	return items, r.Finish()
}
