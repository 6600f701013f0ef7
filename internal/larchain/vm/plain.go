package vm

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/holiman/uint256"
)

// Over nine in ten instructions that run are plain: they have a fixed price,
// and need nothing outside their frame. They have a loop of their own. It calls
// no function that is not inlined, so its state stays in registers, and it
// leaves every failure and all tracing to machine.step.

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

// A plainSpec is a spec cut down to what the loop needs.
type plainSpec struct {
	gas  uint32
	room uint16 // how far above pops the stack may be
	pops uint8
	kind kind
}

// notPlain is more gas than any frame has, so it stops the loop.
const notPlain = math.MaxUint32

var plain = func() (p [256]plainSpec) {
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
		p[op].gas = notPlain
		if k, ok := kinds[Op(op)]; ok {
			p[op] = plainSpec{uint32(s.gas), uint16(maxStack - s.pushes), uint8(s.pops), k}
		}
	}
	return p
}()

// stepPlain runs one plain instruction that is paid for, by lending the loop
// just enough gas for it. It finishes the two cases that the loop gives up on.
func (f *frame) stepPlain(op Op) error {
	left := f.gas
	f.gas = specs[op].gas
	f.runPlain()
	ran := f.gas == 0
	f.gas = left
	switch {
	case ran:
	case op == JUMP || op == JUMPI:
		f.height -= specs[op].pops
		return errJump
	default: // a PUSH that the end of the code cuts short
		var operand [32]byte
		copy(operand[:], f.code.bytes[f.pc+1:])
		f.push().SetBytes(operand[:op-PUSH0])
		f.pc += 1 + int(op-PUSH0)
	}
	return nil
}

// runPlain runs instructions until one is not plain or would fail. That one is
// left untouched.
func (f *frame) runPlain() {
	for {
		switch f.runInline() {
		case kindCompute:
			op := Op(f.code.bytes[f.pc])
			f.pc, f.gas = f.pc+1, f.gas-specs[op].gas
			f.compute(op)
		case kindJump, kindJumpIf:
			if !f.code.isTarget(f.peek(0)) {
				return
			}
		case kindLoad, kindStore:
			if !f.buyWord() {
				return
			}
		default:
			return
		}
	}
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
// to compute, to check a new jump target, or to grow memory. It returns the kind
// of the instruction that it stopped at, if that has its gas and its operands.
func (f *frame) runInline() kind {
	code, pc, gas, height := slices.Clip(f.code.bytes), f.pc, f.gas, f.height
	// Heights are checked against the spec, so the mask only spares a second check.
	at := func(i int) *uint256.Int { return &f.stack[i&(maxStack-1)] }
loop:
	for {
		if uint(pc) >= uint(len(code)) {
			f.pc, f.gas, f.height = pc, gas, height
			return kindNone
		}
		spec := &plain[code[pc]]
		if gas < uint64(spec.gas) || uint(height-int(spec.pops)) > uint(spec.room) {
			f.pc, f.gas, f.height = pc, gas, height
			return kindNone
		}
		pc, gas = pc+1, gas-uint64(spec.gas)
		switch spec.kind {
		case kindPush0:
			*at(height) = uint256.Int{}
			height++
		case kindPush1:
			if uint(pc) >= uint(len(code)) {
				break loop
			}
			*at(height) = uint256.Int{uint64(code[pc])}
			pc, height = pc+1, height+1
		case kindPush2:
			if uint(pc+1) >= uint(len(code)) {
				break loop
			}
			*at(height) = uint256.Int{uint64(code[pc])<<8 | uint64(code[pc+1])}
			pc, height = pc+2, height+1
		case kindPush:
			end := pc + int(Op(code[pc-1])-PUSH0)
			if end > len(code) {
				break loop
			}
			setOperand(at(height), code[pc:end])
			pc, height = end, height+1
		case kindDup:
			move(at(height), at(height-int(spec.pops)))
			height++
		case kindSwap:
			x, y := at(height-1), at(height-int(spec.pops))
			x[0], y[0] = y[0], x[0]
			x[1], y[1] = y[1], x[1]
			x[2], y[2] = y[2], x[2]
			x[3], y[3] = y[3], x[3]
		case kindPop:
			height--
		case kindJumpDest:
		case kindJumpIf:
			if at(height - 2).IsZero() {
				height -= 2
				break
			}
			fallthrough
		case kindJump:
			to := at(height - 1)
			if !f.code.targets.has(to) {
				break loop
			}
			pc, height = int(to[0]), height-int(spec.pops)
			if gas > 0 { // run the JUMPDEST too
				pc, gas = pc+1, gas-1
			}
		case kindLoad:
			x := at(height - 1)
			if !f.hasWord(x) {
				break loop
			}
			x.SetBytes32(f.memory[x[0]:])
		case kindStore:
			x := at(height - 1)
			if !f.hasWord(x) {
				break loop
			}
			at(height - 2).PutUint256(f.memory[x[0]:])
			height -= 2
		case kindAdd:
			height--
			at(height-1).Add(at(height), at(height-1))
		case kindSub:
			height--
			at(height-1).Sub(at(height), at(height-1))
		case kindLess:
			height--
			setFlag(at(height-1), at(height).Lt(at(height-1)))
		case kindGreater:
			height--
			setFlag(at(height-1), at(height-1).Lt(at(height)))
		case kindEqual:
			height--
			setFlag(at(height-1), at(height).Eq(at(height-1)))
		case kindIsZero:
			setFlag(at(height-1), at(height-1).IsZero())
		case kindAnd:
			height--
			at(height-1).And(at(height), at(height-1))
		case kindOr:
			height--
			at(height-1).Or(at(height), at(height-1))
		case kindXor:
			height--
			at(height-1).Xor(at(height), at(height-1))
		case kindNot:
			at(height - 1).Not(at(height - 1))
		default:
			break loop
		}
	}
	spec := &plain[code[pc-1]]
	f.pc, f.gas, f.height = pc-1, gas+uint64(spec.gas), height
	return spec.kind
}

// move copies limb by limb: assigning a whole word would call memmove.
func move(z, x *uint256.Int) { z[0], z[1], z[2], z[3] = x[0], x[1], x[2], x[3] }

// hasWord reports whether memory already covers the word at offset.
func (f *frame) hasWord(offset *uint256.Int) bool {
	size := uint64(len(f.memory))
	return offset.IsUint64() && offset[0] < size && offset[0]+32 <= size
}

// setOperand is uint256's SetBytes, made small enough to inline.
func setOperand(z *uint256.Int, b []byte) {
	*z = uint256.Int{}
	i := 0
	for ; len(b) >= 8; i++ {
		z[i&3], b = binary.BigEndian.Uint64(b[len(b)-8:]), b[:len(b)-8]
	}
	for _, digit := range b {
		z[i&3] = z[i&3]<<8 | uint64(digit)
	}
}
