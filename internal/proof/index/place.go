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

// PagesIn yields the pages that a shard must hold when the chain has size blocks, level by level and oldest first.
func PagesIn(s item.Sharding, shard item.Shard, size uint64) iter.Seq[PageID] {
	return func(yield func(PageID) bool) {
		step := uint64(s.Count())
		for l := range Level(Levels) {
			for column := (s.FirstBlock(shard) - uint64(l)*levelStride) % step; ; column += step {
				first := column >> pageBits[l] << l.siblingBits()
				if first >= l.Tables(size) {
					break
				}
				for n := first; n < min(first+1<<l.siblingBits(), l.Tables(size)); n++ {
					if !yield(PageID{Table{l, n}, int(column % uint64(l.Pages()))}) {
						return
					}
				}
			}
		}
	}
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

// TilesIn yields the tiles that a shard must hold.
func TilesIn(s item.Sharding, shard item.Shard) iter.Seq[Tile] {
	return func(yield func(Tile) bool) {
		for t := s.FirstBlock(shard); t < Tiles && yield(Tile(t)); {
			t += uint64(s.Count())
		}
	}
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
