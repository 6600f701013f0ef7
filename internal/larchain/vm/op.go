package vm

import "github.com/larchain/tracewell/internal/chain"

// Op is [chain.Op].
type Op = chain.Op

// The opcodes that Larchain runs: all of Osaka's but BLOCKHASH and SELFDESTRUCT. Of a numbered family, the members in between follow in order.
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
	CALLDATACOPY   Op = chain.CALLDATACOPY
	CODESIZE       Op = 0x38
	CODECOPY       Op = chain.CODECOPY
	GASPRICE       Op = 0x3a
	EXTCODESIZE    Op = 0x3b
	EXTCODECOPY    Op = chain.EXTCODECOPY
	RETURNDATASIZE Op = 0x3d
	RETURNDATACOPY Op = chain.RETURNDATACOPY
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
	MSTORE         Op = chain.MSTORE
	MSTORE8        Op = chain.MSTORE8
	SLOAD          Op = chain.SLOAD
	SSTORE         Op = chain.SSTORE
	JUMP           Op = 0x56
	JUMPI          Op = 0x57
	PC             Op = 0x58
	MSIZE          Op = 0x59
	GAS            Op = 0x5a
	JUMPDEST       Op = 0x5b
	TLOAD          Op = 0x5c
	TSTORE         Op = 0x5d
	MCOPY          Op = chain.MCOPY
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
	CREATE         Op = chain.CREATE
	CALL           Op = chain.CALL
	CALLCODE       Op = chain.CALLCODE
	RETURN         Op = 0xf3
	DELEGATECALL   Op = chain.DELEGATECALL
	CREATE2        Op = chain.CREATE2
	STATICCALL     Op = chain.STATICCALL
	REVERT         Op = chain.REVERT
	INVALID        Op = 0xfe
)

// operandSize returns how many bytes of code belong to op, after its own.
func operandSize(op Op) int {
	if PUSH1 <= op && op <= PUSH32 {
		return int(op - PUSH0)
	}
	return 0
}

// A spec is what an opcode needs before its operands are looked at.
type spec struct {
	gas          uint64 // the fixed part
	pops, pushes int
}

// suits reports whether a stack of some height has the operands, and room for the results.
func (s *spec) suits(height int) bool { return height >= s.pops && height-s.pops+s.pushes <= maxStack }

var specs = func() [256]spec {
	s := [256]spec{
		STOP:           {0, 0, 0},
		ADD:            {3, 2, 1},
		MUL:            {5, 2, 1},
		SUB:            {3, 2, 1},
		DIV:            {5, 2, 1},
		SDIV:           {5, 2, 1},
		MOD:            {5, 2, 1},
		SMOD:           {5, 2, 1},
		ADDMOD:         {8, 3, 1},
		MULMOD:         {8, 3, 1},
		EXP:            {0, 2, 1},
		SIGNEXTEND:     {5, 2, 1},
		LT:             {3, 2, 1},
		GT:             {3, 2, 1},
		SLT:            {3, 2, 1},
		SGT:            {3, 2, 1},
		EQ:             {3, 2, 1},
		ISZERO:         {3, 1, 1},
		AND:            {3, 2, 1},
		OR:             {3, 2, 1},
		XOR:            {3, 2, 1},
		NOT:            {3, 1, 1},
		BYTE:           {3, 2, 1},
		SHL:            {3, 2, 1},
		SHR:            {3, 2, 1},
		SAR:            {3, 2, 1},
		CLZ:            {5, 1, 1},
		KECCAK256:      {30, 2, 1},
		ADDRESS:        {2, 0, 1},
		BALANCE:        {100, 1, 1},
		ORIGIN:         {2, 0, 1},
		CALLER:         {2, 0, 1},
		CALLVALUE:      {2, 0, 1},
		CALLDATALOAD:   {3, 1, 1},
		CALLDATASIZE:   {2, 0, 1},
		CALLDATACOPY:   {3, 3, 0},
		CODESIZE:       {2, 0, 1},
		CODECOPY:       {3, 3, 0},
		GASPRICE:       {2, 0, 1},
		EXTCODESIZE:    {100, 1, 1},
		EXTCODECOPY:    {100, 4, 0},
		RETURNDATASIZE: {2, 0, 1},
		RETURNDATACOPY: {3, 3, 0},
		EXTCODEHASH:    {100, 1, 1},
		COINBASE:       {2, 0, 1},
		TIMESTAMP:      {2, 0, 1},
		NUMBER:         {2, 0, 1},
		PREVRANDAO:     {2, 0, 1},
		GASLIMIT:       {2, 0, 1},
		CHAINID:        {2, 0, 1},
		SELFBALANCE:    {5, 0, 1},
		BASEFEE:        {2, 0, 1},
		BLOBHASH:       {3, 1, 1},
		BLOBBASEFEE:    {2, 0, 1},
		POP:            {2, 1, 0},
		MLOAD:          {3, 1, 1},
		MSTORE:         {3, 2, 0},
		MSTORE8:        {3, 2, 0},
		SLOAD:          {0, 1, 1},
		SSTORE:         {0, 2, 0},
		JUMP:           {8, 1, 0},
		JUMPI:          {10, 2, 0},
		PC:             {2, 0, 1},
		MSIZE:          {2, 0, 1},
		GAS:            {2, 0, 1},
		JUMPDEST:       {1, 0, 0},
		TLOAD:          {100, 1, 1},
		TSTORE:         {100, 2, 0},
		MCOPY:          {3, 3, 0},
		PUSH0:          {2, 0, 1},
		CREATE:         {32000, 3, 1},
		CALL:           {100, 7, 1},
		CALLCODE:       {100, 7, 1},
		RETURN:         {0, 2, 0},
		DELEGATECALL:   {100, 6, 1},
		CREATE2:        {32000, 4, 1},
		STATICCALL:     {100, 6, 1},
		REVERT:         {0, 2, 0},
		INVALID:        {0, 0, 0},
	}
	for n := 1; n <= 32; n++ {
		s[PUSH0+Op(n)] = spec{3, 0, 1}
	}
	for n := 1; n <= 16; n++ {
		s[DUP1+Op(n-1)] = spec{3, n, n + 1}
		s[SWAP1+Op(n-1)] = spec{3, n + 1, n + 1}
	}
	for n := range 5 {
		s[LOG0+Op(n)] = spec{0, n + 2, 0}
	}
	return s
}()
