// Package pipeline runs work side by side and gives the results in order.
package pipeline

import (
	"context"
	"iter"

	"github.com/larchain/tracewell/internal/base/panics"
)

// Map yields f of each input, in the inputs' order. At most window results are
// in progress or waiting at a time. If the loop ends early, the calls in
// progress are cancelled and waited for. A call that panics ends the loop with that panic.
func Map[In, Out any](ctx context.Context, inputs iter.Seq[In], window int, f func(context.Context, In) Out) iter.Seq[Out] {
	return func(yield func(Out) bool) {
		var running panics.Group
		defer running.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()

		var queue []chan Out
		for in := range inputs {
			result := make(chan Out, 1)
			if ctx.Err() == nil {
				running.Go(func() {
					defer close(result)
					result <- f(ctx, in)
				})
			} else {
				result <- f(ctx, in) // it has nothing to wait for, and on a busy machine each hand-over takes milliseconds
			}
			if queue = append(queue, result); len(queue) < window {
				continue
			}
			if out, returned := <-queue[0]; !returned || !yield(out) {
				return
			}
			queue = queue[1:]
		}
		for _, result := range queue {
			if out, returned := <-result; !returned || !yield(out) {
				return
			}
		}
	}
}
