package vm

import (
	"slices"

	"github.com/holiman/uint256"

	"github.com/larchain/tracewell/internal/larchain"
)

// A Taint follows the words that a run computes from keys whose values are only guessed. Guessed slots must read as empty.
type Taint struct {
	// Guessed is asked of a slot after the run has read it, and of an account perhaps before.
	Guessed func(larchain.Key) bool
	frames  []taintedFrame
}

// A taintedFrame marks a call's words that depend on a guess: on its stack, and in memory from low up to high.
type taintedFrame struct {
	stack     []bool
	low, high uint64
}

// Shows takes each step of a run. It reports whether a guess may have any other effect from there on
// than on the words that go into guessed slots, and on their gas, which can only be less.
func (t *Taint) Shows(s *Step) bool {
	for len(t.frames) <= s.Depth {
		t.frames = append(t.frames, taintedFrame{})
	}
	t.frames = t.frames[:s.Depth+1]
	f, top, spec := &t.frames[s.Depth], len(s.Stack), specs[s.Op]
	if top < spec.pops {
		return false
	}
	bottom := top - spec.pops
	tainted := slices.Contains(f.stack[bottom:], true)
	operand := func(i int) *uint256.Int { return &s.Stack[top-1-i] }
	account := func(i int) bool { return t.Guessed(larchain.AccountKey(operand(i).Bytes20())) }
	slot := func() bool { return t.Guessed(larchain.SlotKey(s.Address, operand(0).Bytes32())) }
	switch op := s.Op; {
	case s.Err != nil:
		return tainted
	case DUP1 <= op && op <= DUP16:
		f.stack = append(f.stack, f.stack[bottom])
		return false
	case SWAP1 <= op && op <= SWAP16:
		f.stack[bottom], f.stack[top-1] = f.stack[top-1], f.stack[bottom]
		return false
	case op == POP || op <= CLZ && op != EXP: // arithmetic, at a fixed price
	case op == MSTORE && !f.stack[top-1]:
		if tainted {
			f.mark(operand(0).Uint64())
		}
	case op == SSTORE && !f.stack[top-1] && slot():
		if operand(1).IsZero() { // to leave a slot empty costs less than to clear it
			return true
		}
	case tainted:
		return true
	case op == SLOAD:
		tainted = slot()
	case op == BALANCE || op == EXTCODESIZE || op == EXTCODEHASH:
		tainted = account(0)
	case op == MLOAD:
		tainted = f.overlaps(operand(0).Uint64(), 32)
	case op == KECCAK256:
		tainted = f.overlaps(operand(0).Uint64(), operand(1).Uint64())
	case op == EXTCODECOPY && account(0), (hasValue(op) || op == DELEGATECALL || op == STATICCALL) && account(1):
		return true
	case f.high > 0 && (op == MCOPY || op >= LOG0): // all from there on read memory
		return true
	}
	if f.stack = f.stack[:bottom]; spec.pushes > 0 {
		f.stack = append(f.stack, tainted)
	}
	return false
}

func (f *taintedFrame) mark(offset uint64) {
	if f.high == 0 {
		f.low = offset
	}
	f.low, f.high = min(f.low, offset), max(f.high, offset+32)
}

func (f *taintedFrame) overlaps(offset, size uint64) bool {
	return offset < f.high && offset+size > f.low
}
