package smt

import (
	"errors"
	"fmt"
	"sync"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/base/slab"
)

// ErrTape marks a tape that does not prove what was read from it.
var ErrTape = errors.New("wrong tape")

// maxUnproved bounds the entries that a Reader takes before it hashes them.
const maxUnproved = 16

// A Reader answers reads of the state under one root, from a tape. Each
// sequence of reads has exactly one tape that it accepts.
//
// It hashes several entries side by side, which takes half the time. So a value
// is only a claim until [Reader.Prove] or [Reader.Finish] has passed. After any
// error, the Reader must be dropped.
type Reader struct {
	root  Hash
	first *entry // opens the root
	// starts has, for each first byte, the last entry that all paths with that byte lead through.
	starts   [256]*entry
	tape     codec.Reader
	entries  slab.Slab[entry]
	unproved []*entry
}

var readers = sync.Pool{New: func() any { return new(Reader) }}

// NewReader returns a Reader that trusts root.
func NewReader(root Hash) *Reader {
	r := readers.Get().(*Reader)
	r.root = root
	return r
}

// Release ends the use of the Reader, and lets another use its memory. It is optional.
func (r *Reader) Release() {
	r.entries.Reset()
	*r = Reader{entries: r.entries, unproved: r.unproved[:0]}
	readers.Put(r)
}

// Load sets the stretch of tape that the next reads use. The Reader and the
// values that it returns share its memory, so the caller must not change it.
func (r *Reader) Load(stretch []byte) { r.tape = *codec.NewReader(stretch) }

// Prove returns nil only if every value that was read is the one under the root.
func (r *Reader) Prove() error {
	b := newBatch()
	defer b.release()
	var tops [maxUnproved]subtree
	for i, e := range r.unproved {
		tops[i] = e.climb(b, e.depth)
	}
	b.run()
	for i, e := range r.unproved {
		if *tops[i].hash != *e.top {
			r.tape.Fail("an entry does not hash to its trusted node")
		}
	}
	r.unproved = r.unproved[:0]
	if err := r.tape.Err(); err != nil {
		return fmt.Errorf("%w: %w", ErrTape, err)
	}
	return nil
}

// Finish is like [Reader.Prove], and also fails if any of the stretch is unread.
func (r *Reader) Finish() error {
	_ = r.tape.Finish() // the tape keeps its failure for Prove
	return r.Prove()
}

// Get returns the value that the tape claims for a path, or nil for an absent
// key. Unless earlier reads have shown that already, it takes the next entry.
func (r *Reader) Get(path Path) ([]byte, error) {
	var above *entry
	link, depth := &r.first, 0
	for next := r.starts[path[0]]; next != nil; next = *link {
		above = next
		if depth = parting(&path, &above.path); depth >= above.bottom {
			return above.valueAt(&path), nil
		}
		link = above.branch(depth)
	}
	top := &r.root
	if above != nil {
		top, depth = above.sibling(depth), depth+1
	}
	if *top == (Hash{}) {
		return nil, nil
	}
	e := r.readEntry(&path, depth, top)
	if r.tape.Err() != nil {
		return nil, r.Prove()
	}
	*link, r.unproved = e, append(r.unproved, e)
	if depth <= 8 {
		below := len(r.starts) >> depth
		for i := range below {
			r.starts[int(path[0])&-below+i] = e
		}
	}
	if len(r.unproved) == maxUnproved {
		if err := r.Prove(); err != nil {
			return nil, err
		}
	}
	return e.valueAt(&path), nil
}

// readEntry takes the entry that opens a path from the node top at depth.
// The result is worthless if the tape has failed.
func (r *Reader) readEntry(path *Path, depth int, top *Hash) *entry {
	tag := r.tape.Int((maxDepth-depth+1)*int(endings) - 1)
	levels, end := tag/int(endings), ending(tag%int(endings))
	e := r.entries.New()
	e.path, e.depth, e.bottom, e.top = *path, depth, depth+levels, top
	if e.bitmap, e.siblings = readLevels(&r.tape, levels); r.tape.Err() != nil {
		return nil
	}
	if end != endsEmpty {
		e.end, e.leaf = kindLeaf, readLeaf(&r.tape, end, path)
	}
	return e
}

// readLevels takes what appendLevels wrote.
func readLevels(tape *codec.Reader, levels int) (bitmap, siblings []byte) {
	if bitmap = tape.Take(bitmapSize(levels)); tape.Err() != nil {
		return nil, nil
	}
	if levels%8 != 0 && bitmap[len(bitmap)-1]>>(levels%8) != 0 {
		tape.Fail("spare bits are set")
	}
	siblings = tape.Take(countBits(bitmap, levels) * len(Hash{}))
	for rest := siblings; len(rest) >= len(Hash{}); rest = rest[len(Hash{}):] {
		if kindOf((*Hash)(rest)) == kindEmpty {
			tape.Fail("an empty sibling is written out")
		}
	}
	return bitmap, siblings
}

func readLeaf(tape *codec.Reader, end ending, path *Path) Write {
	w := Write{Path: *path}
	if end == endsOther {
		if w.Path = tape.Hash(); w.Path == *path {
			tape.Fail("the key's own leaf is given as another's")
		}
	}
	w.Value = tape.Take(tape.Int(MaxValue))
	return w
}

// Root returns the root that the tree would have after the writes, which needs
// no more tape. It fails if a path is written that no read has reached.
func (r *Reader) Root(writes []Write) (Hash, error) {
	if err := r.Prove(); err != nil || len(writes) == 0 {
		return r.root, err
	}
	b := newBatch()
	defer b.release()
	root, ok := writeBranch(b, &r.root, r.first, 0, byPath(writes))
	if !ok {
		return Hash{}, fmt.Errorf("%w: a key is written that was never read", ErrTape)
	}
	b.run()
	return *root.hash, nil
}

// writeBranch returns the node at depth that e opens, after some sorted writes.
// It reports false if the node held keys and e is nil.
func writeBranch(b *batch, was *Hash, e *entry, depth int, writes []Write) (subtree, bool) {
	switch {
	case *was == Hash{}:
		return b.keep(hashAfter(nil, writes, depth)), true
	case e == nil:
		return subtree{}, false
	}
	return e.write(b, depth, writes)
}

// write returns the node of e at depth, after sorted writes, if any.
func (e *entry) write(b *batch, depth int, writes []Write) (subtree, bool) {
	if len(writes) == 0 {
		return e.climb(b, depth), true
	}
	// Of sorted writes, the first or the last is the soonest to leave the path.
	fork := min(parting(&e.path, &writes[0].Path), parting(&e.path, &writes[len(writes)-1].Path), e.bottom)
	at, ok := e.writeFork(b, fork, writes)
	if !ok {
		return subtree{}, false
	}
	for ; fork > depth; fork-- {
		lone, ok := lift(at, subtree{hash: e.sibling(fork - 1)})
		if !ok {
			break
		}
		at = lone
	}
	return b.climb(at, e.ascent(fork, depth)), true
}

// writeFork is write for the end of e, or a node at which some writes leave its path.
func (e *entry) writeFork(b *batch, depth int, writes []Write) (subtree, bool) {
	if depth == e.bottom {
		var leaves []Write
		if e.end == kindLeaf {
			leaves = []Write{e.leaf}
		}
		return b.keep(hashAfter(leaves, writes, depth)), true
	}
	sides, side := split(writes, depth), e.path.bit(depth)
	child, childOK := e.write(b, depth+1, sides[side])
	sibling, siblingOK := writeBranch(b, e.sibling(depth), *e.branch(depth), depth+1, sides[1-side])
	if !childOK || !siblingOK {
		return subtree{}, false
	}
	if lone, ok := lift(child, sibling); ok {
		return lone, true
	}
	return b.join(side, child, sibling), true
}

// lift returns the parent of two siblings, unless that is an inner node.
func lift(a, b subtree) (subtree, bool) {
	if a.kind() == kindEmpty {
		a, b = b, a
	}
	return a, lifts(a.kind(), b.kind())
}

// hashAfter hashes the subtree at depth that holds the leaves, after sorted writes.
func hashAfter(leaves, writes []Write, depth int) Hash {
	return hashOf(merge(make([]Write, 0, 2), leaves, writes), depth)
}
