package bundle_test

import (
	"runtime"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"github.com/larchain/tracewell/internal/ethereum/bundle"
	. "github.com/larchain/tracewell/internal/ethereum/ethereumtest" //nolint:revive // its words are these tests'
	"github.com/larchain/tracewell/internal/proof/item"
)

// heldPerGas returns the most memory that a holder's check has in use, for each gas of a transaction that repeats some steps with a counter on the stack.
func heldPerGas(steps ...vm.OpCode) float64 {
	const gas = 12_000_000
	code, loop := program.New().Push(1).Jumpdest()
	for range 20 {
		code.Op(steps...).Push(1).Op(vm.ADD)
	}
	code.Push(20_000).Op(vm.GAS, vm.GT).Push(loop).Op(vm.JUMPI)
	genesis, contract := Genesis(true), common.Address{0xaa}
	genesis.Alloc[contract] = types.Account{Code: code.Bytes(), Balance: common.Big0, Storage: map[common.Hash]common.Hash{{}: {1}}}
	n := NewNode(genesis)
	defer n.Close()
	n.Mine(func(m Miner) { m.Send(&contract, gas, nil) })
	live := func() uint64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return stats.HeapAlloc
	}
	live() // pools take two collections to empty
	before, most, ticks, v := live(), uint64(0), 0, bundle.ForHolder(n.Rules)
	v.Halt = func() error {
		if ticks++; ticks%8 == 0 {
			most = max(most, live())
		}
		return nil
	}
	Must(item.Verify(v, item.BundleKey(1), n.Proven(1), n.Blocks[1].Bundle.Parts))
	return (float64(most) - float64(before)) / gas
}

// A block of 60 Mgas then takes 60 MB, which with the collector's share and the rest of a peer is under 128.
func TestTransientSlotsTakeUnderAByteForEachGas(t *testing.T) {
	for _, steps := range [][]vm.OpCode{{vm.DUP1, vm.DUP1, vm.TSTORE}, {vm.DUP1, vm.PUSH0, vm.TSTORE}} {
		if held := heldPerGas(steps...); held < 0.2 || held > 1 {
			t.Errorf("%v takes %.2f", steps, held)
		}
	}
}
