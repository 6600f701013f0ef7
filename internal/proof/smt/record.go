package smt

import (
	"encoding/binary"
	"sync"

	"github.com/larchain/tracewell/internal/base/codec"
)

// A tape is a list of entries. Each proves one path, from the highest node on
// it that no earlier entry has opened, down to an empty subtree or a leaf:
//
//	varint   3 × levels + ending, where levels counts the inner nodes passed
//	bitmap   a bit for each level, top-down from the low end of a byte, set if
//	         the sibling is not empty; spare bits are zero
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

// A Recorder answers reads from a [Tree], and writes the tape that proves them.
type Recorder struct {
	tree     Tree
	seen     pathSet
	siblings []Hash
	stretch  []byte
}

var recorders = sync.Pool{New: func() any { return new(Recorder) }}

// NewRecorder returns a Recorder at the start of a tape.
func (t Tree) NewRecorder() *Recorder {
	r := recorders.Get().(*Recorder)
	r.tree = t
	return r
}

// Release ends the use of the Recorder, and lets another use its memory. It is optional.
func (r *Recorder) Release() {
	r.tree, r.seen, r.stretch = Tree{}, r.seen[:0], r.stretch[:0]
	recorders.Put(r)
}

// Cut returns the stretch of tape since the last cut. It is valid until the next call.
func (r *Recorder) Cut() []byte {
	stretch := r.stretch
	r.stretch = r.stretch[:0]
	return stretch
}

// Get is like [Tree.Get], and adds the path's entry to the tape, if it needs one.
func (r *Recorder) Get(path Path) []byte {
	top := r.seen.add(&path) // the nodes above it are open
	r.siblings = r.siblings[:0]
	n, depth := r.tree.root, 0
	for ; n.isBranch(); depth++ {
		side := path.bit(depth)
		if depth >= top {
			r.siblings = append(r.siblings, n.sides[1-side].summary())
		}
		n = n.sides[side]
	}
	leaves := n.leaves(make([]Write, 0, bucketSize))
	for ; len(leaves) > 1; depth++ {
		sides, side := split(leaves, depth), path.bit(depth)
		if depth >= top {
			r.siblings = append(r.siblings, hashOf(sides[1-side], depth+1))
		}
		leaves = sides[side]
	}

	value := valueAmong(leaves, &path)
	switch {
	case depth < top, depth == top && len(leaves) == 0:
	case len(leaves) == 0:
		r.stretch = appendSiblings(r.stretch, r.siblings, endsEmpty)
	case value != nil:
		r.stretch = codec.AppendBytes(appendSiblings(r.stretch, r.siblings, endsOwn), value)
	default:
		r.stretch = appendLeaf(appendSiblings(r.stretch, r.siblings, endsOther), leaves[0])
	}
	return value
}

func bitmapSize(levels int) int { return (levels + 7) / 8 }

func appendSiblings(tape []byte, siblings []Hash, end ending) []byte {
	return appendLevels(binary.AppendUvarint(tape, uint64(len(siblings))*uint64(endings)+uint64(end)), siblings)
}

// appendLevels appends a bitmap, and the siblings that are not empty.
func appendLevels(tape []byte, siblings []Hash) []byte {
	bitmap := len(tape)
	tape = append(tape, make([]byte, bitmapSize(len(siblings)))...)
	for i := range siblings {
		if kindOf(&siblings[i]) != kindEmpty {
			tape[bitmap+i/8] |= 1 << (i % 8)
			tape = append(tape, siblings[i][:]...)
		}
	}
	return tape
}

// A pathSet is a digital search tree: a path lies at the first free place
// along its own bits, so the search for a path passes its closest relative.
type pathSet []struct {
	path Path
	next [2]int32
}

// add adds a path, and returns the depth of the highest node on it that lies on
// no earlier path.
func (s *pathSet) add(path *Path) (top int) {
	for i, depth := int32(0), 0; len(*s) > 0; depth++ {
		n := &(*s)[i]
		if top = max(top, parting(path, &n.path)+1); top > maxDepth {
			return top
		}
		side := path.bit(depth)
		if i = n.next[side]; i == 0 {
			n.next[side] = int32(len(*s))
			break
		}
	}
	*s = append(*s, pathSet{{path: *path}}...)
	return top
}
