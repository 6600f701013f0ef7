package smt

// Len returns the number of nodes that have been filed.
func (t *Partial) Len() int { return len(t.inner) + len(t.leaves) }

// Piece returns the piece of from under a root, down to its leaf or its empty subtree. It reports false unless all of that is proved.
func (t *Partial) Piece(root Hash, from Prefix) (p Piece, ok bool) {
	top := t.walk(root, from)
	p.End = top.Hash
	for sides, inner := t.inner[p.End]; inner; sides, inner = t.inner[p.End] {
		side := from.Path.bit(from.Depth + len(p.Siblings))
		p.End, p.Siblings = sides[side], append(p.Siblings, sides[1-side])
	}
	if leaf, opened := t.leaves[p.End]; opened {
		p.Leaf = &leaf
	}
	return p, top.Depth == from.Depth && (p.Leaf != nil || kindOf(&p.End) == kindEmpty)
}
