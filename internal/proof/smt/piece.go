package smt

import (
	"bytes"
	"encoding/binary"

	"github.com/larchain/tracewell/internal/base/codec"
)

// A Prefix names the subtree of all keys whose paths begin with the first Depth bits of Path. It has a
// hash even where the tree has no node, because a lone leaf lies higher: that leaf's, or the empty one.
type Prefix struct {
	Path  Path
	Depth int
}

// Contains reports whether a path lies in the subtree.
func (p Prefix) Contains(path Path) bool { return parting(&p.Path, &path) >= p.Depth }

// trimmed returns the prefix with no bits set past its depth.
func (p Prefix) trimmed() Prefix {
	if p.Depth < maxDepth {
		p.Path[p.Depth/8] &^= 0xff >> (p.Depth % 8)
		clear(p.Path[p.Depth/8+1:])
	}
	return p
}

// A Piece is a stretch of one path: from the top of a [Prefix] down along its Path, as far as its maker knows the tree.
type Piece struct {
	// Siblings are top-down, and End is the node below the last of them.
	Siblings []Hash
	End      Hash
	// Leaf is set if End is a leaf that the piece opens.
	Leaf *Write
	// Origin is set if End is a leaf that it does not open, and says where that lay
	// before the writes. A delete may have lifted it from off the path. No hash covers Origin.
	Origin Prefix
}

// descend finishes a piece of from in the subtree at depth that holds just the sorted leaves.
func (p *Piece) descend(leaves []Write, depth int, from Prefix) {
	for ; len(leaves) > 1 || depth < from.Depth; depth++ {
		sides, side := split(leaves, depth), from.Path.bit(depth)
		if depth >= from.Depth {
			p.Siblings = append(p.Siblings, hashOf(sides[1-side], depth+1))
		}
		leaves = sides[side]
	}
	if p.End, p.Leaf = hashOf(leaves, depth), nil; len(leaves) == 1 {
		p.Leaf = &leaves[0]
	}
}

// climb returns the hash at the top of a piece of from, and shows each inner node on the way to visit.
func (p *Piece) climb(from Prefix, visit func(Hash, [2]Hash)) Hash {
	h := p.End
	for i := len(p.Siblings) - 1; i >= 0; i-- {
		var sides [2]Hash
		side := from.Path.bit(from.Depth + i)
		sides[side], sides[1-side] = h, p.Siblings[i]
		h = innerHash(&sides[0], &sides[1])
		visit(h, sides)
	}
	return h
}

// Top returns the hash that a piece of from claims for that subtree.
func (p *Piece) Top(from Prefix) Hash { return p.climb(from, func(Hash, [2]Hash) {}) }

// A piece is written as an entry of a tape, with one more ending.
const (
	endsUnopened = endings
	pieceEndings = int(endings) + 1
)

// Append appends the encoding of a piece of from.
func (p *Piece) Append(b []byte, from Prefix) []byte {
	start := func(end ending) []byte {
		return appendLevels(binary.AppendUvarint(b, uint64(len(p.Siblings)*pieceEndings+int(end))), p.Siblings)
	}
	switch {
	case p.Leaf != nil && p.Leaf.Path == from.Path:
		return codec.AppendBytes(start(endsOwn), p.Leaf.Value)
	case p.Leaf != nil:
		return appendLeaf(start(endsOther), *p.Leaf)
	case kindOf(&p.End) == kindEmpty:
		return start(endsEmpty)
	}
	if b = append(start(endsUnopened), p.End[:]...); kindOf(&p.End) == kindLeaf {
		b = append(binary.AppendUvarint(b, uint64(p.Origin.Depth)), p.Origin.Path[:bitmapSize(p.Origin.Depth)]...)
	}
	return b
}

// ReadPiece takes a piece of from. It is worthless if r has failed.
func ReadPiece(r *codec.Reader, from Prefix) (p Piece) {
	tag := r.Int((maxDepth-from.Depth+1)*pieceEndings - 1)
	levels, end := tag/pieceEndings, ending(tag%pieceEndings)
	e := entry{}
	if e.bitmap, e.siblings = readLevels(r, levels); r.Err() != nil {
		return p
	}
	for level := range levels {
		p.Siblings = append(p.Siblings, *e.sibling(level))
	}
	switch end {
	case endsOwn, endsOther:
		p.Leaf = new(readLeaf(r, end, &from.Path))
		p.End = leafHash(&p.Leaf.Path, p.Leaf.Value)
	case endsUnopened:
		if p.End = r.Hash(); kindOf(&p.End) == kindLeaf {
			p.Origin.Depth = r.Int(maxDepth)
			r.Fill(p.Origin.Path[:bitmapSize(p.Origin.Depth)])
		}
		if kindOf(&p.End) == kindEmpty || p.Origin != p.Origin.trimmed() {
			r.Fail("an unopened end is empty, or has spare bits")
		}
	}
	return p
}

// An After is a tree after some writes, as far as a tape has opened it. It is safe for concurrent use.
type After struct {
	root   Hash
	first  *entry
	writes []Write
}

// After returns the tree after writes to keys that were read. The Reader must
// have passed [Reader.Finish]. It must not be used again, nor released.
func (r *Reader) After(writes []Write) *After { return &After{r.root, r.first, byPath(writes)} }

// Piece returns the piece of from. It reports false if the tape does not reach that subtree.
func (a *After) Piece(from Prefix) (p Piece, ok bool) {
	b := newBatch()
	defer b.release()
	var siblings []subtree
	e, top, depth, writes := a.first, &a.root, 0, a.writes
	for ; e != nil && depth < e.bottom; depth++ {
		sides, side := split(writes, depth), from.Path.bit(depth)
		along := side == e.path.bit(depth)
		if depth >= from.Depth {
			s := subtree{hash: e.sibling(depth)}
			if !along {
				s, _ = e.write(b, depth+1, sides[1-side])
			} else if len(sides[1-side]) > 0 {
				s, _ = writeBranch(b, s.hash, *e.branch(depth), depth+1, sides[1-side])
			}
			siblings = append(siblings, s)
		}
		if writes = sides[side]; !along {
			top, e = e.sibling(depth), *e.branch(depth)
		}
	}
	b.run()
	for _, s := range siblings {
		p.Siblings = append(p.Siblings, *s.hash)
	}
	switch {
	case e != nil && e.end == kindLeaf:
		p.descend(merge(nil, []Write{e.leaf}, writes), depth, from)
	case e != nil || kindOf(top) == kindEmpty:
		p.descend(merge(nil, nil, writes), depth, from)
	case depth < from.Depth:
		return Piece{}, false
	default:
		if p.End = *top; kindOf(top) == kindLeaf {
			p.Origin = Prefix{from.Path, depth}.trimmed()
		}
	}
	a.lift(&p, from)
	return p, true
}

// lift takes from the bottom of a piece the levels that deletes have left with at most one key.
func (a *After) lift(p *Piece, from Prefix) {
	for n := len(p.Siblings) - 1; n >= 0 && lifts(kindOf(&p.End), kindOf(&p.Siblings[n])); n-- {
		if depth := from.Depth + n; kindOf(&p.Siblings[n]) == kindLeaf {
			beside := Prefix{from.Path, depth + 1}
			beside.Path[depth/8] ^= 0x80 >> (depth % 8)
			lone, _ := a.Piece(beside)
			p.End, p.Leaf, p.Origin = lone.End, lone.Leaf, lone.Origin
		}
		p.Siblings = p.Siblings[:n]
	}
}

// A Partial holds nodes of any versions of a tree, each under the hash that it was found to have.
// So a false piece can do no harm: no walk from a true root reaches it. The zero Partial is empty.
type Partial struct {
	inner  map[Hash][2]Hash
	leaves map[Hash]Write
}

// Add files the nodes of a piece of from, and returns its top.
func (t *Partial) Add(from Prefix, p Piece) Hash {
	if t.inner == nil {
		t.inner, t.leaves = map[Hash][2]Hash{}, map[Hash]Write{}
	}
	if p.Leaf != nil {
		t.leaves[leafHash(&p.Leaf.Path, p.Leaf.Value)] = Write{p.Leaf.Path, bytes.Clone(p.Leaf.Value)}
	}
	return p.climb(from, func(h Hash, sides [2]Hash) { t.inner[h] = sides })
}

// A Gap is a node on a path that no piece has opened.
type Gap struct {
	Hash  Hash
	Depth int
}

// IsLeaf reports whether the node holds one key.
func (g Gap) IsLeaf() bool { return kindOf(&g.Hash) == kindLeaf }

func (t *Partial) walk(root Hash, to Prefix) Gap {
	g := Gap{Hash: root}
	for sides, ok := t.inner[root]; ok && g.Depth < to.Depth; sides, ok = t.inner[g.Hash] {
		g = Gap{sides[to.Path.bit(g.Depth)], g.Depth + 1}
	}
	return g
}

// Get returns the value at a path under a root, or nil for an absent key. If that is not yet proved, it returns a gap.
func (t *Partial) Get(root Hash, path Path) ([]byte, *Gap) {
	g := t.walk(root, Prefix{path, maxDepth})
	if leaf, ok := t.leaves[g.Hash]; ok || kindOf(&g.Hash) == kindEmpty {
		return valueAmong([]Write{leaf}, &path), nil
	}
	return nil, &g
}

// Hash returns the hash of a subtree under a root, and whether that is proved.
func (t *Partial) Hash(root Hash, of Prefix) (Hash, bool) {
	g := t.walk(root, of)
	leaf, opened := t.leaves[g.Hash]
	if g.Depth == of.Depth || opened && of.Contains(leaf.Path) {
		return g.Hash, true
	}
	return Hash{}, opened || kindOf(&g.Hash) == kindEmpty
}
