package tracer

import (
	"github.com/larchain/tracewell/internal/chain/calltree"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/vm"
)

// callTracer writes the call tree.
type callTracer struct {
	OnlyTopCall bool `json:"onlyTopCall"`
	WithLog     bool `json:"withLog"`
}

func (t *callTracer) trace(w *writer, _ larchain.Hash, x *vm.Execution) {
	writeTree(w, x, t.OnlyTopCall, func(*Frame) {}, func(f *Frame) {
		if t.WithLog && len(f.Logs) > 0 {
			writeLogs(w, f.Logs)
		}
		if f.Value != nil {
			w.word(`,"value":`, f.Value)
		}
	})
}

// writeTree writes nested frames. Two functions add members before and after a frame's calls.
func writeTree(w *writer, x *vm.Execution, onlyTop bool, before, after func(*Frame)) {
	var open []*Frame
	closeTo := func(depth int) {
		for ; len(open) > depth; open = open[:len(open)-1] {
			f := open[len(open)-1]
			if f.CallCount > 0 {
				w.raw("]")
			}
			after(f)
			w.name(`,"type":`, f.Type.String())
			w.raw("}")
		}
	}
	for f := range frames(w, x, onlyTop) {
		if closeTo(f.Depth); f.Depth > 0 {
			w.comma()
		}
		beginFrame(w, f)
		if before(f); f.CallCount > 0 {
			w.raw(`,"calls":[`)
		}
		if w.spill() != nil {
			return
		}
		f.Input, f.Output, f.RevertReason = nil, nil, "" // it may outlive its page
		open = append(open, f)
	}
	closeTo(0)
}

// beginFrame writes a frame's request and outcome.
func beginFrame(w *writer, f *Frame) {
	w.hex(`{"from":`, f.From[:])
	w.quantity(`,"gas":`, f.Gas)
	w.quantity(`,"gasUsed":`, f.GasUsed)
	if f.Error == "" || !f.Type.Creates() {
		w.hex(`,"to":`, f.To[:])
	}
	w.hex(`,"input":`, f.Input)
	if len(f.Output) > 0 {
		w.hex(`,"output":`, f.Output)
	}
	if f.Error != "" {
		w.text(`,"error":`, f.Error)
	}
	if f.RevertReason != "" {
		w.text(`,"revertReason":`, f.RevertReason)
	}
}

func writeLogs(w *writer, logs []calltree.Log) {
	w.raw(`,"logs":[`)
	for _, l := range logs {
		w.comma()
		w.hex(`{"address":`, l.Address[:])
		w.hashes(`,"topics":`, l.Topics)
		w.hex(`,"data":`, l.Data)
		w.quantity(`,"index":`, uint64(l.Index))
		w.quantity(`,"position":`, uint64(l.Position))
		w.raw("}")
		if w.spill() != nil {
			return
		}
	}
	w.raw("]")
}
