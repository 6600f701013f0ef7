package vm

import (
	"math"

	"github.com/holiman/uint256"
)

// A plain instruction has a fixed price and needs nothing outside its frame.
// Nearly all that run are plain, so they have a loop of their own, which keeps
// its state in registers and leaves all failures and tracing to machine.step.

// A plainSpec is a spec cut down to what that loop checks.
type plainSpec struct {
	gas  uint32
	pops uint16
	room uint16 // how far above pops the stack may be
}

// notPlain is more gas than any frame has, so it stops the loop.
const notPlain = math.MaxUint32

var plain = func() (p [256]plainSpec) {
	for op := range p {
		p[op].gas = notPlain
	}
	ops := []Op{
		ADD, MUL, SUB, DIV, MOD, LT, GT, SLT, SGT, EQ, ISZERO, AND, OR, XOR, NOT, SHL, SHR, CALLER, CALLVALUE,
		CALLDATALOAD, CALLDATASIZE, RETURNDATASIZE, POP, MLOAD, MSTORE, JUMP, JUMPI, JUMPDEST,
	}
	for op := PUSH0; op <= SWAP16; op++ {
		ops = append(ops, op)
	}
	for _, op := range ops {
		s := specs[op]
		p[op] = plainSpec{uint32(s.gas), uint16(s.pops), uint16(maxStack - s.pushes)}
	}
	return p
}()

// stepPlain runs one plain instruction that is paid for, by lending the loop
// just enough gas for it. By then only a bad jump can stop it.
func (f *frame) stepPlain(op Op) error {
	left := f.gas
	f.gas = specs[op].gas
	f.runPlain()
	ran := f.gas == 0
	if f.gas = left; !ran {
		f.height -= specs[op].pops
		return errJump
	}
	return nil
}

// runPlain runs instructions until one is not plain, would grow memory, or
// would fail. That one is left untouched.
func (f *frame) runPlain() {
	code, pc, gas, height := f.code.bytes, f.pc, f.gas, f.height
	// The heights are checked, so the mask only spares a second check.
	at := func(i int) *uint256.Int { return &f.stack[i&(maxStack-1)] }
loop:
	for uint(pc) < uint(len(code)) {
		op := Op(code[pc])
		spec := plain[op]
		if gas < uint64(spec.gas) || uint(height-int(spec.pops)) > uint(spec.room) {
			break
		}
		x, y := at(height-1), at(height-2)
		switch op {
		case PUSH0:
			*at(height) = uint256.Int{}
			height++
		case PUSH1:
			if pc++; pc < len(code) {
				*at(height) = uint256.Int{uint64(code[pc])}
			} else {
				*at(height) = uint256.Int{}
			}
			height++
		case PUSH2:
			if pc+2 < len(code) {
				*at(height) = uint256.Int{uint64(code[pc+1])<<8 | uint64(code[pc+2])}
			} else {
				setOperand(at(height), code[pc+1:], 2)
			}
			pc += 2
			height++
		case DUP1, DUP1 + 1, DUP1 + 2, DUP1 + 3, DUP1 + 4, DUP1 + 5, DUP1 + 6, DUP1 + 7,
			DUP1 + 8, DUP1 + 9, DUP1 + 10, DUP1 + 11, DUP1 + 12, DUP1 + 13, DUP1 + 14, DUP1 + 15:
			*at(height) = *at(height - 1 - int(op-DUP1))
			height++
		case SWAP1, SWAP1 + 1, SWAP1 + 2, SWAP1 + 3, SWAP1 + 4, SWAP1 + 5, SWAP1 + 6, SWAP1 + 7,
			SWAP1 + 8, SWAP1 + 9, SWAP1 + 10, SWAP1 + 11, SWAP1 + 12, SWAP1 + 13, SWAP1 + 14, SWAP1 + 15:
			y = at(height - 2 - int(op-SWAP1))
			*x, *y = *y, *x
		case POP:
			height--
		case JUMPDEST:
		case JUMP:
			if !f.canJump(x) {
				break loop
			}
			pc = int(x[0]) - 1
			height--
		case JUMPI:
			if !y.IsZero() {
				if !f.canJump(x) {
					break loop
				}
				pc = int(x[0]) - 1
			}
			height -= 2
		case MLOAD:
			if !f.hasWord(x) {
				break loop
			}
			x.SetBytes32(f.memory[x[0]:])
		case MSTORE:
			if !f.hasWord(x) {
				break loop
			}
			y.PutUint256(f.memory[x[0]:])
			height -= 2
		case ADD:
			y.Add(x, y)
			height--
		case SUB:
			y.Sub(x, y)
			height--
		case MUL:
			y.Mul(x, y)
			height--
		case DIV:
			y.Div(x, y)
			height--
		case MOD:
			y.Mod(x, y)
			height--
		case LT:
			setFlag(y, x.Lt(y))
			height--
		case GT:
			setFlag(y, x.Gt(y))
			height--
		case SLT:
			setFlag(y, x.Slt(y))
			height--
		case SGT:
			setFlag(y, x.Sgt(y))
			height--
		case EQ:
			setFlag(y, x.Eq(y))
			height--
		case ISZERO:
			setFlag(x, x.IsZero())
		case AND:
			y.And(x, y)
			height--
		case OR:
			y.Or(x, y)
			height--
		case XOR:
			y.Xor(x, y)
			height--
		case NOT:
			x.Not(x)
		case SHL:
			y.Lsh(y, shiftCount(x))
			height--
		case SHR:
			y.Rsh(y, shiftCount(x))
			height--
		case CALLDATALOAD:
			var word [32]byte
			copyPadded(word[:], f.input, x)
			x.SetBytes32(word[:])
		case CALLER:
			at(height).SetBytes20(f.caller[:])
			height++
		case CALLVALUE:
			*at(height) = f.value
			height++
		case CALLDATASIZE:
			*at(height) = uint256.Int{uint64(len(f.input))}
			height++
		case RETURNDATASIZE:
			*at(height) = uint256.Int{uint64(len(f.returnData))}
			height++
		default: // PUSH3 to PUSH32
			setOperand(at(height), code[pc+1:], int(op-PUSH0))
			pc += int(op - PUSH0)
			height++
		}
		gas -= uint64(spec.gas)
		pc++
	}
	f.pc, f.gas, f.height = pc, gas, height
}

func (f *frame) canJump(to *uint256.Int) bool {
	return to.IsUint64() && f.code.jumpTargets().has(to[0])
}

// hasWord reports whether memory already covers the word at offset.
func (f *frame) hasWord(offset *uint256.Int) bool {
	size := uint64(len(f.memory))
	return offset.IsUint64() && offset[0] < size && offset[0]+32 <= size
}

// setOperand sets z to the first n bytes of code, with zeros past its end.
func setOperand(z *uint256.Int, code []byte, n int) {
	if len(code) < n {
		var padded [32]byte
		copy(padded[:], code)
		code = padded[:]
	}
	z.SetBytes(code[:n])
}

// shiftCount caps a shift at 256, past which all shifts are alike.
func shiftCount(x *uint256.Int) uint {
	if x.LtUint64(256) {
		return uint(x[0])
	}
	return 256
}
