package expected

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A Set is some items, as their positions in their lists. It has no list without a position.
type Set map[List]blockset.Set

// Len returns the number of items.
func (s Set) Len() (n uint64) {
	for _, positions := range s {
		n += positions.Len()
	}
	return n
}

// Common returns the items that another set has too.
func (s Set) Common(other Set) Set {
	both := Set{}
	for list, positions := range s {
		if shared := positions.Minus(positions.Minus(other[list])); len(shared) > 0 {
			both[list] = shared
		}
	}
	return both
}

// Span returns the blocks from the first that proves any of the items to the last.
func (s Set) Span() blockset.Range {
	var blocks blockset.Set
	for list, positions := range s {
		blocks.Add(blockset.Through(list.Block(positions.Span().From), list.Block(positions.Span().To-1)))
	}
	return blocks.Span()
}

// Items yields the block and the key of each, shard by shard.
func (s Set) Items() iter.Seq2[uint64, item.Key] {
	return func(yield func(uint64, item.Key) bool) {
		byShard := func(a, b List) int { return cmp.Or(cmp.Compare(a.Shard, b.Shard), cmp.Compare(a.Kind, b.Kind)) }
		for _, list := range slices.SortedFunc(maps.Keys(s), byShard) {
			for block, key := range list.Items(s[list]) {
				if !yield(block, key) {
					return
				}
			}
		}
	}
}
