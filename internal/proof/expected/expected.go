// Package expected says which items a shard must have.
//
// A shard's bundles follow from the chain's length, and so do its pages, tiles and epochs. Each kind forms
// a [List], which only ever grows at its end. A copy is then a set of positions in the list, and
// what it lacks is a subtraction. Locators have no list, since their keys are hashes.
package expected

import (
	"iter"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/proof/item"
)

// Listed reports whether a kind of item has a list.
func Listed(kind item.Kind) bool {
	return kind == item.Bundle || kind == item.Page || kind == item.Tile || kind == item.Epoch
}

// A List is the items of one kind in one shard, in order of the blocks that prove them. It is empty unless the kind is [Listed].
type List struct {
	Kind     item.Kind
	Sharding item.Sharding
	Shard    item.Shard
}

// below returns the position of the first item of a block, or else of any later one.
func (l List) below(block uint64) uint64 {
	switch {
	case l.Kind == item.Bundle:
		return l.serialsBelow(max(block, 1)) // block 0 has a position, and is never stored
	case l.Kind == item.Page:
		return index.PagesIn(l.Sharding, l.Shard, min(block, index.MaxBlocks))
	case l.Kind == item.Tile && block > 0:
		return l.serialsBelow(index.Tiles)
	case l.Kind == item.Epoch:
		return l.serialsBelow(block / history.EpochSize)
	}
	return 0
}

// serialsBelow counts the shard's among the blocks, the tiles or the epochs under a number.
func (l List) serialsBelow(n uint64) uint64 {
	first := l.Sharding.FirstBlock(l.Shard)
	if n <= first {
		return 0
	}
	return (n-1-first)>>l.Sharding + 1
}

// serial returns the number of the block, the tile or the epoch at a position.
func (l List) serial(position uint64) uint64 {
	return position<<l.Sharding | l.Sharding.FirstBlock(l.Shard)
}

// Of returns the positions of the items that some blocks prove.
func (l List) Of(blocks blockset.Range) blockset.Range {
	return blockset.Range{From: l.below(blocks.From), To: l.below(max(blocks.From, blocks.To))}
}

// OfAll is [List.Of] for a set of blocks.
func (l List) OfAll(blocks blockset.Set) (positions blockset.Set) {
	for _, run := range blocks {
		positions.Add(l.Of(run))
	}
	return positions
}

// Block returns the block that proves the item at a position.
func (l List) Block(position uint64) uint64 {
	switch l.Kind {
	case item.Bundle:
		return l.serial(position)
	case item.Epoch:
		return item.EpochEnd(l.serial(position))
	}
	var block uint64
	for bit := uint64(index.MaxBlocks / 2); bit > 0; bit /= 2 {
		if l.below(block+bit) <= position {
			block += bit
		}
	}
	return block
}

// Key returns that of the item at a position.
func (l List) Key(position uint64) item.Key { return l.key(position, l.Block(position)) }

func (l List) key(position, block uint64) item.Key {
	switch l.Kind {
	case item.Page:
		return index.PageIn(l.Sharding, l.Shard, block, position-l.below(block)).Key()
	case item.Tile:
		return index.Tile(l.serial(position)).Key()
	case item.Epoch:
		return item.EpochKey(l.serial(position))
	default:
		return item.BundleKey(block)
	}
}

// Items yields the block and the key at each of some positions.
func (l List) Items(positions blockset.Set) iter.Seq2[uint64, item.Key] {
	return func(yield func(uint64, item.Key) bool) {
		var block uint64
		for position := range positions.Values() {
			// Sibling tables lie in one shard, so most pages follow from the block before.
			if block++; !l.Of(blockset.One(block)).Has(position) {
				block = l.Block(position)
			}
			if !yield(block, l.key(position, block)) {
				return
			}
		}
	}
}

// Find returns the positions of those items of some blocks that have one of some keys.
func (l List) Find(blocks blockset.Set, keys map[item.Key]bool) (positions blockset.Set) {
	for block := range blocks.Values() {
		for at := l.Of(blockset.One(block)); at.From < at.To; at.From++ {
			if keys[l.key(at.From, block)] {
				positions.Add(blockset.One(at.From))
			}
		}
	}
	return positions
}

// Indexed returns the blocks whose pages and tiles go with the bundles from first to last. Block 0, which has no bundle, goes with block 1.
func Indexed(first, last uint64) blockset.Range {
	if first == 1 {
		first = 0
	}
	return blockset.Through(first, last)
}
