package merkle

import (
	"slices"
	"sync"

	"github.com/larchain/tracewell/internal/slab"
)

// A Batch collects nodes, so as to hash those that do not depend on each other
// side by side.
type Batch struct {
	// Each wave has the nodes whose children are known, or in earlier waves.
	waves  [][]node
	hashes slab.Slab[Hash]
}

// A Ref names a hash that is known, or that a [Batch] is yet to compute.
type Ref struct {
	hash *Hash
	wave int // the first that may use it
}

// Known refers to a hash, which must not change while a Batch has use for it.
func Known(h *Hash) Ref { return Ref{hash: h} }

// Hash returns the hash. If a Batch computes it, that must have been run, and not released.
func (r Ref) Hash() *Hash { return r.hash }

var batches = sync.Pool{New: func() any { return new(Batch) }}

// NewBatch returns an empty Batch.
func NewBatch() *Batch { return batches.Get().(*Batch) }

// Release ends the use of the Batch, and of the Refs that it gave.
func (b *Batch) Release() {
	for i, wave := range b.waves {
		clear(wave)
		b.waves[i] = wave[:0]
	}
	b.waves = b.waves[:0]
	b.hashes.Reset()
	batches.Put(b)
}

// Keep is like [Known], for a copy of a hash.
func (b *Batch) Keep(h Hash) Ref {
	kept := b.hashes.New()
	*kept = h
	return Known(kept)
}

// Add adds a node.
func (b *Batch) Add(tag byte, left, right Ref) Ref {
	i, out := max(left.wave, right.wave), b.hashes.New()
	*b.slot(i) = node{out, [2]*Hash{left.hash, right.hash}, tag}
	return Ref{out, i + 1}
}

// Above adds the parent of a child that is on one side, 0 for the left. Its hash
// takes the place of the child's, which must be the Batch's own, and have no other use.
func (b *Batch) Above(child Ref, side int, tag byte, sibling Ref) Ref {
	i := max(child.wave, sibling.wave)
	n := b.slot(i)
	// Indexing spares a branch that no processor could predict.
	n.out, n.children[side&1], n.children[^side&1], n.tag = child.hash, child.hash, sibling.hash, tag
	return Ref{child.hash, i + 1}
}

// slot returns a new node at the end of a wave.
func (b *Batch) slot(wave int) *node {
	if wave == len(b.waves) {
		b.waves = slices.Grow(b.waves, 1)[:wave+1] // with the room that it had before
	}
	w := &b.waves[wave]
	*w = append(*w, node{})
	return &(*w)[len(*w)-1]
}

// Run computes the hashes.
func (b *Batch) Run() { sumWaves(b.waves) }
