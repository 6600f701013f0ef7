package tracer

import (
	"bytes"
	"errors"
	"slices"
	"sort"

	"github.com/holiman/uint256"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/vm"
)

// structLogger writes each step as it runs, so its memory does not grow with
// the size of the trace.
type structLogger struct {
	EnableMemory     bool `json:"enableMemory"`
	EnableReturnData bool `json:"enableReturnData"`
	DisableStack     bool `json:"disableStack"`
	DisableStorage   bool `json:"disableStorage"`
	// Steps end once they have taken more than Limit bytes. Zero is no bound.
	Limit uint32 `json:"limit"`
}

var errCut = errors.New("steps cut short")

func (t *structLogger) trace(w *writer, _ larchain.Hash, x *vm.Execution) {
	output, err := x.Output(vm.Hooks{Tick: w.tick})
	if w.fail(err) != nil {
		return
	}
	w.number(`{"gas":`, x.Receipt.GasUsed)
	if x.Receipt.Failed {
		w.raw(`,"failed":true`)
	} else {
		w.raw(`,"failed":false`)
	}
	w.hex(`,"returnValue":`, output)
	w.raw(`,"structLogs":[`)
	storage := map[larchain.Address]seenSlots{}
	size := int64(0)
	err = x.Rerun(vm.Hooks{Tick: w.tick, Step: func(s *vm.Step) error {
		if t.Limit != 0 && size > int64(t.Limit) {
			return errCut
		}
		w.comma()
		start := w.size()
		t.writeStep(w, s, storage)
		size += w.size() - start
		return w.spill()
	}})
	if errors.Is(err, errCut) {
		w.raw(`],"truncated":true}`)
	} else if w.fail(err) == nil {
		w.raw("]}")
	}
}

func (t *structLogger) writeStep(w *writer, s *vm.Step, storage map[larchain.Address]seenSlots) {
	w.number(`{"pc":`, uint64(s.PC))
	w.name(`,"op":`, s.Op.String())
	w.number(`,"gas":`, s.Gas)
	w.number(`,"gasCost":`, s.Cost)
	w.number(`,"depth":`, uint64(s.Depth))
	if s.Err != nil {
		w.text(`,"error":`, s.Err.Error())
	}
	if !t.DisableStack {
		writeStack(w, s.Stack)
	}
	if t.EnableReturnData && len(s.ReturnData) > 0 {
		w.hex(`,"returnData":`, s.ReturnData)
	}
	if t.EnableMemory && len(s.Memory) > 0 {
		before := `,"memory":[`
		for word := range slices.Chunk(s.Memory, 32) {
			w.hex(before, word)
			before = ","
			_ = w.spill() // reported after the step
		}
		w.raw("]")
	}
	if !t.DisableStorage && s.Err == nil && (s.Op == vm.SLOAD || s.Op == vm.SSTORE) {
		seen := storage[s.Address].with(s.Stack[len(s.Stack)-1].Bytes32(), s.Word)
		w.kept += cap(seen) - cap(storage[s.Address])
		storage[s.Address] = seen
		w.raw(`,"storage":{`)
		w.buf = append(w.buf, seen[1:]...)
		w.raw("}")
	}
	w.raw("}")
}

func writeStack(w *writer, stack []uint256.Int) {
	w.raw(`,"stack":[`)
	before := ""
	for i := range stack {
		w.word(before, &stack[i])
		before = ","
	}
	w.raw("]")
}

// seenSlots is the JSON of the slots that steps have shown for one contract:
// sorted entries of one width, each after a comma. Every SLOAD and SSTORE
// repeats them all, so they are kept ready to copy.
type seenSlots []byte

func (s seenSlots) with(slot, value larchain.Hash) seenSlots {
	const (
		keyWidth = len(`,"0x":`) + 64
		width    = keyWidth + len(`"0x"`) + 64
	)
	entry := append(larchain.AppendHex(append(make([]byte, 0, width), `,"`...), slot[:]), `":"`...)
	entry = append(larchain.AppendHex(entry, value[:]), '"')
	i, found := sort.Find(len(s)/width, func(i int) int {
		return bytes.Compare(entry[:keyWidth], s[i*width:][:keyWidth])
	})
	if found {
		copy(s[i*width:], entry)
		return s
	}
	return slices.Insert(s, i*width, entry...)
}
