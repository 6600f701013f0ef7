package admit

import (
	"crypto/sha256"

	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
)

type hash = [sha256.Size]byte

func leafHash(key item.Key) hash {
	var b [2 + len(key.Name)]byte
	return sha256.Sum256(wire.AppendKey(b[:1], key))
}

func parentHash(left, right hash) hash {
	b := [1 + 2*sha256.Size]byte{1}
	copy(b[1:], left[:])
	copy(b[1+sha256.Size:], right[:])
	return sha256.Sum256(b[:])
}

// A tree is the Merkle tree of RFC 6962 over some keys, level by level from the
// leaves up. A last node without a sibling goes up as it is.
type tree [][]hash

func newTree(keys []item.Key) tree {
	level := make([]hash, len(keys))
	for i, key := range keys {
		level[i] = leafHash(key)
	}
	t := tree{level}
	for len(level) > 1 {
		above := make([]hash, (len(level)+1)/2)
		for i := range above {
			if above[i] = level[2*i]; 2*i+1 < len(level) {
				above[i] = parentHash(level[2*i], level[2*i+1])
			}
		}
		level, t = above, append(t, above)
	}
	return t
}

// A node is a hash, and its place in its level.
type node struct {
	place int
	hash  hash
}

// climb returns the root of a tree with so many leaves, from some of them in
// rising order, which it overwrites. It asks for each other hash that it needs.
func climb(known []node, width int, parent func(left, right hash) hash, sibling func(level, place int) hash) hash {
	if len(known) == 0 {
		return hash{}
	}
	for level := 0; width > 1; level, width = level+1, (width+1)/2 {
		above := known[:0]
		for i := 0; i < len(known); i++ {
			n := known[i]
			switch {
			case n.place%2 == 1:
				n.hash = parent(sibling(level, n.place-1), n.hash)
			case i+1 < len(known) && known[i+1].place == n.place+1:
				i++
				n.hash = parent(n.hash, known[i].hash)
			case n.place+1 < width:
				n.hash = parent(n.hash, sibling(level, n.place+1))
			}
			above = append(above, node{n.place / 2, n.hash})
		}
		known = above
	}
	return known[0].hash
}
