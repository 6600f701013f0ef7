package store

import (
	"iter"
	"math/bits"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/proof/history"
	chainindex "github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A position numbers an item among all of its kind that a shard can have, so a few runs of
// them name a table's items. Only locators and code have none.

func (id tableID) hasPositions() bool { return !id.isCode() && id.kind() != item.Locator }

// position returns that of a table's entry, if it has one.
func (f *folder) position(id tableID, e entry) (at uint64, ok bool) {
	switch id.kind() {
	case item.Bundle:
		return e.block >> f.sharding, true
	case item.Epoch:
		return e.block / history.EpochSize >> f.sharding, true
	case item.Tile:
		return uint64(bits.Reverse32(keyStart(e, chainindex.Tile(0).Key()))) >> f.sharding, true
	case item.Page:
		for table := range chainindex.Ending(e.block) {
			page := table.PageBeginning(keyStart(e, chainindex.PageID{Table: table}.Key()))
			if idOf(nameOf(page.Key())) == e.id {
				return page.Position(f.sharding), true
			}
		}
	}
	return 0, false
}

// keyStart returns the first four bytes of an entry's key, given a key whose name ends alike.
func keyStart(e entry, alike item.Key) uint32 {
	clear(alike.Name[:4])
	return uint32((e.id ^ idOf(nameOf(alike))) >> 32)
}

func (f *folder) positions(id tableID, entries []entry) blockset.Set {
	var ranges []Range
	for _, e := range entries {
		if at, ok := f.position(id, e); ok {
			ranges = append(ranges, blockset.One(at))
		}
	}
	return blockset.Of(ranges...)
}

// itemsAt names a table's items at some positions.
func (f *folder) itemsAt(id tableID, positions blockset.Set) iter.Seq[Missing] {
	return func(yield func(Missing) bool) {
		for at := range positions.Values() {
			block := at<<f.sharding | f.sharding.FirstBlock(id.shard())
			key := item.BundleKey(block)
			switch id.kind() {
			case item.Epoch:
				key, block = item.EpochKey(block), item.EpochEnd(block)
			case item.Tile:
				key, block = chainindex.Tile(block).Key(), 0
			case item.Page:
				page := chainindex.PageAt(f.sharding, id.shard(), at)
				key, block = page.Key(), page.Last()
			}
			if !yield(Missing{id.kind(), block, Digest(key)}) {
				return
			}
		}
	}
}
