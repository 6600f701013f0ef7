package tracer

import (
	"encoding/json"
	"errors"
	"maps"
	"slices"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/vm"
)

// noopTracer writes an empty object.
type noopTracer struct{}

func (*noopTracer) trace(w *writer, _ larchain.Hash, _ *vm.Execution) { w.raw("{}") }

// muxTracer writes the traces of several tracers, by name. Its options are theirs, by name.
type muxTracer struct{ tracers []*Tracer }

func (t *muxTracer) UnmarshalJSON(text []byte) error {
	var configs map[string]json.RawMessage
	if err := json.Unmarshal(text, &configs); err != nil {
		return err
	}
	delete(configs, "timeout")
	for _, name := range slices.Sorted(maps.Keys(configs)) {
		if canonical(name) == "muxTracer" || slices.ContainsFunc(t.tracers, func(other *Tracer) bool { return other.name == canonical(name) }) {
			return errors.New("muxTracer takes each other tracer once")
		}
		inner, err := New(name, configs[name])
		if err != nil {
			return err
		}
		if inner.Timeout != 0 {
			return errors.New("give muxTracer one timeout for all its tracers")
		}
		t.tracers = append(t.tracers, inner)
	}
	return nil
}

func (t *muxTracer) trace(w *writer, blockHash larchain.Hash, x *vm.Execution) {
	w.raw("{")
	for _, inner := range t.tracers {
		w.comma()
		w.name("", inner.name)
		w.raw(":")
		inner.format.trace(w, blockHash, x)
	}
	w.raw("}")
}
