// Package pipeline runs work side by side and gives the results in order.
package pipeline

import (
	"context"
	"iter"
	"sync"
)

// Map yields f of each input, in the inputs' order. At most window results are
// in progress or waiting at a time. If the loop ends early, the calls in
// progress are cancelled and waited for.
func Map[In, Out any](ctx context.Context, inputs iter.Seq[In], window int, f func(context.Context, In) Out) iter.Seq[Out] {
	return func(yield func(Out) bool) {
		var running sync.WaitGroup
		defer running.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()

		var queue []chan Out
		for in := range inputs {
			result := make(chan Out, 1)
			if ctx.Err() == nil {
				running.Go(func() { result <- f(ctx, in) })
			} else {
				result <- f(ctx, in) // it has nothing to wait for, and on a busy machine each hand-over takes milliseconds
			}
			if queue = append(queue, result); len(queue) < window {
				continue
			}
			if !yield(<-queue[0]) {
				return
			}
			queue = queue[1:]
		}
		for _, result := range queue {
			if !yield(<-result) {
				return
			}
		}
	}
}
