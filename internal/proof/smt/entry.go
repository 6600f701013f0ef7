package smt

import (
	"encoding/binary"
	"math/bits"
)

// An entry is a part of a path: from a node that an earlier entry showed only
// as a sibling, down to a leaf or an empty subtree. Its siblings stay on the
// tape, and the hashes on its path are not kept: to compute again the few that
// a new root needs costs less than the memory for all.
type entry struct {
	path          Path // the one that was read
	depth, bottom int  // the depths of its top and of its end
	// bitmap and siblings are as on the tape: a bit for each level, and a hash
	// for each level whose bit is set.
	bitmap, siblings []byte
	end              kind
	leaf             Write // if that is how it ends
	top              *Hash // what it must hash to
	// branches lists, by next, the entries that open its siblings.
	branches, next *entry
}

// valueAt returns the value at a path that reaches the entry's end.
func (e *entry) valueAt(path *Path) []byte {
	if e.leaf.Path != *path {
		return nil
	}
	return e.leaf.Value
}

func (e *entry) hasSibling(level int) bool { return e.bitmap[level>>3]>>(level&7)&1 != 0 }

// siblingsAbove returns how many of the first levels have a hash in siblings.
func (e *entry) siblingsAbove(levels int) int { return countBits(e.bitmap, levels) }

func countBits(bitmap []byte, levels int) (n int) {
	for i := 0; i < levels; i += 8 {
		n += bits.OnesCount8(bitmap[i>>3] & (0xff >> max(i+8-levels, 0)))
	}
	return n
}

// sibling returns the child off the path, of the node at depth.
func (e *entry) sibling(depth int) *Hash {
	level := depth - e.depth
	if !e.hasSibling(level) {
		return emptyTree.hash
	}
	return (*Hash)(e.siblings[e.siblingsAbove(level)*len(Hash{}):])
}

// branch returns the link to the entry that opens the sibling at depth, or
// else the nil link that is to hold it.
func (e *entry) branch(depth int) **entry {
	link := &e.branches
	for *link != nil && (*link).depth != depth+1 {
		link = &(*link).next
	}
	return link
}

// climb hashes its way from the entry's end up to the node on the path at depth.
func (e *entry) climb(b *batch, depth int) subtree {
	end := emptyTree
	if e.end == kindLeaf {
		end = b.keep(leafHash(&e.leaf.Path, e.leaf.Value))
	}
	return b.climb(end, e.ascent(e.bottom, depth))
}

// An ascent is a way up an entry's path, past the siblings on the tape.
type ascent struct {
	entry     *entry
	depth, to int
	unused    int // bytes of the entry's siblings, which are those above depth
}

func (e *entry) ascent(from, to int) ascent {
	return ascent{e, from, to, e.siblingsAbove(from-e.depth) * len(Hash{})}
}

func (a *ascent) done() bool { return a.depth == a.to }

// step goes up one level, and returns the side that it came from and what is on the other.
func (a *ascent) step() (side int, sibling *Hash) {
	e := a.entry
	a.depth--
	sibling = emptyTree.hash
	if e.hasSibling(a.depth - e.depth) {
		a.unused -= len(Hash{})
		sibling = (*Hash)(e.siblings[a.unused:])
	}
	return e.path.bit(a.depth), sibling
}

// parting returns the depth of the node at which two paths take different
// sides, or maxDepth if they are the same.
func parting(a, b *Path) int {
	for i := 0; i < len(a); i += 8 {
		if differ := binary.BigEndian.Uint64(a[i:]) ^ binary.BigEndian.Uint64(b[i:]); differ != 0 {
			return 8*i + bits.LeadingZeros64(differ)
		}
	}
	return maxDepth
}
