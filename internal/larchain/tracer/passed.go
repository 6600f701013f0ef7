package tracer

import (
	"bytes"
	"slices"

	"github.com/holiman/uint256"

	"github.com/larchain/tracewell/internal/larchain/vm"
)

// FailsLikeLastCall reports whether a frame reverted with the same output as its last call failed with.
// That alone shows no cause: the frame may have caught that failure, and then failed for a reason of its own.
func (f *Frame) FailsLikeLastCall() bool {
	if len(f.Calls) == 0 || f.Error != vm.ErrReverted.Error() {
		return false
	}
	last := f.Calls[len(f.Calls)-1]
	return last.Error != "" && bytes.Equal(last.Output, f.Output)
}

// markPassedUp finds, among all of a transaction's frames in the order in which they began, those that revert with the
// memory to which they copied their last call's failure. That is how compilers pass on a failure that is not caught.
func markPassedUp(x *vm.Execution, frames []*Frame, tick func(work, bytes int) error) error {
	if !slices.ContainsFunc(frames, (*Frame).FailsLikeLastCall) {
		return nil
	}
	var (
		open []*Frame
		// copied is where the running frame has put return data since its last call, if it has.
		copied    uint256.Int
		hasCopied bool
	)
	return x.Rerun(vm.Hooks{
		Tick: tick,
		Enter: func(*vm.Call) error {
			open, frames, hasCopied = append(open, frames[0]), frames[1:], false
			return nil
		},
		Exit: func(*vm.Result) error {
			open, hasCopied = open[:len(open)-1], false
			return nil
		},
		Step: func(s *vm.Step) error {
			switch f, top := open[len(open)-1], len(s.Stack)-1; {
			case top < 0:
			case s.Op == vm.RETURNDATACOPY:
				copied, hasCopied = s.Stack[top], true
			case s.Op == vm.REVERT:
				f.PassedUp = hasCopied && copied == s.Stack[top] && f.FailsLikeLastCall()
			case s.Op == vm.SLOAD || s.Op == vm.SSTORE:
				hasCopied = false // it has gone on with other work
			}
			return nil
		},
	})
}
