package smt

import (
	"encoding/binary"
	"math/bits"

	"github.com/larchain/tracewell/internal/merkle"
)

// An entry is a part of a path: from a node that an earlier entry showed only
// as a sibling, down to a leaf or an empty subtree. Its siblings stay on the
// tape, and the hashes on its path are not kept: to compute again the few that
// a new root needs costs less than the memory for all.
type entry struct {
	path          Path // the one that was read
	depth, bottom int  // the depths of its top and of its end
	// kinds and siblings are as on the tape: two bits for each level, and a
	// hash for each level whose sibling is not empty.
	kinds, siblings []byte
	end             kind
	leaf            Write // if that is how it ends
	top             *Hash // what it must hash to
	// branches lists, by next, the entries that open its siblings.
	branches, next *entry
}

// A subtree is a digest whose hash a batch may have yet to compute.
type subtree struct {
	merkle.Ref
	kind kind
}

var emptyTree = subtree{Ref: merkle.Known(new(Hash))}

func keep(b *merkle.Batch, d digest) subtree { return subtree{b.Keep(d.hash), d.kind} }

// valueAt returns the value at a path that reaches the entry's end.
func (e *entry) valueAt(path *Path) []byte {
	if e.leaf.Path != *path {
		return nil
	}
	return e.leaf.Value
}

func (e *entry) siblingKind(level int) kind { return kind(e.kinds[level>>2] >> (level & 3 * 2) & 3) }

// siblingsAbove returns how many of the first levels have a hash in siblings.
func (e *entry) siblingsAbove(levels int) (n int) {
	for i := 0; i < levels; i += 4 {
		kinds := e.kinds[i>>2] & (0xff >> (2 * max(i+4-levels, 0)))
		n += bits.OnesCount8((kinds | kinds>>1) & 0b01010101)
	}
	return n
}

// sibling returns the child off the path, of the node at depth.
func (e *entry) sibling(depth int) subtree {
	level := depth - e.depth
	k := e.siblingKind(level)
	if k == kindEmpty {
		return emptyTree
	}
	return subtree{merkle.Known((*Hash)(e.siblings[e.siblingsAbove(level)*len(Hash{}):])), k}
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
func (e *entry) climb(b *merkle.Batch, depth int) subtree {
	var end digest
	if e.end == kindLeaf {
		end = leafDigest(&e.leaf.Path, e.leaf.Value)
	}
	at, siblings := keep(b, end), e.siblings
	for d := e.bottom - 1; d >= depth; d-- {
		sibling := subtree{emptyTree.Ref, e.siblingKind(d - e.depth)}
		if sibling.kind != kindEmpty {
			last := len(siblings) - len(Hash{})
			sibling.Ref, siblings = merkle.Known((*Hash)(siblings[last:])), siblings[:last]
		}
		side := e.path.bit(d)
		at = subtree{b.Above(at.Ref, side, innerTag(side, at.kind, sibling.kind), sibling.Ref), kindInner}
	}
	return at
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
