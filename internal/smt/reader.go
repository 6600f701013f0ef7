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
	root    digest
	first   *entry // opens the root
	tape    codec.Reader
	climber *climber
	spare   []entry
}

// NewReader returns a Reader that trusts root.
func NewReader(root Hash) *Reader {
	r := &Reader{climber: newClimber()}
	if root != (Hash{}) {
		r.root = digest{root, kindInner} // or a leaf: only the hash is used
	}
	return r
}

// Load sets the stretch of tape that the next reads use. The Reader and the
// values that it returns share its memory, so the caller must not change it.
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
	var above *entry
	link, depth := &r.first, 0
	for *link != nil {
		above = *link
		if depth = parting(&path, &above.path); depth >= above.bottom {
			return above.valueAt(&path), nil
		}
		link = above.branch(depth)
	}
	trusted := r.root
	if above != nil {
		trusted, depth = above.sibling(depth), depth+1
	}
	if trusted.kind == kindEmpty {
		return nil, nil
	}
	e := r.readEntry(&path, depth, &trusted.hash)
	if r.tape.Err() != nil {
		return nil, r.Finish()
	}
	*link = e
	return e.valueAt(&path), nil
}

// readEntry takes the entry that opens a path from a trusted node at depth.
// The result is worthless if the tape has failed.
func (r *Reader) readEntry(path *Path, depth int, trusted *Hash) *entry {
	tag := r.tape.Int((maxDepth-depth+1)*int(endings) - 1)
	levels, end := tag/int(endings), ending(tag%int(endings))
	if len(r.spare) == 0 {
		r.spare = make([]entry, 16)
	}
	e := &r.spare[0]
	r.spare, e.path, e.depth, e.bottom = r.spare[1:], *path, depth, depth+levels
	if e.kinds = r.tape.Take((levels + 3) / 4); r.tape.Err() != nil {
		return nil
	}
	if levels%4 != 0 && e.kinds[len(e.kinds)-1]>>(levels%4*2) != 0 {
		r.tape.Fail("spare bits are set")
	}
	e.siblings = r.tape.Take(e.siblingsAbove(levels) * len(Hash{}))
	if end != endsEmpty {
		e.end, e.leaf = kindLeaf, r.readLeaf(end, path)
	}
	if r.tape.Err() == nil && e.node(r.climber, depth).hash != *trusted {
		r.tape.Fail("an entry does not hash to its trusted node")
	}
	return e
}

func (r *Reader) readLeaf(end ending, path *Path) Write {
	w := Write{Path: *path}
	if end == endsOther {
		if w.Path = r.tape.Hash(); w.Path == *path {
			r.tape.Fail("the key's own leaf is given as another's")
		}
	}
	w.Value = r.tape.Take(r.tape.Int(MaxValue))
	return w
}

// Root returns the root that the tree would have after the writes, which needs
// no more tape. It fails if a path is written that no read has reached.
func (r *Reader) Root(writes []Write) (Hash, error) {
	root := r.root
	if len(writes) > 0 && !r.writeBranch(&root, r.first, 0, byPath(writes)) {
		return Hash{}, fmt.Errorf("%w: a key is written that was never read", ErrTape)
	}
	return root.hash, nil
}

// writeBranch updates d, the node at depth that e opens, for some sorted writes.
// It reports false if the node holds keys and e is nil.
func (r *Reader) writeBranch(d *digest, e *entry, depth int, writes []Write) bool {
	switch {
	case d.kind == kindEmpty:
		*d = digestAfter(nil, writes, depth)
		return true
	case e == nil:
		return false
	}
	return r.write(d, e, depth, writes)
}

// write sets d to the node of e at depth, after sorted writes, if any.
func (r *Reader) write(d *digest, e *entry, depth int, writes []Write) bool {
	if len(writes) == 0 {
		*d = e.node(r.climber, depth)
		return true
	}
	if depth == e.bottom {
		var leaves []Write
		if e.end == kindLeaf {
			leaves = []Write{e.leaf}
		}
		*d = digestAfter(leaves, writes, depth)
		return true
	}
	sides, side := split(writes, depth), e.path.bit(depth)
	sibling := e.sibling(depth)
	if !r.write(d, e, depth+1, sides[side]) ||
		len(sides[1-side]) > 0 && !r.writeBranch(&sibling, *e.branch(depth), depth+1, sides[1-side]) {
		return false
	}
	if !lifts(d.kind, sibling.kind) {
		r.climber.start(d)
		r.climber.up(side, sibling.kind, &sibling.hash)
		*d = r.climber.digest()
	} else if d.kind == kindEmpty {
		*d = sibling
	}
	return true
}

// digestAfter hashes the subtree at depth that holds the leaves, after sorted writes.
func digestAfter(leaves, writes []Write, depth int) digest {
	return digestOf(merge(make([]Write, 0, 2), leaves, writes), depth)
}
