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
	root   link
	pairs  []*[pairsPerChunk]pair // in chunks, so that links never move
	opened int32                  // the number of pairs
	leaves []Write
	tape   codec.Reader
}

// A link is a subtree whose hash is trusted.
type link struct {
	digest
	// below is zero until the subtree is opened. Then it counts from one into
	// the pairs for an inner node, or into the leaves for a leaf.
	below int32
}

// A pair is the children of an inner node.
type pair [2]link

const pairsPerChunk = 256

// NewReader returns a Reader that trusts root.
func NewReader(root Hash) *Reader {
	r := &Reader{root: link{digest: digest{hash: root}}}
	if root != (Hash{}) {
		r.root.kind = kindInner // or a leaf: the first entry tells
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
	l, depth := &r.root, 0
	for ; l.kind == kindInner && l.below != 0; depth++ {
		l = &r.pair(l.below)[path.bit(depth)]
	}
	if l.kind != kindEmpty && l.below == 0 {
		if l = r.readEntry(l, &path, depth); r.tape.Err() != nil {
			return nil, r.Finish()
		}
	}
	if l.kind == kindLeaf && r.leaves[l.below-1].Path == path {
		return r.leaves[l.below-1].Value, nil
	}
	return nil, nil
}

func (r *Reader) pair(n int32) *pair {
	i := uint32(n - 1)
	return &r.pairs[i/pairsPerChunk][i%pairsPerChunk]
}

// readEntry opens the path from top, at depth, to its end, which it returns.
// It leaves top as it was unless the entry hashes to it.
func (r *Reader) readEntry(top *link, path *Path, depth int) *link {
	tag := r.tape.Int((maxDepth-depth+1)*int(endings) - 1)
	levels, end := tag/int(endings), ending(tag%int(endings))
	kinds := r.tape.Take((levels + 3) / 4)
	if r.tape.Err() != nil {
		return nil
	}
	if levels%4 != 0 && kinds[len(kinds)-1]>>(levels%4*2) != 0 {
		r.tape.Fail("spare bits are set")
	}

	first := r.opened + 1
	r.opened += int32(levels)
	for len(r.pairs)*pairsPerChunk < int(r.opened) {
		r.pairs = append(r.pairs, new([pairsPerChunk]pair))
	}
	for i := range levels {
		sibling := &r.pair(first + int32(i))[1-path.bit(depth+i)]
		if sibling.kind = kind(kinds[i/4] >> (i % 4 * 2) & 3); sibling.kind != kindEmpty {
			r.tape.Fill(sibling.hash[:])
		}
	}

	found, last := r.readEnding(end, path), top
	for i := levels - 1; i >= 0; i-- {
		p := r.pair(first + int32(i))
		child := &p[path.bit(depth+i)]
		*child = found
		if i == levels-1 {
			last = child
		}
		found = link{innerDigest(&p[0].digest, &p[1].digest), first + int32(i)}
	}
	if found.hash != top.hash {
		r.tape.Fail("an entry does not hash to its trusted node")
	}
	if r.tape.Err() != nil {
		return nil
	}
	*top = found
	return last
}

func (r *Reader) readEnding(end ending, path *Path) link {
	if end == endsEmpty {
		return link{}
	}
	leaf := Write{Path: *path}
	if end == endsOther {
		if leaf.Path = r.tape.Hash(); leaf.Path == *path {
			r.tape.Fail("the key's own leaf is given as another's")
		}
	}
	leaf.Value = r.tape.Take(r.tape.Int(MaxValue))
	r.leaves = append(r.leaves, leaf)
	return link{leafDigest(&leaf.Path, leaf.Value), int32(len(r.leaves))}
}

// Root returns the root that the tree would have after the writes, which needs
// no more tape. It fails if a path is written that no read has reached.
func (r *Reader) Root(writes []Write) (Hash, error) {
	d, ok := r.after(&r.root, 0, byPath(writes))
	if !ok {
		return Hash{}, fmt.Errorf("%w: a key is written that was never read", ErrTape)
	}
	return d.hash, nil
}

// after returns the digest of the subtree l at depth with sorted writes made to it.
func (r *Reader) after(l *link, depth int, writes []Write) (_ digest, ok bool) {
	if len(writes) == 0 {
		return l.digest, true
	}
	if l.kind != kindEmpty && l.below == 0 {
		return digest{}, false
	}
	if l.kind != kindInner {
		var old []Write
		if l.kind == kindLeaf {
			old = r.leaves[l.below-1 : l.below]
		}
		return digestOf(merge(make([]Write, 0, 4), old, writes), depth), true
	}
	sides := *r.pair(l.below)
	for side, writes := range split(writes, depth) {
		if sides[side].digest, ok = r.after(&sides[side], depth+1, writes); !ok {
			return digest{}, false
		}
	}
	switch left, right := &sides[0].digest, &sides[1].digest; {
	case !lifts(left.kind, right.kind):
		return innerDigest(left, right), true
	case left.kind == kindLeaf:
		return *left, true
	default:
		return *right, true
	}
}
