package vmtest

import (
	"encoding/binary"
	"math/rand/v2"

	"github.com/holiman/uint256"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/vm"
)

// A random world has contracts, then senders, then addresses with no account.
const contracts, senders, addresses, slots = 5, 2, 9, 4

// Random returns a state of random contracts that call and create each other,
// and valid transactions for a block on top of it. Programs are mostly well
// formed, so that they run deep, and fail now and then in every way.
func Random(seed uint64) (*vm.MemoryState, []*larchain.Transaction) {
	g := generator{rand.New(rand.NewPCG(seed, 0))}
	s := vm.NewMemoryState()
	for i := range contracts {
		Put(s, Address(i), g.Uint64N(3)*50, g.program(2))
		for slot := range slots {
			s.Put(larchain.SlotKey(Address(i), Word(slot)), larchain.SlotValue(Word(g.IntN(3))))
		}
	}
	var txs []*larchain.Transaction
	for i := contracts; i < contracts+senders; i++ {
		Put(s, Address(i), 1000, nil)
		for nonce := range uint64(2) {
			tx := &larchain.Transaction{From: Address(i), Nonce: nonce, Value: uint256.Int{g.Uint64N(3)}}
			if g.IntN(6) == 0 {
				tx.Input = g.creation(2)
			} else {
				tx.To, tx.Input = new(g.address()), g.bytes(g.IntN(70))
			}
			// The first term covers Ethereum's least price for input, which Larchain lacks.
			tx.Gas = 40*uint64(len(tx.Input)) + vm.IntrinsicGas(tx) + g.Uint64N(pick(g, uint64(3000), 60_000, 400_000, 400_000))
			txs = append(txs, tx)
		}
	}
	return s, txs
}

type generator struct{ *rand.Rand }

func pick[T any](g generator, options ...T) T { return options[g.IntN(len(options))] }

func (g generator) bytes(n int) []byte {
	b := make([]byte, n)
	for i := range b {
		b[i] = byte(g.Uint32())
	}
	return b
}

func (g generator) address() larchain.Address { return Address(g.IntN(pick(g, contracts, addresses))) }

// word favours the edges of signed and unsigned ranges.
func (g generator) word() *uint256.Int {
	w := new(uint256.Int)
	switch g.IntN(4) {
	case 0:
		w.SetUint64(g.Uint64N(pick(g, uint64(3), 34, 300)))
	case 1:
		w.Lsh(w.SetOne(), pick(g, uint(7), 31, 32, 37, 63, 64, 128, 255, 256)).SubUint64(w, g.Uint64N(2))
	default:
		w.SetBytes(g.bytes(1 + g.IntN(32)))
	}
	if g.IntN(6) == 0 {
		w.Neg(w)
	}
	return w
}

// small is an offset or a size, and once in a while far too large for one.
func (g generator) small() any {
	if g.IntN(120) == 0 {
		return g.word()
	}
	return pick(g, 0, 32, g.IntN(40), g.IntN(200))
}

func (g generator) value() int { return pick(g, 0, 0, 1, 60) }

// expression pushes one word.
func (g generator) expression(depth int) []byte {
	if depth == 0 {
		return Asm(g.word())
	}
	operand := func() []byte { return g.expression(g.IntN(depth)) }
	switch g.IntN(12) {
	case 0:
		return Asm(pick(g, vm.ADDRESS, vm.ORIGIN, vm.CALLER, vm.CALLVALUE, vm.CALLDATASIZE, vm.CODESIZE, vm.GASPRICE,
			vm.RETURNDATASIZE, vm.TIMESTAMP, vm.NUMBER, vm.PREVRANDAO, vm.GASLIMIT, vm.CHAINID, vm.SELFBALANCE,
			vm.BASEFEE, vm.BLOBBASEFEE, vm.PC, vm.MSIZE, vm.GAS))
	case 1:
		return Asm(operand(), pick(g, vm.ISZERO, vm.NOT, vm.CLZ, vm.CALLDATALOAD, vm.BLOBHASH))
	case 2:
		return Asm(operand(), operand(), operand(), pick(g, vm.ADDMOD, vm.MULMOD))
	case 3:
		return Asm(g.IntN(slots), pick(g, vm.SLOAD, vm.SLOAD, vm.TLOAD))
	case 4:
		return Asm(g.address(), pick(g, vm.BALANCE, vm.EXTCODESIZE, vm.EXTCODEHASH))
	case 5:
		return pick(g, Asm(g.small(), vm.MLOAD), Asm(g.small(), g.small(), vm.KECCAK256), Asm(g.small(), vm.CALLDATALOAD))
	default:
		return Asm(operand(), operand(), pick(g, vm.ADD, vm.MUL, vm.SUB, vm.DIV, vm.SDIV, vm.MOD, vm.SMOD, vm.EXP,
			vm.SIGNEXTEND, vm.LT, vm.GT, vm.SLT, vm.SGT, vm.EQ, vm.AND, vm.OR, vm.XOR, vm.BYTE, vm.SHL, vm.SHR, vm.SAR))
	}
}

// statement appends to code, mostly leaving the stack no lower than it was.
func (g generator) statement(code []byte, nesting int) []byte {
	switch g.IntN(16) {
	case 0, 1:
		return Asm(code, g.expression(3), g.small(), pick(g, vm.MSTORE, vm.MSTORE, vm.MSTORE8))
	case 2, 3, 4:
		return Asm(code, g.IntN(3), g.IntN(slots), pick(g, vm.SSTORE, vm.SSTORE, vm.TSTORE))
	case 5:
		topics := g.IntN(5)
		for range topics {
			code = Asm(code, g.expression(1))
		}
		return Asm(code, g.small(), g.small(), vm.LOG0+vm.Op(topics))
	case 6:
		return Asm(code, pick(g,
			Asm(g.small(), g.small(), g.small(), pick(g, vm.CALLDATACOPY, vm.CODECOPY, vm.MCOPY)),
			Asm(g.small(), g.small(), g.small(), g.address(), vm.EXTCODECOPY),
			Asm(vm.RETURNDATASIZE, pick[any](g, 0, 0, 0, g.small()), g.small(), vm.RETURNDATACOPY)))
	case 7, 8, 9:
		return Asm(code, g.call())
	case 10:
		return Asm(code, g.create(nesting))
	case 11:
		return g.branch(code, nesting)
	case 12:
		n := g.IntN(16)
		for range n + 1 {
			code = Asm(code, g.IntN(100))
		}
		return Asm(code, vm.DUP1+vm.Op(n), vm.SWAP1+vm.Op(n), vm.POP)
	default:
		return Asm(code, g.expression(3))
	}
}

func (g generator) call() []byte {
	op := pick(g, vm.CALL, vm.CALL, vm.CALLCODE, vm.DELEGATECALL, vm.STATICCALL)
	code := Asm(g.small(), g.small(), g.small(), g.small())
	if op == vm.CALL || op == vm.CALLCODE {
		code = Asm(code, g.value())
	}
	return Asm(code, g.address(), pick[any](g, vm.GAS, g.word(), g.IntN(3000), g.IntN(60_000), g.IntN(60_000)), op)
}

// create makes a contract, or tries to twice at one address, and may call it.
func (g generator) create(nesting int) []byte {
	init := g.creation(nesting)
	create := Asm(pick[any](g, len(init), len(init), len(init), g.small(), larchain.MaxInitCodeSize+g.IntN(2)), 0, g.value())
	if g.IntN(2) == 0 {
		create = Asm(create, vm.CREATE)
	} else if create = Asm(g.IntN(2), create, vm.CREATE2); g.IntN(4) == 0 {
		create = Asm(create, create)
	}
	return Asm(Store(init), create, pick(g, nil, Asm(0, 0, 4, 0, 0, vm.DUP1+5, vm.GAS, vm.CALL)))
}

func (g generator) creation(nesting int) []byte {
	if nesting == 0 {
		return nil
	}
	if g.IntN(2) == 0 {
		return g.program(nesting - 1)
	}
	return pick(g, Deployer(g.program(0)), Deployer(g.program(0)), Deployer([]byte{0xef}),
		Asm(larchain.MaxCodeSize+g.IntN(2), 0, vm.RETURN))
}

// branch may jump over a statement, or to a place that is no target.
func (g generator) branch(code []byte, nesting int) []byte {
	code = Asm(code, g.expression(1), pick(g, nil, Asm(vm.ISZERO)), vm.PUSH2, []byte{0, 0}, vm.JUMPI)
	operand := len(code) - 3
	// The JUMPDEST that is PUSH1's operand is a decoy.
	code = Asm(g.statement(code, nesting), vm.PUSH1, vm.JUMPDEST, vm.JUMPDEST)
	binary.BigEndian.PutUint16(code[operand:], uint16(len(code)-1-g.IntN(16)/15))
	return code
}

func (g generator) program(nesting int) []byte {
	code := Asm(vm.JUMPDEST)
	for range g.IntN(4 + 7*nesting) {
		code = g.statement(code, nesting)
	}
	switch g.IntN(24) {
	case 0:
		return Asm(code, g.bytes(1+g.IntN(6)))
	case 1:
		return Asm(code, pick(g, vm.INVALID, vm.STOP, vm.SWAP16, vm.JUMP, vm.PUSH1, vm.PUSH2, vm.PUSH32))
	case 2:
		return Asm(code, vm.PUSH1+vm.Op(g.IntN(4)), g.bytes(1))
	case 3:
		return Asm(Store(g.reason()), code, pick(g, 36, 68, 100), 0, vm.REVERT)
	case 4, 5:
		return Asm(code, Store(g.reason()), pick(g, 4, 35, 36, 68, 100), 0, vm.REVERT)
	case 6:
		return Asm(code, g.small(), g.small(), vm.REVERT)
	default:
		return Asm(code, g.small(), g.small(), vm.RETURN)
	}
}

// reason returns Solidity's Panic or Error, which may be malformed.
func (g generator) reason() []byte {
	word := func(n int) []byte { return new(Word(n))[:] }
	if g.IntN(2) == 0 {
		return Asm([]byte{0x4e, 0x48, 0x7b, 0x71}, word(pick(g, 0, 1, 0x11, 0x12, 0x21, 0x22, 0x31, 0x32, 0x41, 0x51, 0x99)))
	}
	return Asm([]byte{0x08, 0xc3, 0x79, 0xa0}, word(pick(g, 32, 32, 32, g.IntN(100))), word(g.IntN(36)), g.bytes(32))
}
