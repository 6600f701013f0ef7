package bridge

import (
	"context"
	"slices"
	"sync"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A rescan reads blocks again, to offer the locators of some shards or of all. The zero one reads nothing.
type rescan struct {
	shards []item.Shard // in order
	all    bool
	// unread has the blocks that it has yet to read.
	unread blockset.Set
}

func (r rescan) wants(shard item.Shard) bool {
	_, found := slices.BinarySearch(r.shards, shard)
	return found || r.all
}

// rescans share one sweep, which goes from the newest blocks back and then round again. One pass can take days, so a
// later loss joins it where it stands. It is safe for concurrent use.
type rescans struct {
	added chan struct{}

	mu   sync.Mutex
	open []rescan
	// below is the block at which the last stretch began, or zero.
	below uint64
}

func newRescans() *rescans { return &rescans{added: make(chan struct{}, 1)} }

func (q *rescans) add(r rescan) {
	if len(r.shards) > 0 || r.all {
		q.mu.Lock()
		defer q.mu.Unlock()
		if r.all { // it does the work of the others, which keeps them few
			q.open = nil
		}
		q.open = append(q.open, r)
		beat.Signal(q.added)
	}
}

// next takes the sweep's next stretch of blocks, and returns the rescans that it serves. Those are none if all are done.
func (q *rescans) next() (blocks blockset.Set, served []rescan) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.open = slices.DeleteFunc(q.open, func(r rescan) bool { return len(r.unread) == 0 })
	var unread blockset.Set
	for _, r := range q.open {
		unread = unread.Union(r.unread)
	}
	end := unread.Within(blockset.Range{To: q.below}).Span().To
	if end == 0 {
		end = unread.Span().To
	}
	q.below = end - min(end, maxStretch)
	blocks = unread.Within(blockset.Range{From: q.below, To: end})
	for i, r := range q.open {
		if r.unread.Overlaps(blocks) {
			served, q.open[i].unread = append(served, r), r.unread.Minus(blocks)
		}
	}
	return blocks, served
}

// run sweeps until ctx ends.
func (q *rescans) run(ctx context.Context, l *lane) error {
	for {
		blocks, served := q.next()
		if len(served) == 0 {
			select {
			case <-ctx.Done():
				return ctx.Err()
			case <-q.added:
			}
		} else if err := l.publish(ctx, l.newBacklog(blocks), func(key item.Key) bool {
			return key.Kind == item.Locator && slices.ContainsFunc(served, func(r rescan) bool { return r.wants(l.sharding.Of(key)) })
		}); err != nil {
			return err
		}
	}
}
