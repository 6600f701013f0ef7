// Package arenatree is a rival to internal/proof/smt: the same tree and hashes, kept
// in arenas of bytes with no pointers, and changed in place.
// journal/state-tree.md compares them.
package arenatree

import (
	"crypto/sha256"
	"sort"
)

// A Hash commits to a subtree.
type Hash = [32]byte

// A Path is the place of a key.
type Path [32]byte

// MaxValue is the greatest length of a value.
const MaxValue = 127

// A Write sets the value at a path. An empty value removes the key.
type Write struct {
	Path  Path
	Value []byte
}

func (p *Path) bit(depth int) int { return int(p[depth/8] >> (7 - depth%8) & 1) }

type kind uint8

const (
	kindEmpty kind = iota
	kindLeaf
	kindInner
)

type digest struct {
	hash Hash
	kind kind
}

func sum(k kind, message []byte) digest {
	h := sha256.Sum256(message)
	h[31] = h[31]&^3 | byte(k)
	return digest{h, k}
}

func leafDigest(path *Path, value []byte) digest {
	return sum(kindLeaf, append(append(make([]byte, 0, 32+MaxValue), path[:]...), value...))
}

func innerDigest(left, right *digest) digest {
	return sum(kindInner, append(append(make([]byte, 0, 64), left.hash[:]...), right.hash[:]...))
}

func lifts(left, right kind) bool { return left+right <= kindLeaf }

func split(writes []Write, depth int) [2][]Write {
	i := sort.Search(len(writes), func(i int) bool { return writes[i].Path.bit(depth) == 1 })
	return [2][]Write{writes[:i], writes[i:]}
}
