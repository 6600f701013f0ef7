package index

import (
	"fmt"
	"iter"
	"math/bits"

	"github.com/larchain/tracewell/internal/proof/item"
)

// A PageID names one page of a table.
type PageID struct {
	Table
	Page int
}

func (p PageID) String() string { return fmt.Sprintf("page %d of the %v", p.Page, p.Table) }

// levelStride starts each level in other shards, so that a short chain's pages do not pile up on a few.
const levelStride = 0x555555

// keyOf returns a key whose shard is the last bits of serial, reversed, as a bundle's
// is of its block's number. So consecutive serials fill every shard evenly, whatever the sharding.
func keyOf(kind item.Kind, serial uint64) item.Key {
	k := item.Key{Kind: kind}
	be.PutUint32(k.Name[:], bits.Reverse32(uint32(serial)))
	return k
}

// Key returns the key under which the page is stored.
func (p PageID) Key() item.Key {
	column := p.Number>>p.Level.siblingBits()<<pageBits[p.Level] + uint64(p.Page)
	k := keyOf(item.Page, column+uint64(p.Level)*levelStride)
	k.Name[4] = byte(p.Level)
	be.PutUint64(k.Name[5:], p.Number)
	be.PutUint32(k.Name[13:], uint32(p.Page))
	return k
}

// PageOfKey is the inverse of [PageID.Key]. It reports false for a key that no page has.
func PageOfKey(k item.Key) (PageID, bool) {
	p := PageID{Table{Level(k.Name[4]), be.Uint64(k.Name[5:])}, int(be.Uint32(k.Name[13:]))}
	return p, p.Level < Levels && p.Number < p.Level.Tables(MaxBlocks) && uint(p.Page) < uint(p.Level.Pages()) && p.Key() == k
}

// columnsIn returns the first of a level's columns that lies in a shard, and how many of those under a number do.
func (l Level) columnsIn(s item.Sharding, shard item.Shard, below uint64) (first, count uint64) {
	step := uint64(s.Count())
	first = (s.FirstBlock(shard) - uint64(l)*levelStride) & (step - 1)
	return first, (below + step - 1 - first) >> s
}

// pagesIn returns how many of a table's pages lie in a shard, and how many of the level's columns there come before those.
func (t Table) pagesIn(s item.Sharding, shard item.Shard) (pages, before uint64) {
	start := t.Number >> t.Level.siblingBits() << pageBits[t.Level]
	_, before = t.Level.columnsIn(s, shard, start)
	_, through := t.Level.columnsIn(s, shard, start+uint64(t.Level.Pages()))
	return through - before, before
}

// PagesIn returns the number of pages that a shard must hold when the chain has size blocks.
func PagesIn(s item.Sharding, shard item.Shard, size uint64) (count uint64) {
	for l := range Level(Levels) {
		next := Table{l, l.Tables(size)}
		pages, fullColumns := next.pagesIn(s, shard)
		count += fullColumns<<l.siblingBits() + pages*(next.Number%(1<<l.siblingBits()))
	}
	return count
}

// PageIn returns the i-th of the pages that a block proves in a shard, in the order of [KeysOf]. There must be so many.
func PageIn(s item.Sharding, shard item.Shard, block, i uint64) PageID {
	for t := range Ending(block) {
		pages, before := t.pagesIn(s, shard)
		if i < pages {
			first, _ := t.Level.columnsIn(s, shard, 0)
			return PageID{t, int((first + (before+i)<<s) % uint64(t.Level.Pages()))}
		}
		i -= pages
	}
	return PageID{}
}

// PageCount returns the number of pages that a chain of size blocks has.
func PageCount(size uint64) (pages uint64) {
	for l := range Level(Levels) {
		pages += l.Tables(size) * uint64(l.Pages())
	}
	return pages
}

// A Tile names the keys of block 0's state whose paths begin with its TileBits bits.
type Tile uint16

// Every chain has Tiles tiles.
const (
	TileBits = 10
	Tiles    = 1 << TileBits
)

// TileOf returns the tile that has the keys with a term.
func TileOf(t Term) Tile { return Tile(t >> (TermBits - TileBits)) }

// Key returns the key under which the tile is stored.
func (t Tile) Key() item.Key { return keyOf(item.Tile, uint64(t)) }

// TileOfKey is the inverse of [Tile.Key]. It reports false for a key that no tile has.
func TileOfKey(k item.Key) (Tile, bool) {
	t := Tile(bits.Reverse32(be.Uint32(k.Name[:])) % Tiles)
	return t, t.Key() == k
}

// KeysOf yields the items of the index that a block's header proves: the pages of each table that it ends, and for block 0 the tiles.
func KeysOf(block uint64) iter.Seq[item.Key] {
	return func(yield func(item.Key) bool) {
		for t := Tile(0); block == 0 && t < Tiles; t++ {
			if !yield(t.Key()) {
				return
			}
		}
		for t := range Ending(block) {
			for page := range t.Level.Pages() {
				if !yield(PageID{t, page}.Key()) {
					return
				}
			}
		}
	}
}
