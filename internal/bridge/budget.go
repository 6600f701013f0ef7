package bridge

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/larchain/tracewell/internal/proof/item"
)

// Every item that a bridge has in hand takes some of one budget of memory, until it is settled. The shares are
// fixed, so that no kind of work waits for another.
const (
	memoryBudget = 304 << 20

	tipShare = 24 << 20
	// againShare is for blocks that were let go, and as much again for those that the peers have lost.
	againShare    = 8 << 20
	backfillShare = memoryBudget - tipShare - 2*againShare

	// HeapLimit is the limit to give the collector for one bridge: its budget, the
	// table and the calls under way, and room for garbage. journal/load-redesign.md has the measurements.
	HeapLimit = 384 << 20
)

// These are the memory that an item takes, beside that of its record.
const (
	// placedOverhead is its share of a lot that is queued at nine peers.
	placedOverhead = 650 + quorumOverhead
	// quorumOverhead is the part of that for the lot's signers, which are kept until its block is stored.
	quorumOverhead = 200
)

// heapOf returns the memory that a record takes, without its stub.
func heapOf(rec *item.Record) int {
	const record, part, blob = 112, 48, 56
	size := record
	for _, p := range rec.Parts {
		size += part + len(p.Data)
		for _, b := range p.Blobs {
			size += blob + len(b.Packed)
		}
	}
	return size
}

// A weight is what some items take of a [room].
type weight struct {
	// data is their size, wherever they are kept, and heap what they take in memory.
	data, heap int64
}

func (w weight) plus(v weight) weight  { return weight{w.data + v.data, w.heap + v.heap} }
func (w weight) minus(v weight) weight { return weight{w.data - v.data, w.heap - v.heap} }

// A room bounds the items that one kind of work has in hand. It is safe for concurrent use.
type room struct {
	size       weight
	data, heap *semaphore.Weighted
}

func newRoom(size weight) *room {
	return &room{size, semaphore.NewWeighted(size.data), semaphore.NewWeighted(size.heap)}
}

func (r *room) tryTake(w weight) bool {
	if !r.data.TryAcquire(w.data) {
		return false
	} else if r.heap.TryAcquire(w.heap) {
		return true
	}
	r.data.Release(w.data)
	return false
}

func (r *room) take(ctx context.Context, w weight) error {
	if err := r.data.Acquire(ctx, w.data); err != nil {
		return err
	}
	err := r.heap.Acquire(ctx, w.heap)
	if err != nil {
		r.data.Release(w.data)
	}
	return err
}

func (r *room) release(w weight) {
	r.data.Release(w.data)
	r.heap.Release(w.heap)
}

// reserve takes room for some items, and lets the placer know while they have to wait for it.
func (b *Bridge) reserve(ctx context.Context, r *room, w weight, p priority) error {
	if r.tryTake(w) {
		return nil
	}
	b.cramped[p].Add(1)
	defer b.cramped[p].Add(-1)
	return r.take(ctx, w)
}
