// Package vmtest makes bytecode and small worlds for tests of the VM.
package vmtest

import (
	"encoding/binary"
	"fmt"

	"github.com/holiman/uint256"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/vm"
)

// Asm assembles code. An opcode or a []byte stands for itself; an int, an
// address or a *uint256.Int is pushed.
func Asm(parts ...any) []byte {
	var code []byte
	push := func(b []byte) { code = append(append(code, byte(vm.PUSH0)+byte(len(b))), b...) }
	for _, part := range parts {
		switch p := part.(type) {
		case vm.Op:
			code = append(code, byte(p))
		case []byte:
			code = append(code, p...)
		case int:
			push(uint256.NewInt(uint64(p)).Bytes())
		case larchain.Address:
			push(p[:])
		case *uint256.Int:
			push(p.Bytes())
		default:
			panic(fmt.Sprintf("cannot assemble a %T", part))
		}
	}
	return code
}

// Store returns code that writes data to memory at offset 0.
func Store(data []byte) []byte {
	var code []byte
	for at := 0; at < len(data); at += 32 {
		var word [32]byte
		copy(word[:], data[at:])
		code = Asm(code, vm.PUSH32, word[:], at, vm.MSTORE)
	}
	return code
}

// Deployer returns creation code that leaves code behind.
func Deployer(code []byte) []byte { return Asm(Store(code), len(code), 0, vm.RETURN) }

// Call returns code that calls to with no input, all gas, and value, and
// leaves the flag of success on the stack.
func Call(to larchain.Address, value int) []byte { return Asm(0, 0, 0, 0, value, to, vm.GAS, vm.CALL) }

// Address returns the nth test address, which is far from Ethereum's precompiles.
func Address(n int) larchain.Address {
	a := larchain.Address{0xaa}
	binary.BigEndian.PutUint32(a[len(a)-4:], uint32(n))
	return a
}

// Word returns n as a slot's name or value.
func Word(n int) larchain.Hash { return uint256.NewInt(uint64(n)).Bytes32() }

// Put gives an account a balance and code. One with code gets nonce 1.
func Put(s *vm.MemoryState, address larchain.Address, balance uint64, code []byte) {
	a := larchain.Account{Balance: uint256.Int{balance}, CodeHash: s.PutCode(code), Nonce: uint64(min(len(code), 1))}
	s.Put(larchain.AccountKey(address), a.Value())
}
