package calltree

import (
	"bytes"
	"slices"

	"github.com/larchain/tracewell/internal/chain"
)

// FailsLikeACall reports whether a frame reverted with the output of a failure below it, that no other failure lies above.
// That alone shows no cause: the frame may have caught that failure, and then failed for a reason of its own.
func (f *Frame) FailsLikeACall() bool { return f.failsLikeAny(f.Calls) }

func (f *Frame) failsLikeAny(calls []*Frame) bool {
	return slices.ContainsFunc(calls, func(c *Frame) bool { return f.failsLike(c) || c.Error == "" && f.failsLikeAny(c.Calls) })
}

func (f *Frame) failsLikeLastCall() bool {
	return len(f.Calls) > 0 && f.failsLike(f.Calls[len(f.Calls)-1])
}

func (f *Frame) failsLike(call *Frame) bool {
	return f.Error == chain.ErrReverted.Error() && call.Error != "" && bytes.Equal(call.Output, f.Output)
}

// A span is a part of a frame's memory.
type span struct{ at, size uint64 }

func (s span) overlaps(t span) bool { return max(s.at, t.at) < min(s.at+s.size, t.at+t.size) }

// operand returns the word that lies depth below the top of a step's stack, as a place or a size in memory.
func operand(s *chain.Step, depth int) uint64 { return s.Stack[len(s.Stack)-1-depth].Uint64() }

// written returns the memory that a step other than a call writes to.
func written(s *chain.Step) span {
	switch s.Op {
	case chain.MSTORE:
		return span{operand(s, 0), 32}
	case chain.MSTORE8:
		return span{operand(s, 0), 1}
	case chain.CALLDATACOPY, chain.CODECOPY, chain.RETURNDATACOPY, chain.MCOPY:
		return span{operand(s, 0), operand(s, 2)}
	case chain.EXTCODECOPY:
		return span{operand(s, 1), operand(s, 3)}
	default:
		return span{}
	}
}

// markPassedUp finds, among all of a transaction's frames in the order in which they began, those that revert with a
// whole and untouched copy of their last call's failure. That is how compilers pass on a failure that is not caught.
func markPassedUp(x *chain.Execution, frames []*Frame, tick func(work, bytes int) error) error {
	if !slices.ContainsFunc(frames, (*Frame).failsLikeLastCall) {
		return nil
	}
	var (
		open []*Frame
		// copied is where the running frame has its last call's return data, if it has.
		copied    span
		hasCopied bool
	)
	return x.Rerun(chain.Hooks{
		Tick: tick,
		Enter: func(*chain.Call) error {
			open, frames, hasCopied = append(open, frames[0]), frames[1:], false
			return nil
		},
		Exit: func(*chain.Result) error {
			open, hasCopied = open[:len(open)-1], false
			return nil
		},
		Step: func(s *chain.Step) error {
			switch f, runs := open[len(open)-1], s.Err == nil; {
			case !runs:
			case s.Op == chain.RETURNDATACOPY && written(s).size == uint64(len(s.ReturnData)):
				copied, hasCopied = written(s), true
			case s.Op == chain.REVERT:
				f.PassedUp = hasCopied && copied.at == operand(s, 0) && f.failsLikeLastCall()
			case s.Op == chain.SLOAD || s.Op == chain.SSTORE || copied.overlaps(written(s)):
				hasCopied = false // it has gone on with other work
			}
			return nil
		},
	})
}
