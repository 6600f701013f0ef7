package ethereum_test

import (
	"fmt"
	"math/big"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/larchain/tracewell"
	. "github.com/larchain/tracewell/internal/ethereum/ethereumtest" //nolint:revive // its words are these tests'
)

var factory, ofGenesis = common.Address{0xfa}, common.Address{0xfb}

// mortal sets a slot as [Store] does. With no input, it destroys itself.
var mortal = program.New().Op(vm.CALLDATASIZE).Push(6).Op(vm.JUMPI, vm.CALLER, vm.SELFDESTRUCT, vm.JUMPDEST).
	Push(32).Op(vm.CALLDATALOAD).Push(0).Op(vm.CALLDATALOAD, vm.SSTORE).Bytes()

// beforeCancun returns a chain with a factory that runs its input by CREATE2, and a mortal contract whose slot 1 is full.
func beforeCancun() *Node {
	g := Genesis(true)
	g.Config.CancunTime, g.Config.PragueTime, g.Config.OsakaTime = nil, nil, nil
	create := program.New().Op(vm.CALLDATASIZE).Push(0).Push(0).Op(vm.CALLDATACOPY).Push(0).Op(vm.CALLDATASIZE).Push(0).Push(0).Op(vm.CREATE2)
	g.Alloc[factory] = types.Account{Code: create.Bytes(), Balance: new(big.Int)}
	g.Alloc[ofGenesis] = types.Account{Code: mortal, Balance: new(big.Int), Storage: map[common.Hash]common.Hash{{31: 1}: {31: 9}}}
	return NewNode(g)
}

func TestASlotsHistoryHasTheDestructionsThatClearedIt(t *testing.T) {
	node, init := beforeCancun(), program.New().ReturnViaCodeCopy(mortal).Bytes()
	contract := crypto.CreateAddress2(factory, common.Hash{}, crypto.Keccak256(init))
	const create, destroy = -1, -2
	// Each block's steps. Any other number is stored in slot 1.
	for _, steps := range [][]int{{create}, {42}, {}, {destroy}, {create}, {destroy}, {create, 7, destroy, create, destroy}, {create, 8}, {0}, {destroy}, {create, 5}, {}, {5}, {destroy}} {
		node.Mine(func(m Miner) {
			for _, step := range steps {
				switch step {
				case create:
					m.Send(&factory, 200_000, init)
				case destroy:
					m.Send(&contract, 100_000, nil)
				default:
					m.Send(&contract, 100_000, Words(1, byte(step)))
				}
			}
			if len(steps) == 0 {
				m.Send(&ofGenesis, 100_000, nil)
			}
		})
	}
	n, slot := serve(t, node), tracewell.Hash{31: 1}
	all := []string{"2:0 0 42", "4:0 42 0", "7:1 0 7", "7:2 7 0", "8:1 0 8", "9:0 8 0", "11:1 0 5", "14:0 5 0"}
	for from, want := range map[uint64][]string{0: all, 4: all[1:], 14: all[7:]} {
		var inGo, byRPC []string
		for m, err := range n.client.SlotHistory(t.Context(), tracewell.Address(contract), slot, from, 14) {
			inGo = append(inGo, fmt.Sprintf("%d:%d %d %d", Must(m, err).Block.Number, m.Index, m.Before[31], m.After[31]))
		}
		var page struct {
			Transactions []struct {
				Block, Index  int
				Before, After common.Hash
			}
		}
		n.result(&page, "tracewell_getHistory", contract, "latest", fmt.Sprintf(`{"slot":"0x1","fromBlock":"%#x"}`, from))
		for _, m := range slices.Backward(page.Transactions) {
			byRPC = append(byRPC, fmt.Sprintf("%d:%d %d %d", m.Block, m.Index, m.Before[31], m.After[31]))
		}
		if !slices.Equal(inGo, want) || !slices.Equal(byRPC, want) {
			t.Errorf("from block %d, Go has %q and the gateway %q; want %q", from, inGo, byRPC, want)
		}
	}

	// No proof has what the genesis file put in a slot that nothing has read.
	if got := n.call("tracewell_getHistory", ofGenesis, "latest", `{"slot":"0x1"}`); !strings.Contains(got.Error.Message, "unsupported: block 3 deletes") {
		t.Errorf("the history of such a slot is %s, %+v", got.Result, got.Error)
	}
	changes := Must(Must(n.client.Trace(t.Context(), tracewell.Hash(node.Chain.GetBlockByNumber(4).Transactions()[0].Hash()))).Transactions())[0].Changes
	if !slices.ContainsFunc(changes, func(c tracewell.Change) bool { return c.Address == tracewell.Address(contract) && c.StorageCleared }) {
		t.Errorf("the net changes of a destruction are %+v", changes)
	}
}

func TestAnAddressesHistoryHasCallsThatReadNoAccount(t *testing.T) {
	node, callee, precompile := beforeCancun(), common.Address{0xca}, common.Address{19: 4}
	node.Mine(func(m Miner) {
		m.Send(nil, 200_000, program.New().CallCode(nil, callee, 99, 0, 0, 0, 0).DelegateCall(nil, precompile, 0, 0, 0, 0).Bytes())
	})
	n := serve(t, node)
	for address, want := range map[common.Address]int{callee: 1, precompile: 1, Idle: 0} {
		count := 0
		for _, err := range n.client.History(t.Context(), tracewell.Address(address), 0, 1) {
			count += Must(1, err)
		}
		if count != want {
			t.Errorf("%v has %d transactions", address, count)
		}
	}
}
