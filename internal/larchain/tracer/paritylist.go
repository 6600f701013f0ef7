package tracer

import (
	"context"
	"io"

	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/larchain/vm"
)

// A ParityList streams the list that trace_filter gives: some frames of many transactions. It fails as [Tracer.Write] does.
type ParityList struct {
	w *writer
	t flatCallTracer
}

// NewParityList starts a list of the frames that pick accepts.
func NewParityList(ctx context.Context, dst io.Writer, pick func(*Frame) bool) *ParityList {
	l := &ParityList{newWriter(ctx, dst), flatCallTracer{ConvertParityErrors: true, parity: true, pick: pick}}
	l.w.raw("[")
	return l
}

// Add offers each frame of a transaction, parents first.
func (l *ParityList) Add(x *chain.Execution) error {
	l.t.writeFrames(l.w, x.BlockHash, vm.Of(x))
	return l.w.spill()
}

// Close ends the list.
func (l *ParityList) Close() error {
	l.w.raw("]")
	return l.w.flush()
}
