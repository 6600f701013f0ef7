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

// prunedLevels is how many of a tree's lowest levels are hashed again when they are needed. They would be three quarters of its memory.
const prunedLevels = 2

// A tree is the Merkle tree of RFC 6962 over some keys. A last node without a sibling goes up as it is.
type tree struct {
	keys []item.Key
	// levels go from the lowest that is kept up to the root.
	levels [][]hash
}

func newTree(keys []item.Key) tree {
	t := tree{keys: keys}
	for level := prunedLevels; len(t.levels) == 0 || t.width(level-1) > 1; level++ {
		hashes := make([]hash, t.width(level))
		for i := range hashes {
			hashes[i] = t.at(level, i)
		}
		t.levels = append(t.levels, hashes)
	}
	return t
}

func (t tree) width(level int) int { return (len(t.keys) + 1<<level - 1) >> level }

func (t tree) root() hash { return t.levels[len(t.levels)-1][0] }

// at returns the hash at a place in a level, counted from the leaves.
func (t tree) at(level, place int) hash {
	switch {
	case level >= prunedLevels && level-prunedLevels < len(t.levels):
		return t.levels[level-prunedLevels][place]
	case level == 0:
		return leafHash(t.keys[place])
	case 2*place+1 == t.width(level-1):
		return t.at(level-1, 2*place)
	}
	return parentHash(t.at(level-1, 2*place), t.at(level-1, 2*place+1))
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
