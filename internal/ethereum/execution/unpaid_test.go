package execution_test

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/holiman/uint256"

	"github.com/larchain/tracewell/internal/ethereum/bundle"
	. "github.com/larchain/tracewell/internal/ethereum/ethereumtest" //nolint:revive // its words are these tests'
	"github.com/larchain/tracewell/internal/proof/item"
)

// erc7562Tracer shows what a step would have read, even if it has run out of gas.
func TestReadsThatRanOutOfGasAreProvedUpToABound(t *testing.T) {
	genesis, loads, sizes, calls := Genesis(true), common.Address{0xa1}, common.Address{0xa2}, common.Address{0xa3}
	for address, code := range map[common.Address]*program.Program{
		loads: program.New().Push(0).Op(vm.CALLDATALOAD, vm.SLOAD),
		sizes: program.New().Push(Idle).Op(vm.EXTCODESIZE),
		calls: program.New().Call(nil, Refuse, 0, 0, 0, 0, 0),
	} {
		genesis.Alloc[address] = types.Account{Code: code.Bytes(), Storage: map[common.Hash]common.Hash{{31: 3}: {7}}, Balance: new(big.Int)}
	}
	n := NewNode(genesis)
	defer n.Close()
	for slots, wantRefused := range map[int]int{14: 0, 15: 1} {
		code, little := program.New(), uint256.NewInt(500)
		code.Call(little, sizes, 0, 0, 0, 0, 0).Call(little, calls, 0, 0, 0, 0, 0)
		for slot := range slots {
			code.Push(slot).Push(0).Op(vm.MSTORE).Call(little, loads, 0, 0, 32, 0, 0)
		}
		number := n.Mine(func(m Miner) { m.Send(nil, 1_000_000, code.Bytes()) }).NumberU64()
		b := n.Blocks[number].Bundle
		Must(item.Verify(bundle.ForHolder(n.Rules), b.Key, n.Proven(number), b.Parts))
		if _, refused := compareWithGeth(t, n, number); refused != wantRefused {
			t.Errorf("with %d failed reads, %d settings are refused", 2+slots, refused)
		}
	}
}
