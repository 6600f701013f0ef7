// Package heavy mines legal blocks that cost the most to replay, trace or hold, for tests and benchmarks.
package heavy

import (
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/vm"
	"github.com/larchain/tracewell/internal/larchain/vm/vmtest"
	"github.com/larchain/tracewell/internal/node/archive"
)

// Creation code for transactions.
var (
	// LongInputs makes 140 calls with 1 MB of input each, in about 2 million gas.
	LongInputs = repeat(140, vmtest.Asm(0, 0, 1_000_000, 0, vmtest.Address(9), 0, vm.STATICCALL, vm.POP))
	// Hashing hashes until its gas is gone.
	Hashing = vmtest.Asm(vm.JUMPDEST, 1<<14, 0, vm.KECCAK256, vm.POP, 0, vm.JUMP)
	// Preimages is Hashing of other bytes each time, which come to 150 MB.
	Preimages = vmtest.Asm(vm.JUMPDEST, vm.GAS, 0, vm.MSTORE, 1<<14, 0, vm.KECCAK256, vm.POP, 0, vm.JUMP)
	// Transient fills transient storage until its gas is gone, which takes the most memory for each gas.
	Transient = vmtest.Asm(vm.JUMPDEST, 1, vm.GAS, vm.TSTORE, 0, vm.JUMP)
	// Logs leaves 65,000 empty logs, in 26 million gas.
	Logs = repeat(65_000, vmtest.Asm(0, 0, vm.LOG0))
	// ManyCalls makes 8,000 calls, each with a log.
	ManyCalls = repeat(8000, vmtest.Asm(0, 0, 68, 0, vmtest.Address(9), 0, vm.STATICCALL, 64, 0, vm.LOG1))
	// LongOutput reverts with 128 KB, in about 100,000 gas.
	LongOutput = vmtest.Asm(1<<17, 0, vm.REVERT)
)

func repeat(n int, body []byte) []byte {
	count := vmtest.Asm(n)
	return vmtest.Asm(count, vm.JUMPDEST, body, 1, vm.SWAP1, vm.SUB, vm.DUP1, len(count), vm.JUMPI)
}

// A Miner sends from the archive's last funded account, which nobody else may use.
type Miner struct {
	Archive *archive.Archive
	nonce   uint64
}

// Mine adds a block with a creation for each code, and returns the last of them.
func (m *Miner) Mine(codes ...[]byte) (*larchain.Transaction, error) {
	funded := m.Archive.Funded()
	var txs []*larchain.Transaction
	for _, code := range codes {
		txs = append(txs, &larchain.Transaction{From: funded[len(funded)-1], Nonce: m.nonce, Gas: larchain.MaxTransactionGas, Input: code})
		m.nonce++
	}
	return txs[len(txs)-1], m.Archive.Send(txs...)
}

// Contracts deploys n distinct contracts of the greatest size, and returns code that loads them all.
func (m *Miner) Contracts(n int) ([]byte, error) {
	const perBlock = 50 // each takes 5 million gas
	var loads []byte
	for ; n > 0; n -= perBlock {
		var codes [][]byte
		for i := range uint64(min(n, perBlock)) {
			// The code is a chain of hashes from the contract's address, so it does not compress.
			start := vmtest.Asm(vm.ADDRESS, 0, vm.MSTORE, 32)
			codes = append(codes, vmtest.Asm(start, vm.JUMPDEST, 32, 32, vm.DUP1+2, vm.SUB, vm.KECCAK256, vm.DUP1+1, vm.MSTORE, 32, vm.ADD,
				vm.DUP1, larchain.MaxCodeSize, vm.GT, len(start), vm.JUMPI, larchain.MaxCodeSize, 0, vm.RETURN))
			funded := m.Archive.Funded()
			loads = vmtest.Asm(loads, vm.CreateAddress(funded[len(funded)-1], m.nonce+i), vm.EXTCODESIZE, vm.POP)
		}
		if _, err := m.Mine(codes...); err != nil {
			return nil, err
		}
	}
	return loads, nil
}
