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
func (b *Batch) Add(tag byte, left, right Ref) Ref { return b.AddTo(b.hashes.New(), tag, left, right) }

// AddTo adds a node whose hash is to be written to out. That may be the hash of
// one of its children, if no other node has that child.
func (b *Batch) AddTo(out *Hash, tag byte, left, right Ref) Ref {
	i := max(left.wave, right.wave)
	if i == len(b.waves) {
		b.waves = slices.Grow(b.waves, 1)[:i+1] // with the room that it had before
	}
	b.waves[i] = append(b.waves[i], node{out, left.hash, right.hash, tag})
	return Ref{out, i + 1}
}

// Run computes the hashes, two at a time.
func (b *Batch) Run() {
	var odd *node // left over from the wave before
	for _, wave := range b.waves {
		switch {
		case odd == nil:
		case wave[0].left == odd.out || wave[0].right == odd.out:
			sumOne(odd)
		default:
			sumTwo(odd, &wave[0])
			wave = wave[1:]
		}
		for odd = nil; len(wave) >= 2; wave = wave[2:] {
			sumTwo(&wave[0], &wave[1])
		}
		if len(wave) == 1 {
			odd = &wave[0]
		}
	}
	if odd != nil {
		sumOne(odd)
	}
}
