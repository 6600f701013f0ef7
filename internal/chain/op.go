package chain

import (
	"fmt"
	"strings"
)

// An Op is an opcode, with the byte and meaning that it has in the EVM.
type Op byte

// The opcodes that matter to those who watch a run.
const (
	CALLDATACOPY   Op = 0x37
	CODECOPY       Op = 0x39
	EXTCODECOPY    Op = 0x3c
	RETURNDATACOPY Op = 0x3e
	MSTORE         Op = 0x52
	MSTORE8        Op = 0x53
	SLOAD          Op = 0x54
	SSTORE         Op = 0x55
	MCOPY          Op = 0x5e
	CREATE         Op = 0xf0
	CALL           Op = 0xf1
	CALLCODE       Op = 0xf2
	DELEGATECALL   Op = 0xf4
	CREATE2        Op = 0xf5
	STATICCALL     Op = 0xfa
	REVERT         Op = 0xfd
	SELFDESTRUCT   Op = 0xff
)

// Creates reports whether op makes a contract.
func (op Op) Creates() bool { return op == CREATE || op == CREATE2 }

// String returns the name that geth prints, whether or not the chain runs the opcode.
func (op Op) String() string { return opNames[op] }

var opNames = func() (names [256]string) {
	for op := range names {
		names[op] = fmt.Sprintf("opcode %#x not defined", op)
	}
	for first, run := range map[int]string{
		0x00: "STOP ADD MUL SUB DIV SDIV MOD SMOD ADDMOD MULMOD EXP SIGNEXTEND",
		0x10: "LT GT SLT SGT EQ ISZERO AND OR XOR NOT BYTE SHL SHR SAR CLZ",
		0x20: "KECCAK256",
		0x30: "ADDRESS BALANCE ORIGIN CALLER CALLVALUE CALLDATALOAD CALLDATASIZE CALLDATACOPY CODESIZE CODECOPY GASPRICE",
		0x3b: "EXTCODESIZE EXTCODECOPY RETURNDATASIZE RETURNDATACOPY EXTCODEHASH BLOCKHASH COINBASE TIMESTAMP NUMBER DIFFICULTY",
		0x45: "GASLIMIT CHAINID SELFBALANCE BASEFEE BLOBHASH BLOBBASEFEE SLOTNUM",
		0x50: "POP MLOAD MSTORE MSTORE8 SLOAD SSTORE JUMP JUMPI PC MSIZE GAS JUMPDEST TLOAD TSTORE MCOPY PUSH0",
		0xd0: "DATALOAD DATALOADN DATASIZE DATACOPY",
		0xe0: "RJUMP RJUMPI RJUMPV CALLF RETF JUMPF DUPN SWAPN EXCHANGE",
		0xec: "EOFCREATE",
		0xee: "RETURNCONTRACT",
		0xf0: "CREATE CALL CALLCODE RETURN DELEGATECALL CREATE2",
		0xf7: "RETURNDATALOAD EXTCALL EXTDELEGATECALL STATICCALL EXTSTATICCALL",
		0xfd: "REVERT INVALID SELFDESTRUCT",
	} {
		copy(names[first:], strings.Fields(run))
	}
	for n := range 32 {
		names[0x60+n] = fmt.Sprint("PUSH", n+1)
	}
	for n := range 16 {
		names[0x80+n], names[0x90+n] = fmt.Sprint("DUP", n+1), fmt.Sprint("SWAP", n+1)
	}
	for n := range 5 {
		names[0xa0+n] = fmt.Sprint("LOG", n)
	}
	return names
}()
