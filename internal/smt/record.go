package smt

import (
	"encoding/binary"

	"github.com/larchain/tracewell/internal/codec"
)

// A tape is a list of entries. Each proves one path, from the highest node on
// it that no earlier entry has opened, down to an empty subtree or a leaf:
//
//	varint   3 × levels + ending, where levels counts the inner nodes passed
//	kinds    of the sibling at each level, top-down, two bits each from the
//	         low end of a byte; spare bits are zero
//	hashes   of the siblings that are not empty, top-down
//	ending   0: nothing; 1: length byte, value; 2: path, length byte, value
//
// A path that ends at a node which is already known has no entry.
type ending uint8

const (
	endsEmpty ending = iota
	endsOwn          // at the key's leaf
	endsOther        // at another key's leaf
	endings
)

// Record returns the tape that proves the touches in order, with one stretch
// for each list of them. Paths may repeat.
func (t Tree) Record(touches [][]Path) [][]byte {
	n := 0
	for _, paths := range touches {
		n += len(paths)
	}
	const usualEntry = 512
	tape := make([]byte, 0, n*usualEntry)
	seen := make(pathSet, 0, n)
	ends := make([]int, len(touches))
	for i, paths := range touches {
		for j := range paths {
			tape = t.appendEntry(tape, &paths[j], seen.add(&paths[j]))
		}
		ends[i] = len(tape)
	}
	stretches, start := make([][]byte, len(touches)), 0
	for i, end := range ends {
		stretches[i], start = tape[start:end:end], end
	}
	return stretches
}

// appendEntry appends the entry for a path whose nodes above depth top are open.
func (t Tree) appendEntry(tape []byte, path *Path, top int) []byte {
	siblings := make([]digest, 0, 32)
	n, depth := t.root, 0
	for ; n.isBranch(); depth++ {
		side := path.bit(depth)
		if depth >= top {
			siblings = append(siblings, n.sides[1-side].summary())
		}
		n = n.sides[side]
	}
	leaves := n.leaves(make([]Write, 0, bucketSize))
	for ; len(leaves) > 1; depth++ {
		sides, side := split(leaves, depth), path.bit(depth)
		if depth >= top {
			siblings = append(siblings, digestOf(sides[1-side], depth+1))
		}
		leaves = sides[side]
	}

	switch {
	case depth < top, depth == top && len(leaves) == 0:
		return tape
	case len(leaves) == 0:
		return appendSiblings(tape, siblings, endsEmpty)
	case leaves[0].Path == *path:
		return codec.AppendBytes(appendSiblings(tape, siblings, endsOwn), leaves[0].Value)
	}
	return appendLeaf(appendSiblings(tape, siblings, endsOther), leaves[0])
}

func appendSiblings(tape []byte, siblings []digest, end ending) []byte {
	tape = binary.AppendUvarint(tape, uint64(len(siblings))*uint64(endings)+uint64(end))
	for i := range siblings {
		if i%4 == 0 {
			tape = append(tape, 0)
		}
		tape[len(tape)-1] |= byte(siblings[i].kind) << (i % 4 * 2)
	}
	for i := range siblings {
		if siblings[i].kind != kindEmpty {
			tape = append(tape, siblings[i].hash[:]...)
		}
	}
	return tape
}

// A pathSet is a digital search tree: a path lies at the first free place
// along its own bits, so the search for a path passes its closest relative.
type pathSet []struct {
	path *Path
	next [2]int32
}

// add adds a path, and returns the depth of the highest node on it that lies on
// no earlier path.
func (s *pathSet) add(path *Path) (top int) {
	for i, depth := int32(0), 0; len(*s) > 0; depth++ {
		n := &(*s)[i]
		if top = max(top, parting(path, n.path)+1); top > maxDepth {
			return top
		}
		side := path.bit(depth)
		if i = n.next[side]; i == 0 {
			n.next[side] = int32(len(*s))
			break
		}
	}
	*s = append(*s, pathSet{{path: path}}...)
	return top
}
