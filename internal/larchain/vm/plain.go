package vm

import (
	"encoding/binary"

	"github.com/holiman/uint256"
)

// Over nine in ten instructions that run are plain: they have a fixed price,
// and need nothing outside their frame. They have a loop of their own, which
// keeps its state in registers. It leaves all tracing to machine.step, and every
// failure but one: nothing outside the frame sees a plain instruction, so the
// loop runs it first, and then finds whether the frame could pay.
//
// Over half of them are DUP, SWAP, PUSH2, POP and PUSH1. The loop tests for those
// in turn, since processors predict that better than the jump of a table.

// Those cases have their prices as constants, which spares a load.
const gasQuick, gasPop, gasJump, gasJumpIf, gasJumpDest = 3, 2, 8, 10, 1

// A kind is a case of that loop, for the other instructions. Unlike opcodes,
// kinds are dense, so the compiler makes a jump table of them.
type kind uint8

const (
	kindPush0 kind = iota
	kindPush
	kindJumpDest
	kindJump
	kindJumpIf
	kindMemory
	kindAdd
	kindSub
	kindLess
	kindGreater
	kindEqual
	kindIsZero
	kindAnd
	kindOr
	kindXor
	kindNot
	kindCompute // by frame.compute
	kindCommon  // tested for in turn
	kindNone
)

// plainKind and plainGas are what the loop needs of each opcode's spec. As two
// tables, each takes it one load.
var plainKind, plainGas = func() (kindOf [256]kind, gasOf [256]int64) {
	kinds := map[Op]kind{
		PUSH0: kindPush0, PUSH1: kindCommon, PUSH2: kindCommon, POP: kindCommon, JUMPDEST: kindJumpDest, JUMP: kindJump,
		JUMPI: kindJumpIf, MLOAD: kindMemory, MSTORE: kindMemory, ADD: kindAdd, SUB: kindSub, LT: kindLess,
		GT: kindGreater, EQ: kindEqual, ISZERO: kindIsZero, AND: kindAnd, OR: kindOr, XOR: kindXor, NOT: kindNot,
	}
	for op := PUSH2 + 1; op <= PUSH32; op++ {
		kinds[op] = kindPush
	}
	for _, op := range computed {
		kinds[op] = kindCompute
	}
	for n := range Op(16) {
		kinds[DUP1+n], kinds[SWAP1+n] = kindCommon, kindCommon
	}
	for op, s := range specs {
		kindOf[op], gasOf[op] = kindNone, int64(s.gas)
		if k, ok := kinds[Op(op)]; ok {
			kindOf[op] = k
		}
	}
	return kindOf, gasOf
}()

// stepPlain runs one plain instruction that is paid for, by giving the loop
// just enough code and gas for it. It finishes the two cases that the loop
// gives up on.
func (f *frame) stepPlain(op Op) error {
	left, end := f.gas, f.pc+1+operandSize(op)
	f.gas = specs[op].gas
	f.runPlain(f.code.bytes[:min(end, len(f.code.bytes))])
	ran := f.gas == 0
	f.gas = left
	switch {
	case ran:
	case op == JUMP || op == JUMPI:
		f.height -= specs[op].pops
		return errJump
	default: // a PUSH near either end of the code
		var operand [32]byte
		copy(operand[:], f.code.bytes[f.pc+1:])
		f.push().SetBytes(operand[:operandSize(op)])
		f.pc = end
	}
	return nil
}

// runPlain runs instructions until one is not plain or would fail, or a tick is due. That one is
// left untouched. It reports false if the frame ran out of gas before it.
func (f *frame) runPlain(code []byte) bool {
	aside := max(int64(f.gas)-tickWork, 0)
	pc, gas, height := uint(f.pc), int64(f.gas)-aside, uint(f.height)
	// An index below the stack wraps round, so one test covers both of its ends.
	stack := f.stack
	_ = stack[0] // so that the loop need not check for nil
	// This is for an index that is checked already, or not used.
	at := func(i uint) *uint256.Int { return &stack[i%maxStack] }
loop:
	for pc < uint(len(code)) && gas >= 0 {
		op := Op(code[pc])
		switch {
		case DUP1 <= op && op <= DUP16:
			from := height - 1 - (uint(op) - uint(DUP1))
			if height >= maxStack || from >= maxStack {
				break loop
			}
			move(&stack[height], &stack[from])
			pc, height, gas = pc+1, height+1, gas-gasQuick
		case SWAP1 <= op && op <= SWAP16:
			top, other := height-1, height-2-(uint(op)-uint(SWAP1))
			if top >= maxStack || other >= maxStack {
				break loop
			}
			x, y := &stack[top], &stack[other]
			x[0], y[0] = y[0], x[0]
			x[1], y[1] = y[1], x[1]
			x[2], y[2] = y[2], x[2]
			x[3], y[3] = y[3], x[3]
			pc, gas = pc+1, gas-gasQuick
		case op == PUSH2:
			if height >= maxStack || pc+3 >= uint(len(code)) {
				break loop
			}
			word := uint64(code[pc+1])<<8 | uint64(code[pc+2])
			pc, gas = pc+3, gas-gasQuick
			// Most are the target of a jump that comes next. If that surely succeeds, the word need not be pushed.
			switch next := Op(code[pc]); {
			case next == JUMPI && height > 0 && stack[height-1].IsZero():
				pc, height, gas = pc+1, height-1, gas-gasJumpIf
			case next == JUMPI && height > 0 && f.code.targets.hasAt(word):
				pc, height, gas = uint(word)+1, height-1, gas-gasJumpIf-gasJumpDest
			case next == JUMP && f.code.targets.hasAt(word):
				pc, gas = uint(word)+1, gas-gasJump-gasJumpDest
			default:
				stack[height].SetUint64(word)
				height++
			}
		case op == POP:
			if height == 0 {
				break loop
			}
			pc, height, gas = pc+1, height-1, gas-gasPop
		case op == PUSH1:
			if height >= maxStack || pc+1 >= uint(len(code)) {
				break loop
			}
			stack[height].SetUint64(uint64(code[pc+1]))
			pc, height, gas = pc+2, height+1, gas-gasQuick
		default:
			s := &specs[op]
			after := height + uint(s.pushes-s.pops)
			if height < uint(s.pops) || after > maxStack {
				break loop
			}
			x, y := at(height-1), at(height-2)
			switch plainKind[op] {
			case kindPush0:
				at(height).Clear()
			case kindPush:
				end := pc + 1 + uint(op-PUSH0)
				if end > uint(len(code)) || end < 32 {
					break loop
				}
				word, from, mask := at(height), (*[32]byte)(code[end-32:end]), &operandMasks[(op-PUSH1)%32]
				word[3] = binary.BigEndian.Uint64(from[0:]) & mask[3]
				word[2] = binary.BigEndian.Uint64(from[8:]) & mask[2]
				word[1] = binary.BigEndian.Uint64(from[16:]) & mask[1]
				word[0] = binary.BigEndian.Uint64(from[24:]) & mask[0]
				pc = end - 1
			case kindJumpDest:
			case kindJumpIf:
				if y.IsZero() {
					break
				}
				fallthrough
			case kindJump:
				if !f.code.targets.has(x) && !f.code.isTarget(x) {
					break loop
				}
				if pc, height, gas = uint(x[0]), after, gas-plainGas[op]; gas <= 0 {
					break loop
				}
				op = JUMPDEST // which is there, and runs now
			case kindMemory:
				if !f.hasWord(x) {
					price, ok := f.growForWord(x, gas-plainGas[op])
					if !ok {
						break loop
					}
					gas -= price
				}
				if word := f.memory[x[0] : x[0]+32]; op == MLOAD {
					x.SetBytes32(word)
				} else {
					y.PutUint256(word)
				}
			case kindAdd:
				y.Add(x, y)
			case kindSub:
				y.Sub(x, y)
			case kindLess:
				setFlag(y, x.Lt(y))
			case kindGreater:
				setFlag(y, y.Lt(x))
			case kindEqual:
				setFlag(y, x.Eq(y))
			case kindAnd:
				y.And(x, y)
			case kindOr:
				y.Or(x, y)
			case kindXor:
				y.Xor(x, y)
			case kindIsZero:
				setFlag(x, x.IsZero())
			case kindNot:
				x.Not(x)
			case kindCompute:
				f.height = int(height)
				f.compute(op)
			default:
				break loop
			}
			pc, height, gas = pc+1, after, gas-plainGas[op]
		}
	}
	gas += aside
	f.pc, f.gas, f.height = int(pc), uint64(max(gas, 0)), int(height)
	return gas >= 0
}

// move copies limb by limb: assigning a whole word would call memmove.
func move(z, x *uint256.Int) { z[0], z[1], z[2], z[3] = x[0], x[1], x[2], x[3] }

// hasWord reports whether memory already covers the word at offset.
func (f *frame) hasWord(offset *uint256.Int) bool {
	size := uint64(len(f.memory))
	return offset.IsUint64() && offset[0] < size && offset[0]+32 <= size
}

// growForWord makes memory cover the word at offset, and returns the price,
// unless that is over the gas to spare.
func (f *frame) growForWord(offset *uint256.Int, spare int64) (int64, bool) {
	size, fits := reach(offset, &uint256.Int{32})
	price, err := f.growthGas(size)
	if !fits || err != nil || int64(price) > spare {
		return 0, false
	}
	f.grow(size)
	return int64(price), true
}

// operandMasks keep the last 1 to 32 bytes of a word.
var operandMasks = func() (masks [32]uint256.Int) {
	for i := range masks {
		masks[i].Rsh(masks[i].SetAllOne(), uint(8*(31-i)))
	}
	return masks
}()
