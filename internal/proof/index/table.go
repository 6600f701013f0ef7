// Package index is the format of a chain's index, and its proofs.
//
// The index maps 64-bit terms to the places where they occur. A [Table] holds
// the terms of a run of blocks, sorted and cut into rows. The rows are the
// leaves of a Merkle tree, whose root a quorum of attesters signs. Peers store
// pages of 32 rows, and a reader needs one [Row] of each table.
//
// A row never omits an occurrence, but it may name too many: terms collide, and
// a long list is replaced by the smaller tables that have it.
//
// The package knows nothing of what terms mean. docs/protocol/index.md specifies the formats.
package index

import (
	"fmt"
	"iter"
	"math/bits"

	"github.com/larchain/tracewell/internal/base/codec"
)

// A Level is a size of table. One of level 0 covers one block.
type Level uint8

// Levels is the number of levels.
const Levels = 5

// MaxBlocks bounds the length of a chain, and keeps arithmetic far from overflow.
const MaxBlocks = 1 << 40

// blockBits and pageBits give the blocks and the pages in a table of each level, as
// powers of two. The last of blockBits only says how many tables of the top level are siblings.
// A level's depth must be at least its blockBits and formBits together.
var (
	blockBits = [Levels + 1]int{0, 6, 11, 16, 21, 26}
	pageBits  = [Levels]int{0, 4, 8, 13, 18}
)

// Blocks returns the number of blocks in a table of the level.
func (l Level) Blocks() uint64 { return 1 << blockBits[l] }

// Pages returns the number of pages in a table of the level.
func (l Level) Pages() int { return 1 << pageBits[l] }

// Tables returns how many tables of the level a chain of size blocks has.
func (l Level) Tables(size uint64) uint64 { return size >> blockBits[l] }

// Children returns the number of tables that one of the level merges. At level 0 the one child is the block.
func (l Level) Children() int { return 1 << (blockBits[l] - l.childBits()) }

// PageOf returns the page of a table of the level that has a term.
func (l Level) PageOf(t Term) int { return int(t >> (TermBits - pageBits[l])) }

func (l Level) childBits() int   { return blockBits[max(l, 1)-1] }
func (l Level) siblingBits() int { return blockBits[l+1] - blockBits[l] }

// depth is that of the rows in a table's tree: the first bits of a term that choose its row.
func (l Level) depth() int { return pageBits[l] + rowBits }

// A Table names the index of an aligned run of blocks. It exists once its last block is final.
type Table struct {
	Level  Level
	Number uint64
}

// First returns the table's first block.
func (t Table) First() uint64 { return t.Number << blockBits[t.Level] }

// Last returns the table's last block.
func (t Table) Last() uint64 { return t.First() + t.Level.Blocks() - 1 }

// Child returns one of the tables that t merges. The level must be above 0.
func (t Table) Child(i int) Table {
	return Table{t.Level - 1, t.Number*uint64(t.Level.Children()) + uint64(i)}
}

func (t Table) String() string { return fmt.Sprintf("table of blocks %d to %d", t.First(), t.Last()) }

// Prefix returns the fewest tables that hold exactly the first size blocks, oldest first.
func Prefix(size uint64) (tables []Table) {
	next := uint64(0)
	for i := range Level(Levels) {
		for l := Levels - 1 - i; next+l.Blocks() <= size; next += l.Blocks() {
			tables = append(tables, Table{l, l.Tables(next)})
		}
	}
	return tables
}

// Cover returns the tables to ask about the blocks first to last of a chain of size
// blocks, oldest first. The first and the last table may reach outside the range.
func Cover(first, last, size uint64) (tables []Table) {
	var add func(Table)
	add = func(t Table) {
		from, to := max(first, t.First()), min(last, t.Last())
		if from > to {
			return
		}
		// Two children cost hardly more than their parent, and spare a busy term a round trip.
		left, right := int((from-t.First())>>t.Level.childBits()), int((to-t.First())>>t.Level.childBits())
		if t.Level == 0 || right-left > 1 {
			tables = append(tables, t)
			return
		}
		for i := left; i <= right; i++ {
			add(t.Child(i))
		}
	}
	for _, t := range Prefix(size) {
		add(t)
	}
	return tables
}

// A Column asks sibling tables about one term. Their pages with the term lie in one shard, so one call asks them all.
type Column struct {
	Level Level
	// Group is the number of the siblings' parent, and Mask has a bit for each sibling that is asked.
	Group, Mask uint64
	Term        Term
}

// Columns groups tables, which must be in order of their blocks, into the fewest columns.
func Columns(tables []Table, term Term) (columns []Column) {
	var open [Levels]int // one more than the place of each level's newest column
	for _, t := range tables {
		group := t.Number >> t.Level.siblingBits()
		if i := open[t.Level]; i == 0 || columns[i-1].Group != group {
			columns = append(columns, Column{Level: t.Level, Group: group, Term: term})
			open[t.Level] = len(columns)
		}
		columns[open[t.Level]-1].Mask |= t.bit()
	}
	return columns
}

// bit returns the table's bit in a mask of its siblings.
func (t Table) bit() uint64 { return 1 << (t.Number & (1<<t.Level.siblingBits() - 1)) }

// Tables yields the column's tables, newest first.
func (c Column) Tables() iter.Seq[Table] {
	return func(yield func(Table) bool) {
		for mask := c.Mask; mask != 0; {
			i := bits.Len64(mask) - 1
			if mask &^= 1 << i; !yield(Table{c.Level, c.Group<<c.Level.siblingBits() + uint64(i)}) {
				return
			}
		}
	}
}

// Page returns the page of one of the column's tables that has its term.
func (c Column) Page(t Table) PageID { return PageID{t, c.Level.PageOf(c.Term)} }

func (c Column) has(t Table) bool {
	return t.Level == c.Level && t.Number>>c.Level.siblingBits() == c.Group && c.Mask&t.bit() != 0
}

// Append appends the column's encoding.
func (c Column) Append(b []byte) []byte {
	return be.AppendUint64(appendUvarints(b, uint64(c.Level), c.Group, c.Mask), uint64(c.Term))
}

// ReadColumn takes a column from r.
func ReadColumn(r *codec.Reader) Column {
	c := Column{Level(r.Int(Levels - 1)), r.Uvarint(), r.Uvarint(), Term(r.Uint64())}
	if c.Group >= MaxBlocks>>blockBits[c.Level+1] || c.Mask == 0 || bits.Len64(c.Mask) > 1<<c.Level.siblingBits() {
		r.Fail("no such tables")
	}
	return c
}

// Ending yields the tables whose last block is the given one, smallest first.
func Ending(block uint64) iter.Seq[Table] {
	return func(yield func(Table) bool) {
		for l := Level(0); l < Levels && (block+1)%l.Blocks() == 0 && yield(Table{l, l.Tables(block)}); {
			l++
		}
	}
}

// TableCount returns the number of tables that a chain of size blocks has.
func TableCount(size uint64) (tables uint64) {
	for l := range Level(Levels) {
		tables += l.Tables(size)
	}
	return tables
}
