package tracer

import (
	"context"
	"encoding/hex"
	"io"

	"github.com/larchain/tracewell/internal/larchain/vm"
)

// RunWithSteps is like [vm.Run], and writes to dst the lines of EIP-3155 as
// geth's "evm run --trace" does: one for each step, and one when a call ends.
func RunWithSteps(ctx context.Context, dst io.Writer, code, input []byte) (vm.Result, error) {
	w := newWriter(ctx, dst)
	endLine := func(failure error) error {
		if failure != nil {
			w.text(`,"error":`, failure.Error())
		}
		w.raw("}\n")
		return w.spill()
	}
	step := func(s *vm.Step) error {
		w.number(`{"pc":`, uint64(s.PC))
		w.number(`,"op":`, uint64(s.Op))
		w.quantity(`,"gas":`, s.Gas)
		w.quantity(`,"gasCost":`, s.Cost)
		w.number(`,"memSize":`, uint64(len(s.Memory)))
		writeStack(w, s.Stack)
		w.number(`,"depth":`, uint64(s.Depth))
		w.name(`,"refund":0,"opName":`, s.Op.String())
		return endLine(s.Err)
	}
	result, err := vm.Run(code, input, vm.Hooks{Step: step, Fault: step, Exit: func(r *vm.Result) error {
		w.name(`{"output":`, hex.EncodeToString(r.Output))
		w.quantity(`,"gasUsed":`, r.GasUsed)
		return endLine(r.Err)
	}})
	if err != nil {
		return result, err
	}
	return result, w.flush()
}
