package vm

import "github.com/holiman/uint256"

// Over nine in ten instructions that run are plain: they have a fixed price,
// and need nothing outside their frame. They have a loop of their own. It calls
// no function that is not inlined, so its state stays in registers, and it
// leaves all tracing to machine.step, and every failure but one: nothing outside
// the frame sees a plain instruction, so the loop may run on into debt, and look
// at its gas only when it jumps or stops.

// A kind is a case of that loop. Unlike opcodes, kinds are dense, so the
// compiler makes a jump table of them.
type kind uint8

const (
	kindPush0 kind = iota
	kindPush1
	kindPush2
	kindPush
	kindDup
	kindSwap
	kindPop
	kindJumpDest
	kindJump
	kindJumpIf
	kindLoad
	kindStore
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
	kindNone
)

// plainKind and plainGas are what the loop needs of each opcode's spec. As two
// tables, each takes it one load.
var plainKind, plainGas = func() (kindOf [256]kind, gasOf [256]int64) {
	kinds := map[Op]kind{
		PUSH0: kindPush0, PUSH1: kindPush1, PUSH2: kindPush2, POP: kindPop, JUMPDEST: kindJumpDest, JUMP: kindJump,
		JUMPI: kindJumpIf, MLOAD: kindLoad, MSTORE: kindStore, ADD: kindAdd, SUB: kindSub, LT: kindLess,
		GT: kindGreater, EQ: kindEqual, ISZERO: kindIsZero, AND: kindAnd, OR: kindOr, XOR: kindXor, NOT: kindNot,
	}
	for op := PUSH2 + 1; op <= PUSH32; op++ {
		kinds[op] = kindPush
	}
	for _, op := range computed {
		kinds[op] = kindCompute
	}
	for n := range Op(16) {
		kinds[DUP1+n], kinds[SWAP1+n] = kindDup, kindSwap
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
	left, end := f.gas, f.pc+1+op.operandSize()
	f.gas = specs[op].gas
	f.runPlain(f.code.bytes[:min(end, len(f.code.bytes))])
	ran := f.gas == 0
	f.gas = left
	switch {
	case ran:
	case op == JUMP || op == JUMPI:
		f.height -= specs[op].pops
		return errJump
	default: // a PUSH at the very start of the code, or that its end cuts short
		var operand [32]byte
		copy(operand[:], f.code.bytes[f.pc+1:])
		f.push().SetBytes(operand[:op.operandSize()])
		f.pc = end
	}
	return nil
}

// runPlain runs instructions until one is not plain or would fail. That one is
// left untouched. It reports false if the frame ran out of gas before it.
func (f *frame) runPlain(code []byte) bool {
	for f.runInline(code) {
		if f.pc >= len(code) {
			return true
		}
		op := Op(code[f.pc])
		if s := &specs[op]; plainKind[op] == kindNone || s.gas > f.gas || !s.suits(f.height) {
			return true
		}
		switch plainKind[op] {
		case kindCompute:
			f.pc, f.gas = f.pc+1, f.gas-specs[op].gas
			f.compute(op)
		case kindJump, kindJumpIf:
			if !f.code.isTarget(f.peek(0)) {
				return true
			}
		case kindLoad, kindStore:
			if !f.buyWord() {
				return true
			}
		default:
			return true
		}
	}
	return false
}

// buyWord grows memory for the next instruction, an MLOAD or MSTORE, if the
// frame can pay for both.
func (f *frame) buyWord() bool {
	size, fits := f.memoryNeeded(MSTORE)
	gas, err := f.growthGas(size)
	if !fits || err != nil || gas+specs[MSTORE].gas > f.gas {
		return false
	}
	f.gas -= gas
	f.grow(size)
	return true
}

// runInline is the loop. It also stops before an instruction that needs a call:
// to compute, to check a new jump target, or to grow memory. It reports false if
// the frame ran out of gas.
func (f *frame) runInline(code []byte) bool {
	pc, gas, height := uint(f.pc), int64(f.gas), uint(f.height)
	// Each case checks the height, so the mask only spares a second check.
	at := func(i uint) *uint256.Int { return &f.stack[i&(maxStack-1)] }
loop:
	for pc < uint(len(code)) {
		op := Op(code[pc])
		switch plainKind[op] {
		case kindPush0:
			if height == maxStack {
				break loop
			}
			*at(height) = uint256.Int{}
			height++
		case kindPush1:
			if height == maxStack || pc+1 >= uint(len(code)) {
				break loop
			}
			*at(height) = uint256.Int{uint64(code[pc+1])}
			pc, height = pc+1, height+1
		case kindPush2:
			if height == maxStack || pc+2 >= uint(len(code)) {
				break loop
			}
			*at(height) = uint256.Int{uint64(code[pc+1])<<8 | uint64(code[pc+2])}
			pc, height = pc+2, height+1
		case kindPush:
			end := pc + 1 + uint(op-PUSH0)
			if height == maxStack || end > uint(len(code)) || end < 32 {
				break loop
			}
			word := at(height)
			word.SetBytes32(code[end-32 : end])
			word.And(word, &operandMasks[(op-PUSH1)%32])
			pc, height = end-1, height+1
		case kindDup:
			depth := uint(op-DUP1) + 1
			if height == maxStack || height < depth {
				break loop
			}
			move(at(height), at(height-depth))
			height++
		case kindSwap:
			depth := uint(op-SWAP1) + 2
			if height < depth {
				break loop
			}
			x, y := at(height-1), at(height-depth)
			x[0], y[0] = y[0], x[0]
			x[1], y[1] = y[1], x[1]
			x[2], y[2] = y[2], x[2]
			x[3], y[3] = y[3], x[3]
		case kindPop:
			if height < 1 {
				break loop
			}
			height--
		case kindJumpDest:
		case kindJumpIf:
			if height < 2 {
				break loop
			}
			if at(height - 2).IsZero() {
				height -= 2
				break
			}
			fallthrough
		case kindJump:
			to := at(height - 1)
			if height < 1 || !f.code.targets.has(to) {
				break loop
			}
			pc, height, gas = uint(to[0]), height-1-uint(op-JUMP), gas-plainGas[op]
			if gas <= 0 {
				break loop
			}
			op = JUMPDEST // which is there, and runs now
		case kindLoad:
			x := at(height - 1)
			if height < 1 || !f.hasWord(x) {
				break loop
			}
			x.SetBytes32(f.memory[x[0]:])
		case kindStore:
			x := at(height - 1)
			if height < 2 || !f.hasWord(x) {
				break loop
			}
			at(height - 2).PutUint256(f.memory[x[0]:])
			height -= 2
		case kindAdd:
			if height < 2 {
				break loop
			}
			height--
			at(height-1).Add(at(height), at(height-1))
		case kindSub:
			if height < 2 {
				break loop
			}
			height--
			at(height-1).Sub(at(height), at(height-1))
		case kindLess:
			if height < 2 {
				break loop
			}
			height--
			setFlag(at(height-1), at(height).Lt(at(height-1)))
		case kindGreater:
			if height < 2 {
				break loop
			}
			height--
			setFlag(at(height-1), at(height-1).Lt(at(height)))
		case kindEqual:
			if height < 2 {
				break loop
			}
			height--
			setFlag(at(height-1), at(height).Eq(at(height-1)))
		case kindAnd:
			if height < 2 {
				break loop
			}
			height--
			at(height-1).And(at(height), at(height-1))
		case kindOr:
			if height < 2 {
				break loop
			}
			height--
			at(height-1).Or(at(height), at(height-1))
		case kindXor:
			if height < 2 {
				break loop
			}
			height--
			at(height-1).Xor(at(height), at(height-1))
		case kindIsZero:
			if height < 1 {
				break loop
			}
			setFlag(at(height-1), at(height-1).IsZero())
		case kindNot:
			if height < 1 {
				break loop
			}
			at(height - 1).Not(at(height - 1))
		default:
			break loop
		}
		pc, gas = pc+1, gas-plainGas[op]
	}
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

// operandMasks keep the last 1 to 32 bytes of a word.
var operandMasks = func() (masks [32]uint256.Int) {
	for i := range masks {
		masks[i].Rsh(masks[i].SetAllOne(), uint(8*(31-i)))
	}
	return masks
}()
