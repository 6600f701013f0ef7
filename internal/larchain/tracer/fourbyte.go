package tracer

import (
	"fmt"
	"maps"
	"slices"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/vm"
)

// fourByteTracer counts calls by their selector and the size of their arguments.
type fourByteTracer struct{}

func (*fourByteTracer) trace(w *writer, _ larchain.Hash, x *vm.Execution) {
	counts := map[string]uint64{}
	const entrySize = 80
	tick := func(work, bytes int) error { return w.tick(work, bytes+entrySize*len(counts)) }
	err := x.Rerun(vm.Hooks{Tick: tick, Enter: func(c *vm.Call) error {
		if len(c.Input) >= 4 && !c.Type.Creates() {
			counts[fmt.Sprintf("%#x-%d", c.Input[:4], len(c.Input)-4)]++
		}
		return nil
	}})
	if w.fail(err) != nil {
		return
	}
	w.raw("{")
	for _, key := range slices.Sorted(maps.Keys(counts)) {
		w.comma()
		w.name("", key)
		w.number(":", counts[key])
		if w.spill() != nil {
			return
		}
	}
	w.raw("}")
}
