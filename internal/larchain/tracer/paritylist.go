package tracer

import (
	"context"
	"io"
	"slices"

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

// WriteParityAt streams the frame that has a traceAddress, or null. It fails as [Tracer.Write] does.
func WriteParityAt(ctx context.Context, dst io.Writer, x *chain.Execution, address []int) error {
	w, t, found := newWriter(ctx, dst), parityTracer, false
	w.lastSent = '[' // so that no comma comes first
	t.at = func(path []int) bool {
		here := slices.Equal(path, address)
		found = found || here
		return here
	}
	if t.writeFrames(w, x.BlockHash, vm.Of(x)); !found {
		w.raw("null")
	}
	return w.flush()
}
