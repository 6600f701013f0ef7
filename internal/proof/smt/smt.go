// Package smt is the sparse binary Merkle tree that holds a chain's state, and
// the tape that proves reads from it.
//
// A key's path is its SHA-256, read from the top bit down, with 0 to the left.
// A subtree that holds no key is empty, one that holds one key is a leaf at
// whatever depth, and any other is an inner node:
//
//	kind 0, empty   32 zero bytes
//	kind 1, leaf    SHA-256(path, value)
//	kind 2, inner   SHA-256(left, right)
//
// The kind takes the place of a hash's last two bits. So no node can pass for
// one of another kind, and a delete, which lifts a lone leaf, knows whether a
// sibling that nobody opened is one.
//
// A [Tree] holds every key, and a [Recorder] writes its tapes. A [Reader] starts from a root
// hash alone, and learns from a tape just the keys that it is asked for. A [Piece]
// is a stretch of one path after a tape's writes, and a [Partial] joins pieces from many versions of a tree.
package smt

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sort"
	"sync"
)

// A Hash commits to a subtree. The zero Hash is the empty tree's.
type Hash = [32]byte

// A Path is the place of a key in the tree: the key's SHA-256.
type Path [32]byte

// MaxValue is the greatest length of a value. Writing a longer one is a bug, and panics.
const MaxValue = 127

// A Write sets the value at a path. An empty value removes the key.
type Write struct {
	Path  Path
	Value []byte
}

const maxDepth = 256

// bit returns the side, 0 or 1, that the path takes below a node at depth.
func (p *Path) bit(depth int) int { return int(p[depth>>3] >> (7 - depth&7) & 1) }

type kind uint8

const (
	kindEmpty kind = iota
	kindLeaf
	kindInner
)

// kindBits is where the last byte of a Hash has its kind.
const kindBits = 0b11

func kindOf(h *Hash) kind { return kind(h[len(h)-1] & kindBits) }

// mark turns a SHA-256 into the Hash of a subtree of this kind.
func (k kind) mark(h *Hash) { h[len(h)-1] = h[len(h)-1]&^kindBits | byte(k) }

func leafHash(path *Path, value []byte) Hash {
	if len(value) > MaxValue {
		panic("smt: a value is longer than MaxValue")
	}
	var leaf [len(path) + MaxValue]byte
	*(*Path)(leaf[:]) = *path
	h := sha256.Sum256(append(leaf[:len(path)], value...))
	kindLeaf.mark(&h)
	return h
}

// scratches spares innerHash an allocation: the arguments of sumPairs escape.
var scratches = sync.Pool{New: func() any { return new([3]Hash) }}

func innerHash(left, right *Hash) Hash {
	s := scratches.Get().(*[3]Hash)
	defer scratches.Put(s)
	s[1], s[2] = *left, *right
	sumPairs(s[:1], s[1:])
	kindInner.mark(&s[0])
	return s[0]
}

// lifts reports whether two siblings hold at most one key between them. Their
// parent is then no inner node, but that leaf, or empty.
func lifts(left, right kind) bool { return left+right <= kindLeaf }

// hashOf hashes the subtree at depth that holds just the sorted leaves.
func hashOf(leaves []Write, depth int) Hash {
	switch len(leaves) {
	case 0:
		return Hash{}
	case 1:
		return leafHash(&leaves[0].Path, leaves[0].Value)
	}
	sides := split(leaves, depth)
	left, right := hashOf(sides[0], depth+1), hashOf(sides[1], depth+1)
	return innerHash(&left, &right)
}

// merge appends to dst the leaves that are left when sorted writes are made to sorted leaves.
func merge(dst, leaves, writes []Write) []Write {
	for _, w := range writes {
		for ; len(leaves) > 0 && comparePaths(leaves[0], w) <= 0; leaves = leaves[1:] {
			if leaves[0].Path != w.Path {
				dst = append(dst, leaves[0])
			}
		}
		if len(w.Value) > 0 {
			dst = append(dst, w)
		}
	}
	return append(dst, leaves...)
}

func comparePaths(a, b Write) int { return bytes.Compare(a.Path[:], b.Path[:]) }

// byPath returns a sorted copy of writes, with only the last write to each path.
func byPath(writes []Write) []Write {
	// Sorting small keys is several times faster than moving whole writes.
	type key struct {
		prefix uint64
		index  int
	}
	keys := make([]key, len(writes))
	for i := range writes {
		keys[i] = key{binary.BigEndian.Uint64(writes[i].Path[:]), i}
	}
	slices.SortFunc(keys, func(a, b key) int {
		if a.prefix != b.prefix {
			return cmp.Compare(a.prefix, b.prefix)
		}
		return cmp.Or(comparePaths(writes[a.index], writes[b.index]), cmp.Compare(b.index, a.index))
	})
	sorted := make([]Write, 0, len(writes))
	for i, k := range keys {
		if i == 0 || writes[k.index].Path != sorted[len(sorted)-1].Path {
			sorted = append(sorted, writes[k.index])
		}
	}
	return sorted
}

// split divides sorted writes that lie below one node at depth between its sides.
func split(writes []Write, depth int) [2][]Write {
	var i int
	if len(writes) == 1 { // as at most levels
		i = 1 - writes[0].Path.bit(depth)
	} else {
		i = sort.Search(len(writes), func(i int) bool { return writes[i].Path.bit(depth) == 1 })
	}
	return [2][]Write{writes[:i], writes[i:]}
}
