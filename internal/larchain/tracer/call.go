package tracer

import (
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/vm"
)

// callTracer writes the call tree.
type callTracer struct {
	OnlyTopCall bool `json:"onlyTopCall"`
	WithLog     bool `json:"withLog"`
}

func (t *callTracer) trace(w *writer, _ larchain.Hash, x *vm.Execution) error {
	top, err := collect(x, t.OnlyTopCall)
	if err != nil {
		return err
	}
	return t.writeFrame(w, top)
}

func (t *callTracer) writeFrame(w *writer, f *Frame) error {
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
	if len(f.Calls) > 0 {
		w.raw(`,"calls":[`)
		for _, child := range f.Calls {
			w.comma()
			if err := t.writeFrame(w, child); err != nil {
				return err
			}
		}
		w.raw("]")
	}
	if t.WithLog && len(f.Logs) > 0 {
		if err := writeLogs(w, f.Logs); err != nil {
			return err
		}
	}
	if f.Value != nil {
		w.word(`,"value":`, f.Value)
	}
	w.name(`,"type":`, f.Type.String())
	w.raw("}")
	return w.spill()
}

func writeLogs(w *writer, logs []Log) error {
	w.raw(`,"logs":[`)
	for _, l := range logs {
		w.comma()
		w.hex(`{"address":`, l.Address[:])
		w.hashes(`,"topics":`, l.Topics)
		w.hex(`,"data":`, l.Data)
		w.quantity(`,"index":`, uint64(l.Index))
		w.quantity(`,"position":`, uint64(l.Position))
		w.raw("}")
		if err := w.spill(); err != nil {
			return err
		}
	}
	w.raw("]")
	return nil
}
