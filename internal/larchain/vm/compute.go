package vm

import "github.com/holiman/uint256"

// computed lists the plain opcodes that are too long or too rare to have a
// case of their own in the loop.
var computed = []Op{
	CALLDATALOAD, CALLDATASIZE, RETURNDATASIZE, CALLVALUE, CALLER, ADDRESS, CLZ,
	MUL, DIV, SDIV, MOD, SMOD, SIGNEXTEND, SLT, SGT, BYTE, SHL, SHR, SAR, ADDMOD, MULMOD,
}

// compute runs one of those, whose stack has been checked. It cannot fail.
func (f *frame) compute(op Op) {
	switch op {
	case CALLDATALOAD:
		var word [32]byte
		copyPadded(word[:], f.input, f.peek(0))
		f.peek(0).SetBytes32(word[:])
	case CALLDATASIZE:
		f.push().SetUint64(uint64(len(f.input)))
	case RETURNDATASIZE:
		f.push().SetUint64(uint64(len(f.returnData)))
	case CALLVALUE:
		move(f.push(), &f.value)
	case CALLER:
		f.push().SetBytes20(f.caller[:])
	case ADDRESS:
		f.push().SetBytes20(f.self.address[:])
	case CLZ:
		f.peek(0).SetUint64(uint64(256 - f.peek(0).BitLen()))
	default:
		f.opArithmetic(op)
	}
}

// opArithmetic runs an instruction that takes two or three words and gives one.
func (f *frame) opArithmetic(op Op) {
	x := f.pop()
	switch y := f.peek(0); op {
	case MUL:
		y.Mul(x, y)
	case DIV:
		y.Div(x, y)
	case SDIV:
		y.SDiv(x, y)
	case MOD:
		y.Mod(x, y)
	case SMOD:
		y.SMod(x, y)
	case SIGNEXTEND:
		y.ExtendSign(y, x)
	case SLT:
		setFlag(y, x.Slt(y))
	case SGT:
		setFlag(y, x.Sgt(y))
	case BYTE:
		y.Byte(x)
	case SHL:
		y.Lsh(y, shiftCount(x))
	case SHR:
		y.Rsh(y, shiftCount(x))
	case SAR:
		y.SRsh(y, shiftCount(x))
	case ADDMOD:
		f.height--
		f.peek(0).AddMod(x, y, f.peek(0))
	case MULMOD:
		f.height--
		f.peek(0).MulMod(x, y, f.peek(0))
	}
}

// shiftCount caps a shift at 256, past which all shifts are alike.
func shiftCount(x *uint256.Int) uint {
	if x.LtUint64(256) {
		return uint(x[0])
	}
	return 256
}
