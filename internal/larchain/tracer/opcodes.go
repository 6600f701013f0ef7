package tracer

import (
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

// appendPreimage appends what a step that is paid for will hash, unless it is no KECCAK256 or its data is far.
// Memory has yet to grow.
func appendPreimage(to []byte, s *vm.Step) ([]byte, bool) {
	if s.Op != vm.KECCAK256 || s.Err != nil {
		return to, false
	}
	offset, size := &s.Stack[len(s.Stack)-1], &s.Stack[len(s.Stack)-2]
	if isFar(s, offset, size) {
		return to, false
	}
	data := s.Memory[min(offset.Uint64(), uint64(len(s.Memory))):]
	data = data[:min(size.Uint64(), uint64(len(data)))]
	return append(append(to, data...), make([]byte, int(size.Uint64())-len(data))...), true
}

// preimageTracer writes what each KECCAK256 hashed, by its hash.
type preimageTracer struct{}

func (*preimageTracer) trace(w *writer, _ larchain.Hash, x *vm.Execution) {
	const hashSize = len(larchain.Hash{})
	preimages := newSortedSet(w) // each after its hash
	defer preimages.close()
	record := make([]byte, hashSize)
	err := x.Rerun(vm.Hooks{Tick: w.tick, Step: func(s *vm.Step) error {
		var hashes bool
		if record, hashes = appendPreimage(record[:hashSize], s); !hashes {
			return nil
		}
		hash := vm.Keccak(record[hashSize:])
		copy(record, hash[:])
		return preimages.add(record)
	}})
	if w.fail(err) != nil {
		return
	}
	w.raw("{")
	for record := range preimages.all() {
		w.comma()
		w.hex("", record[:hashSize])
		w.hex(":", record[hashSize:])
		if w.spill() != nil {
			return
		}
	}
	w.raw("}")
}
