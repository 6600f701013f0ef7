package query

import (
	"context"
	"slices"
)

// Progress is how far a call of [Backend.Replay] has come.
type Progress struct {
	// Ran of the block's Of transactions are verified.
	Ran, Of int
	// Block returns the block with those. Any goroutine may call it.
	Block func() *Block
}

type reporterKey struct{}

// Reporter returns what a [Backend.Replay] with this context may tell of its progress, or nil if nobody listens.
func Reporter(ctx context.Context) func(Progress) {
	report, _ := ctx.Value(reporterKey{}).(func(Progress))
	return report
}

type arrivingKey struct{}

// OnArriving returns a context in which [Cached] calls f whenever more of a block that it waits for has come. F must not block.
func OnArriving(ctx context.Context, f func()) context.Context {
	return context.WithValue(ctx, arrivingKey{}, f)
}

// serves reports whether a waiter that cannot wait for the rest is to take what has come.
func (p Progress) serves(w *waiter) bool { return w.overdue && w.txs > 0 && w.txs <= p.Ran }

// worthAwaiting reports whether an overdue waiter had better stay than fetch its transactions afresh: it needs
// much of the block, so the two fetches would halve the line, or its part is coming at a pace that is enough.
func (p Progress) worthAwaiting(w *waiter) bool {
	return p.Ran > 0 && (w.txs > p.Of/4 || p.Ran*softTimeoutShare >= w.txs)
}

// advanced notes a flight's progress, and wakes the waiters if that serves one.
func (c *cache) advanced(e *entry, f *flight, p Progress) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, w := range f.waiters {
		if arriving, ok := w.ctx.Value(arrivingKey{}).(func()); ok {
			arriving()
		}
	}
	if f.progress = p; slices.ContainsFunc(f.waiters, p.serves) {
		e.wake()
	}
}
