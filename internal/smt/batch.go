package smt

import (
	"slices"
	"sync"

	"github.com/larchain/tracewell/internal/slab"
)

// A batch collects inner nodes, so as to hash side by side those that do not
// depend on each other.
type batch struct {
	jobs   slab.Slab[job]
	hashes slab.Slab[Hash]
	// ready lists the jobs whose children are known, and pairs those children.
	ready []*job
	pairs []Hash
	sums  []Hash
}

// A job is an inner node to be hashed.
type job struct {
	hash     Hash
	children [2]*Hash
	parent   *job
	waiting  int // for this many children
}

// A subtree is a hash that is known, or that a job is yet to compute.
type subtree struct {
	hash *Hash
	job  *job
}

var emptyTree = subtree{hash: new(Hash)}

func (s subtree) kind() kind {
	if s.job != nil {
		return kindInner
	}
	return kindOf(s.hash)
}

var batches = sync.Pool{New: func() any { return new(batch) }}

func newBatch() *batch { return batches.Get().(*batch) }

// release ends the use of the batch, and of the subtrees that it gave.
func (b *batch) release() {
	b.jobs.Reset()
	b.hashes.Reset()
	b.ready, b.pairs = b.ready[:0], b.pairs[:0]
	batches.Put(b)
}

// keep returns a subtree for a copy of a hash.
func (b *batch) keep(h Hash) subtree {
	kept := b.hashes.New()
	*kept = h
	return subtree{hash: kept}
}

// join returns the inner node that has child on one side. A subtree may be joined only once.
func (b *batch) join(side int, child, sibling subtree) subtree {
	j := b.jobs.New()
	// Indexing spares a branch that no processor could predict.
	j.children[side&1], j.children[^side&1] = child.hash, sibling.hash
	j.await(child.job)
	j.await(sibling.job)
	if j.waiting == 0 {
		b.enqueue(j)
	}
	return subtree{&j.hash, j}
}

func (j *job) await(child *job) {
	if child != nil {
		child.parent = j
		j.waiting++
	}
}

func (b *batch) enqueue(j *job) {
	b.ready, b.pairs = append(b.ready, j), append(b.pairs, *j.children[0], *j.children[1])
}

// run computes the hashes.
func (b *batch) run() {
	for done := 0; done < len(b.ready); {
		// Two take hardly longer than one, so an odd job waits for the next round.
		n := max((len(b.ready)-done)&^1, 1)
		b.sums = slices.Grow(b.sums[:0], n)[:n]
		sumPairs(b.sums, b.pairs[2*done:])
		round := b.ready[done : done+n]
		for i, j := range round {
			j.hash = b.sums[i]
			kindInner.mark(&j.hash)
		}
		// To copy a hash straight after writing its last byte would stall.
		for _, j := range round {
			if p := j.parent; p != nil {
				if p.waiting--; p.waiting == 0 {
					b.enqueue(p)
				}
			}
		}
		done += n
	}
}
