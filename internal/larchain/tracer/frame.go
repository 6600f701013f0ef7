package tracer

import (
	"iter"

	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/chain/calltree"
	"github.com/larchain/tracewell/internal/larchain/vm"
)

// Frame is [calltree.Frame].
type Frame = calltree.Frame

// frames is [calltree.Stream] within a writer's budget. It leaves any failure in w.
func frames(w *writer, x *vm.Execution, onlyTop bool) iter.Seq[*Frame] {
	expect := func(bytes int) error {
		if w.err != nil {
			return w.err
		}
		return w.task.Expect(bytes + cap(w.buf))
	}
	return func(yield func(*Frame) bool) {
		for f, err := range calltree.Stream(x.Plain(chain.Hash{}), onlyTop, expect, w.tick) {
			if err != nil {
				_ = w.fail(err)
			} else if !yield(f) {
				return
			}
		}
	}
}
