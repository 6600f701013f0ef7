package index

import (
	"math/bits"

	"github.com/larchain/tracewell/internal/proof/item"
)

// levelShift is the bit of a position at which its level begins.
const levelShift = 48

// Position numbers a page among its shard's. Those of one level have consecutive numbers, in the order of [PagesIn].
// Peers' manifests store them.
func (p PageID) Position(s item.Sharding) uint64 {
	siblings := p.Level.siblingBits()
	column := p.Number>>siblings<<pageBits[p.Level] + uint64(p.Page)
	return uint64(p.Level)<<levelShift | column>>s<<siblings | p.Number%(1<<siblings)
}

// PageAt is the inverse of [PageID.Position].
func PageAt(s item.Sharding, shard item.Shard, position uint64) PageID {
	l, rest := Level(position>>levelShift%Levels), position%(1<<levelShift)
	siblings := l.siblingBits()
	column := rest>>siblings<<s | (s.FirstBlock(shard)-uint64(l)*levelStride)%uint64(s.Count())
	return PageID{Table{l, column>>pageBits[l]<<siblings | rest%(1<<siblings)}, int(column % uint64(l.Pages()))}
}

// PageBeginning returns the only page of a table whose key may begin with these four bytes.
func (t Table) PageBeginning(start uint32) PageID {
	return PageID{t, int((bits.Reverse32(start) - uint32(t.Level)*levelStride) % uint32(t.Level.Pages()))}
}
