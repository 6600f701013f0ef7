package smt

import (
	"slices"
	"sync"

	"github.com/larchain/tracewell/internal/base/slab"
)

// A batch collects inner nodes, so as to hash side by side those that do not
// depend on each other.
type batch struct {
	jobs   slab.Slab[job]
	hashes slab.Slab[Hash]
	// ready lists the jobs whose children are known, and next those of the next round.
	ready, next []*job
	pairs, sums []Hash
}

// A job is an inner node to be hashed, and then those on an ascent from it.
// It works out each of those just before its turn, which costs almost nothing:
// the processor is still waiting for the hash below.
type job struct {
	hash           Hash
	side           int   // of child
	child, sibling *Hash // of the next node
	rest           ascent
	parent         *job
	waiting        int // for this many children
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
	b.ready = b.ready[:0]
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
	j.side, j.child, j.sibling = side, child.hash, sibling.hash
	j.await(child.job)
	j.await(sibling.job)
	if j.waiting == 0 {
		b.ready = append(b.ready, j)
	}
	return subtree{&j.hash, j}
}

// climb returns the node that an ascent from a subtree ends at.
func (b *batch) climb(from subtree, a ascent) subtree {
	if a.done() {
		return from
	}
	side, sibling := a.step()
	to := b.join(side, from, subtree{hash: sibling})
	to.job.rest = a
	return to
}

func (j *job) await(child *job) {
	if child != nil {
		child.parent = j
		j.waiting++
	}
}

// run computes the hashes.
func (b *batch) run() {
	// No round has more jobs than the first.
	b.pairs, b.sums = slices.Grow(b.pairs, 2*len(b.ready)), slices.Grow(b.sums, len(b.ready))
	for len(b.ready) > 0 {
		// Two take hardly longer than one, so an odd job waits for the next round.
		n := max(len(b.ready)&^1, 1)
		round, pairs, sums := b.ready[:n], b.pairs[:2*n], b.sums[:n]
		for i, j := range round {
			// Indexing spares a branch that no processor could predict.
			pairs[2*i+j.side] = *j.child
			pairs[2*i+1-j.side] = *j.sibling
		}
		sumPairs(sums, pairs)
		b.next = append(b.next[:0], b.ready[n:]...)
		for i, j := range round {
			j.hash = sums[i]
			kindInner.mark(&j.hash)
			if !j.rest.done() {
				j.side, j.sibling = j.rest.step()
				j.child = &j.hash
				b.next = append(b.next, j)
			} else if p := j.parent; p != nil {
				if p.waiting--; p.waiting == 0 {
					b.next = append(b.next, p)
				}
			}
		}
		b.ready, b.next = b.next, b.ready
	}
}
