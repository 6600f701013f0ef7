package smt

import (
	"encoding/binary"
	"slices"

	"github.com/larchain/tracewell/internal/base/codec"
)

// A Subtree is every key under a prefix, with the proof of that. It is safe for concurrent use.
type Subtree struct {
	prefix Prefix
	// top leads from the root towards the prefix. It ends at an inner node
	// there, which holds the leaves; or else at an opened leaf, or empty.
	top    Piece
	leaves []Write
}

// Subtree returns the keys under a prefix.
func (t Tree) Subtree(of Prefix) *Subtree {
	s, n := &Subtree{prefix: of.trimmed()}, t.root
	for depth := 0; depth < of.Depth && kindOf(new(n.summary())) == kindInner; depth++ {
		sides, side := n.open(depth), of.Path.bit(depth)
		s.top.Siblings, n = append(s.top.Siblings, sides[1-side].summary()), sides[side]
	}
	if s.top.End, s.leaves = n.summary(), n.all(nil); len(s.leaves) == 1 {
		s.top.Leaf, s.leaves = &s.leaves[0], nil
	}
	return s
}

// all appends to dst every leaf below n, in order.
func (n *node) all(dst []Write) []Write {
	if n.isBranch() {
		return n.sides[1].all(n.sides[0].all(dst))
	}
	return n.leaves(dst)
}

// Append appends the subtree's encoding.
func (s *Subtree) Append(b []byte) []byte {
	b = binary.AppendUvarint(s.top.Append(b, Prefix{Path: s.prefix.Path}), uint64(len(s.leaves)))
	for _, leaf := range s.leaves {
		b = appendLeaf(b, leaf)
	}
	return b
}

// ReadSubtree takes the subtree under a prefix, and shares r's memory. It is worthless if r
// has failed. Otherwise it has all the keys that lie there in the tree with its [Subtree.Root].
func ReadSubtree(r *codec.Reader, of Prefix) *Subtree {
	s := &Subtree{prefix: of.trimmed()}
	s.top = ReadPiece(r, Prefix{Path: s.prefix.Path})
	for i := range r.Count(leafHeader) {
		leaf := Write{r.Hash(), r.Take(r.Int(MaxValue))}
		if !of.Contains(leaf.Path) || i > 0 && comparePaths(s.leaves[i-1], leaf) >= 0 {
			r.Fail("a leaf is out of place")
			return s
		}
		s.leaves = append(s.leaves, leaf)
	}
	levels := len(s.top.Siblings)
	if s.top.Leaf != nil || kindOf(&s.top.End) == kindEmpty {
		if len(s.leaves) > 0 || levels > of.Depth {
			r.Fail("the proof goes past the prefix, or has spare leaves")
		}
	} else if levels != of.Depth || len(s.leaves) < 2 || hashOf(s.leaves, levels) != s.top.End {
		r.Fail("the leaves are not those at the end of the proof")
	}
	return s
}

// Root returns the root of the tree that the subtree claims to be from.
func (s *Subtree) Root() Hash { return s.top.Top(Prefix{Path: s.prefix.Path}) }

// Leaves returns the keys under the prefix, in order. The caller must not change them.
func (s *Subtree) Leaves() []Write {
	if s.top.Leaf != nil && s.prefix.Contains(s.top.Leaf.Path) {
		return []Write{*s.top.Leaf}
	}
	return s.leaves
}

// Piece returns the piece of from. It reports false unless the path lies under the subtree's prefix.
func (s *Subtree) Piece(from Prefix) (p Piece, ok bool) {
	if !s.prefix.Contains(from.Path) {
		return p, false
	}
	leaves, depth := s.leaves, len(s.top.Siblings)
	if s.top.Leaf != nil {
		leaves = []Write{*s.top.Leaf}
	}
	p.Siblings = slices.Clone(s.top.Siblings[min(from.Depth, depth):])
	p.descend(leaves, depth, from)
	return p, true
}
