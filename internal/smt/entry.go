package smt

import (
	"encoding/binary"
	"math/bits"
)

// An entry is a proved part of a path: from a node that an earlier entry showed
// only as a sibling, down to a leaf or an empty subtree. Its siblings stay on
// the tape, and the hashes on its path are not kept: to compute again the few
// that a new root needs costs less than the memory for all.
type entry struct {
	path          Path // the one that was read
	depth, bottom int  // the depths of its top and of its end
	// kinds and siblings are as on the tape: two bits for each level, and a
	// hash for each level whose sibling is not empty.
	kinds, siblings []byte
	end             kind
	leaf            Write // if that is how it ends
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
func (e *entry) sibling(depth int) digest {
	level := depth - e.depth
	k := e.siblingKind(level)
	if k == kindEmpty {
		return digest{}
	}
	return digest{Hash(e.siblings[e.siblingsAbove(level)*len(Hash{}):]), k}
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

// node hashes its way from the entry's end up to the node on the path at depth.
func (e *entry) node(c *climber, depth int) digest {
	var empty digest
	if e.end == kindLeaf {
		c.startAtLeaf(&e.leaf)
	} else {
		c.start(&empty)
	}
	siblings := e.siblings
	for at := e.bottom - 1; at >= depth; at-- {
		k, hash := e.siblingKind(at-e.depth), &empty.hash
		if k != kindEmpty {
			last := len(siblings) - len(Hash{})
			hash, siblings = (*Hash)(siblings[last:]), siblings[:last]
		}
		c.up(e.path.bit(at), k, hash)
	}
	return c.digest()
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
