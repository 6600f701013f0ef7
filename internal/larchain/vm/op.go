package vm

import "fmt"

// An Op is an opcode, with the byte and meaning that it has in the EVM.
type Op byte

// The opcodes. Of a numbered family, the members in between follow in order.
const (
	STOP           Op = 0x00
	ADD            Op = 0x01
	MUL            Op = 0x02
	SUB            Op = 0x03
	DIV            Op = 0x04
	SDIV           Op = 0x05
	MOD            Op = 0x06
	SMOD           Op = 0x07
	ADDMOD         Op = 0x08
	MULMOD         Op = 0x09
	EXP            Op = 0x0a
	SIGNEXTEND     Op = 0x0b
	LT             Op = 0x10
	GT             Op = 0x11
	SLT            Op = 0x12
	SGT            Op = 0x13
	EQ             Op = 0x14
	ISZERO         Op = 0x15
	AND            Op = 0x16
	OR             Op = 0x17
	XOR            Op = 0x18
	NOT            Op = 0x19
	BYTE           Op = 0x1a
	SHL            Op = 0x1b
	SHR            Op = 0x1c
	SAR            Op = 0x1d
	CLZ            Op = 0x1e
	KECCAK256      Op = 0x20
	ADDRESS        Op = 0x30
	BALANCE        Op = 0x31
	ORIGIN         Op = 0x32
	CALLER         Op = 0x33
	CALLVALUE      Op = 0x34
	CALLDATALOAD   Op = 0x35
	CALLDATASIZE   Op = 0x36
	CALLDATACOPY   Op = 0x37
	CODESIZE       Op = 0x38
	CODECOPY       Op = 0x39
	GASPRICE       Op = 0x3a
	EXTCODESIZE    Op = 0x3b
	EXTCODECOPY    Op = 0x3c
	RETURNDATASIZE Op = 0x3d
	RETURNDATACOPY Op = 0x3e
	EXTCODEHASH    Op = 0x3f
	COINBASE       Op = 0x41
	TIMESTAMP      Op = 0x42
	NUMBER         Op = 0x43
	PREVRANDAO     Op = 0x44
	GASLIMIT       Op = 0x45
	CHAINID        Op = 0x46
	SELFBALANCE    Op = 0x47
	BASEFEE        Op = 0x48
	BLOBHASH       Op = 0x49
	BLOBBASEFEE    Op = 0x4a
	POP            Op = 0x50
	MLOAD          Op = 0x51
	MSTORE         Op = 0x52
	MSTORE8        Op = 0x53
	SLOAD          Op = 0x54
	SSTORE         Op = 0x55
	JUMP           Op = 0x56
	JUMPI          Op = 0x57
	PC             Op = 0x58
	MSIZE          Op = 0x59
	GAS            Op = 0x5a
	JUMPDEST       Op = 0x5b
	TLOAD          Op = 0x5c
	TSTORE         Op = 0x5d
	MCOPY          Op = 0x5e
	PUSH0          Op = 0x5f
	PUSH1          Op = 0x60
	PUSH2          Op = 0x61
	PUSH32         Op = 0x7f
	DUP1           Op = 0x80
	DUP16          Op = 0x8f
	SWAP1          Op = 0x90
	SWAP16         Op = 0x9f
	LOG0           Op = 0xa0
	LOG1           Op = 0xa1
	LOG2           Op = 0xa2
	LOG3           Op = 0xa3
	LOG4           Op = 0xa4
	CREATE         Op = 0xf0
	CALL           Op = 0xf1
	CALLCODE       Op = 0xf2
	RETURN         Op = 0xf3
	DELEGATECALL   Op = 0xf4
	CREATE2        Op = 0xf5
	STATICCALL     Op = 0xfa
	REVERT         Op = 0xfd
	INVALID        Op = 0xfe
)

// String returns the name that geth prints.
func (op Op) String() string { return specs[op].name }

// operandSize returns how many bytes of code belong to op, after its own.
func (op Op) operandSize() int {
	if PUSH1 <= op && op <= PUSH32 {
		return int(op - PUSH0)
	}
	return 0
}

// A spec is what an opcode needs before its operands are looked at.
type spec struct {
	name         string
	gas          uint64 // the fixed part
	pops, pushes int
}

// suits reports whether a stack of some height has the operands, and room for the results.
func (s *spec) suits(height int) bool { return height >= s.pops && height-s.pops+s.pushes <= maxStack }

// lacking names bytes that geth knows and that are invalid here. Of these,
// Ethereum runs only BLOCKHASH and SELFDESTRUCT.
var lacking = map[Op]string{
	0x40: "BLOCKHASH", 0x4b: "SLOTNUM", 0xd0: "DATALOAD", 0xd1: "DATALOADN", 0xd2: "DATASIZE", 0xd3: "DATACOPY",
	0xe0: "RJUMP", 0xe1: "RJUMPI", 0xe2: "RJUMPV", 0xe3: "CALLF", 0xe4: "RETF", 0xe5: "JUMPF", 0xe6: "DUPN",
	0xe7: "SWAPN", 0xe8: "EXCHANGE", 0xec: "EOFCREATE", 0xee: "RETURNCONTRACT", 0xf7: "RETURNDATALOAD",
	0xf8: "EXTCALL", 0xf9: "EXTDELEGATECALL", 0xfb: "EXTSTATICCALL", 0xff: "SELFDESTRUCT",
}

var specs = func() [256]spec {
	s := [256]spec{
		STOP:           {"STOP", 0, 0, 0},
		ADD:            {"ADD", 3, 2, 1},
		MUL:            {"MUL", 5, 2, 1},
		SUB:            {"SUB", 3, 2, 1},
		DIV:            {"DIV", 5, 2, 1},
		SDIV:           {"SDIV", 5, 2, 1},
		MOD:            {"MOD", 5, 2, 1},
		SMOD:           {"SMOD", 5, 2, 1},
		ADDMOD:         {"ADDMOD", 8, 3, 1},
		MULMOD:         {"MULMOD", 8, 3, 1},
		EXP:            {"EXP", 0, 2, 1},
		SIGNEXTEND:     {"SIGNEXTEND", 5, 2, 1},
		LT:             {"LT", 3, 2, 1},
		GT:             {"GT", 3, 2, 1},
		SLT:            {"SLT", 3, 2, 1},
		SGT:            {"SGT", 3, 2, 1},
		EQ:             {"EQ", 3, 2, 1},
		ISZERO:         {"ISZERO", 3, 1, 1},
		AND:            {"AND", 3, 2, 1},
		OR:             {"OR", 3, 2, 1},
		XOR:            {"XOR", 3, 2, 1},
		NOT:            {"NOT", 3, 1, 1},
		BYTE:           {"BYTE", 3, 2, 1},
		SHL:            {"SHL", 3, 2, 1},
		SHR:            {"SHR", 3, 2, 1},
		SAR:            {"SAR", 3, 2, 1},
		CLZ:            {"CLZ", 5, 1, 1},
		KECCAK256:      {"KECCAK256", 30, 2, 1},
		ADDRESS:        {"ADDRESS", 2, 0, 1},
		BALANCE:        {"BALANCE", 100, 1, 1},
		ORIGIN:         {"ORIGIN", 2, 0, 1},
		CALLER:         {"CALLER", 2, 0, 1},
		CALLVALUE:      {"CALLVALUE", 2, 0, 1},
		CALLDATALOAD:   {"CALLDATALOAD", 3, 1, 1},
		CALLDATASIZE:   {"CALLDATASIZE", 2, 0, 1},
		CALLDATACOPY:   {"CALLDATACOPY", 3, 3, 0},
		CODESIZE:       {"CODESIZE", 2, 0, 1},
		CODECOPY:       {"CODECOPY", 3, 3, 0},
		GASPRICE:       {"GASPRICE", 2, 0, 1},
		EXTCODESIZE:    {"EXTCODESIZE", 100, 1, 1},
		EXTCODECOPY:    {"EXTCODECOPY", 100, 4, 0},
		RETURNDATASIZE: {"RETURNDATASIZE", 2, 0, 1},
		RETURNDATACOPY: {"RETURNDATACOPY", 3, 3, 0},
		EXTCODEHASH:    {"EXTCODEHASH", 100, 1, 1},
		COINBASE:       {"COINBASE", 2, 0, 1},
		TIMESTAMP:      {"TIMESTAMP", 2, 0, 1},
		NUMBER:         {"NUMBER", 2, 0, 1},
		PREVRANDAO:     {"DIFFICULTY", 2, 0, 1}, // geth keeps the old name
		GASLIMIT:       {"GASLIMIT", 2, 0, 1},
		CHAINID:        {"CHAINID", 2, 0, 1},
		SELFBALANCE:    {"SELFBALANCE", 5, 0, 1},
		BASEFEE:        {"BASEFEE", 2, 0, 1},
		BLOBHASH:       {"BLOBHASH", 3, 1, 1},
		BLOBBASEFEE:    {"BLOBBASEFEE", 2, 0, 1},
		POP:            {"POP", 2, 1, 0},
		MLOAD:          {"MLOAD", 3, 1, 1},
		MSTORE:         {"MSTORE", 3, 2, 0},
		MSTORE8:        {"MSTORE8", 3, 2, 0},
		SLOAD:          {"SLOAD", 0, 1, 1},
		SSTORE:         {"SSTORE", 0, 2, 0},
		JUMP:           {"JUMP", 8, 1, 0},
		JUMPI:          {"JUMPI", 10, 2, 0},
		PC:             {"PC", 2, 0, 1},
		MSIZE:          {"MSIZE", 2, 0, 1},
		GAS:            {"GAS", 2, 0, 1},
		JUMPDEST:       {"JUMPDEST", 1, 0, 0},
		TLOAD:          {"TLOAD", 100, 1, 1},
		TSTORE:         {"TSTORE", 100, 2, 0},
		MCOPY:          {"MCOPY", 3, 3, 0},
		PUSH0:          {"PUSH0", 2, 0, 1},
		CREATE:         {"CREATE", 32000, 3, 1},
		CALL:           {"CALL", 100, 7, 1},
		CALLCODE:       {"CALLCODE", 100, 7, 1},
		RETURN:         {"RETURN", 0, 2, 0},
		DELEGATECALL:   {"DELEGATECALL", 100, 6, 1},
		CREATE2:        {"CREATE2", 32000, 4, 1},
		STATICCALL:     {"STATICCALL", 100, 6, 1},
		REVERT:         {"REVERT", 0, 2, 0},
		INVALID:        {"INVALID", 0, 0, 0},
	}
	for n := 1; n <= 32; n++ {
		s[PUSH0+Op(n)] = spec{fmt.Sprint("PUSH", n), 3, 0, 1}
	}
	for n := 1; n <= 16; n++ {
		s[DUP1+Op(n-1)] = spec{fmt.Sprint("DUP", n), 3, n, n + 1}
		s[SWAP1+Op(n-1)] = spec{fmt.Sprint("SWAP", n), 3, n + 1, n + 1}
	}
	for n := range 5 {
		s[LOG0+Op(n)] = spec{fmt.Sprint("LOG", n), 0, n + 2, 0}
	}
	for op, name := range lacking {
		s[op].name = name
	}
	for op := range s {
		if s[op].name == "" {
			s[op].name = fmt.Sprintf("opcode %#x not defined", op)
		}
	}
	return s
}()
