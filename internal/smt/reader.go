package smt

import (
	"errors"
	"fmt"

	"github.com/larchain/tracewell/internal/codec"
)

// ErrTape marks a tape that does not prove what was read from it.
var ErrTape = errors.New("wrong tape")

// A Reader answers reads of the state under one root, from a tape. Every value
// that it returns is proved, and each sequence of reads has exactly one tape
// that it accepts.
type Reader struct {
	top    fork                   // has the root on its left
	forks  []*[forksPerChunk]fork // in chunks, so that they never move
	opened int32                  // the number of forks
	leaves []Write
	tape   codec.Reader
	hasher *pairHasher
}

// A fork is an inner node that has been opened.
type fork struct {
	pair
	// below is zero for a side that is not open. Otherwise it counts from one
	// into the forks for an inner node, or into the leaves for a leaf.
	below [2]int32
}

const forksPerChunk = 215 // fills 16 KiB

// closed reports whether a side holds keys that no entry has shown.
func (f *fork) closed(side int) bool { return f.below[side] == 0 && f.kind(side) != kindEmpty }

// NewReader returns a Reader that trusts root.
func NewReader(root Hash) *Reader {
	r := &Reader{hasher: newPairHasher()}
	if root != (Hash{}) {
		r.top.set(0, &digest{root, kindInner}) // or a leaf: the first entry tells
	}
	return r
}

// Load sets the stretch of tape that the next reads use. The values that they
// return share its memory.
func (r *Reader) Load(stretch []byte) { r.tape = *codec.NewReader(stretch) }

// Finish returns an error if a read from the stretch failed, or any of it is unread.
func (r *Reader) Finish() error {
	if err := r.tape.Finish(); err != nil {
		return fmt.Errorf("%w: %w", ErrTape, err)
	}
	return nil
}

// Get returns the value at a path, or nil if the key is proved absent. Unless
// earlier reads have shown that already, it takes the next entry of the tape.
// After an error the Reader must be dropped.
func (r *Reader) Get(path Path) ([]byte, error) {
	f, side, depth := &r.top, 0, 0
	for ; f.kind(side) == kindInner && f.below[side] != 0; depth++ {
		f, side = r.fork(f.below[side]), path.bit(depth)
	}
	leaf := f.below[side]
	if f.closed(side) {
		if leaf = r.readEntry(f, side, &path, depth); r.tape.Err() != nil {
			return nil, r.Finish()
		}
	}
	if leaf != 0 && r.leaves[leaf-1].Path == path {
		return r.leaves[leaf-1].Value, nil
	}
	return nil, nil
}

func (r *Reader) fork(n int32) *fork {
	i := uint32(n - 1)
	return &r.forks[i/forksPerChunk][i%forksPerChunk]
}

// readEntry opens a path from one side of top, at depth, and returns the leaf
// that it ends at, if any. It changes top only if the entry hashes to that side.
func (r *Reader) readEntry(top *fork, topSide int, path *Path, depth int) (leaf int32) {
	tag := r.tape.Int((maxDepth-depth+1)*int(endings) - 1)
	levels, end := tag/int(endings), ending(tag%int(endings))
	kinds := r.tape.Take((levels + 3) / 4)
	if r.tape.Err() != nil {
		return 0
	}
	if levels%4 != 0 && kinds[len(kinds)-1]>>(levels%4*2) != 0 {
		r.tape.Fail("spare bits are set")
	}

	first := r.opened + 1
	r.opened += int32(levels)
	for len(r.forks)*forksPerChunk < int(r.opened) {
		r.forks = append(r.forks, new([forksPerChunk]fork))
	}
	for i := range levels {
		f, sibling := r.fork(first+int32(i)), 1-path.bit(depth+i)
		if f.setKind(sibling, kind(kinds[i/4]>>(i%4*2)&3)); f.kind(sibling) != kindEmpty {
			r.tape.Fill(f.hash(sibling)[:])
		}
	}

	d, leaf := r.readEnding(end, path)
	below := leaf
	for i := levels - 1; i >= 0; i-- {
		f, side := r.fork(first+int32(i)), path.bit(depth+i)
		f.set(side, &d)
		f.below[side], below = below, first+int32(i)
		d.hash, d.kind = r.hasher.sum(&f.pair), kindInner
	}
	if d.hash != *top.hash(topSide) {
		r.tape.Fail("an entry does not hash to its trusted node")
	}
	if r.tape.Err() == nil {
		top.setKind(topSide, d.kind)
		top.below[topSide] = below
	}
	return leaf
}

func (r *Reader) readEnding(end ending, path *Path) (d digest, leaf int32) {
	if end == endsEmpty {
		return digest{}, 0
	}
	w := Write{Path: *path}
	if end == endsOther {
		if w.Path = r.tape.Hash(); w.Path == *path {
			r.tape.Fail("the key's own leaf is given as another's")
		}
	}
	w.Value = r.tape.Take(r.tape.Int(MaxValue))
	r.leaves = append(r.leaves, w)
	return leafDigest(&w.Path, w.Value), int32(len(r.leaves))
}

// Root returns the root that the tree would have after the writes, which needs
// no more tape. It fails if a path is written that no read has reached.
func (r *Reader) Root(writes []Write) (Hash, error) {
	top := r.top
	if !r.write(&top, 0, 0, byPath(writes)) {
		return Hash{}, fmt.Errorf("%w: a key is written that was never read", ErrTape)
	}
	return *top.hash(0), nil
}

// write gives one side of f, at depth, its hash and kind after sorted writes.
// f is the caller's own copy.
func (r *Reader) write(f *fork, side, depth int, writes []Write) bool {
	switch {
	case len(writes) == 0:
		return true
	case f.closed(side):
		return false
	case f.kind(side) != kindInner:
		leaf := f.below[side]
		d := digestOf(merge(make([]Write, 0, 2), r.leaves[max(leaf-1, 0):leaf], writes), depth)
		f.set(side, &d)
		return true
	}
	child, sides := *r.fork(f.below[side]), split(writes, depth)
	if !r.write(&child, 0, depth+1, sides[0]) || !r.write(&child, 1, depth+1, sides[1]) {
		return false
	}
	if !lifts(child.kind(0), child.kind(1)) {
		*f.hash(side) = r.hasher.sum(&child.pair)
		return true
	}
	lone := 0
	if child.kind(0) == kindEmpty {
		lone = 1
	}
	f.set(side, &digest{*child.hash(lone), child.kind(lone)})
	return true
}
