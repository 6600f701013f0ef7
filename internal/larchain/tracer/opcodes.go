package tracer

import (
	"bytes"
	"maps"
	"slices"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/vm"
)

// opcountTracer counts the steps.
type opcountTracer struct{}

func (*opcountTracer) trace(w *writer, _ larchain.Hash, x *vm.Execution) {
	var steps uint64
	if w.fail(x.Rerun(vm.Hooks{Tick: w.tick, Step: func(*vm.Step) error { steps++; return nil }})) == nil {
		w.number("", steps)
	}
}

// A gramTracer counts each run of one, two or three opcodes, in order of first appearance. As in geth,
// a longer run is not counted at a change of depth, and a trigram after one starts with empty names.
type gramTracer struct{ length int }

func (t *gramTracer) trace(w *writer, _ larchain.Hash, x *vm.Execution) {
	// A gram has gramBits for each opcode, which hold one more than it, or zero for none.
	type gram uint32
	const gramBits, entrySize = 9, 64
	var (
		order  []gram
		counts = map[gram]uint64{}
		last   gram
		depth  int
	)
	err := x.Rerun(vm.Hooks{Tick: w.tick, Step: func(s *vm.Step) error {
		last = (last<<gramBits + 1 + gram(s.Op)) & (1<<(t.length*gramBits) - 1)
		if t.length > 1 && s.Depth != depth {
			if depth = s.Depth; t.length == 3 {
				last = 0
			}
		} else if counts[last]++; len(counts) > len(order) {
			order, w.kept = append(order, last), w.kept+entrySize
		}
		return nil
	}})
	if w.fail(err) != nil {
		return
	}
	w.raw("{")
	for _, g := range order {
		w.comma()
		w.raw(`"`)
		for i := t.length - 1; i >= 0; i-- {
			if op := g >> (i * gramBits) % (1 << gramBits); op > 0 {
				w.raw(vm.Op(op - 1).String())
			}
			w.raw("-"[:min(i, 1)])
		}
		w.number(`":`, counts[g])
		if w.spill() != nil {
			return
		}
	}
	w.raw("}")
}

// preimage returns what a KECCAK256 will hash. The step is paid for, but memory has yet to grow.
func preimage(s *vm.Step) []byte {
	data := make([]byte, s.Stack[len(s.Stack)-2].Uint64())
	if offset := &s.Stack[len(s.Stack)-1]; offset.LtUint64(uint64(len(s.Memory))) {
		copy(data, s.Memory[offset.Uint64():])
	}
	return data
}

// preimageTracer writes what each KECCAK256 hashed, by its hash.
type preimageTracer struct{}

func (*preimageTracer) trace(w *writer, _ larchain.Hash, x *vm.Execution) {
	preimages := map[larchain.Hash][]byte{}
	err := x.Rerun(vm.Hooks{Tick: w.tick, Step: func(s *vm.Step) error {
		if paid := s.Err == nil; s.Op != vm.KECCAK256 || !paid {
			return nil
		}
		data := preimage(s)
		if hash := vm.Keccak(data); preimages[hash] == nil {
			preimages[hash], w.kept = data, w.kept+entrySize+len(data)
		}
		return nil
	}})
	if w.fail(err) != nil {
		return
	}
	w.raw("{")
	for _, hash := range slices.SortedFunc(maps.Keys(preimages), func(a, b larchain.Hash) int { return bytes.Compare(a[:], b[:]) }) {
		w.comma()
		w.hex("", hash[:])
		w.hex(":", preimages[hash])
		if w.spill() != nil {
			return
		}
	}
	w.raw("}")
}
