package execution_test

import (
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"github.com/larchain/tracewell/internal/ethereum/bundle"
	. "github.com/larchain/tracewell/internal/ethereum/ethereumtest" //nolint:revive // its words are these tests'
	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/proof/item"
)

// An execution takes its state from its block's, where accounts are destroyed, made again and emptied between transactions.
func TestRandomBlocksThatDestroyAndRemakeAccountsEqualGeths(t *testing.T) {
	longtest.Skip(t)
	for seed := range uint64(3) {
		random, genesis := rand.New(rand.NewPCG(seed, 0)), Genesis(false)
		factory, empty := common.Address{0xfa}, common.Address{0xe0}
		mortal := program.New().Push(1).Op(vm.SLOAD, vm.POP).Sstore(2, 7).Selfdestruct(empty).Bytes()
		initCode := program.New().Push(2).Op(vm.SLOAD).Push(1).Op(vm.SSTORE).ReturnViaCodeCopy(mortal).Bytes()
		child := crypto.CreateAddress2(factory, common.Hash{}, crypto.Keccak256(initCode))
		genesis.Alloc[factory] = types.Account{Code: program.New().Create2(initCode, 0).Bytes(), Balance: new(big.Int)}
		genesis.Alloc[child] = types.Account{Code: mortal, Storage: map[common.Hash]common.Hash{{31: 1}: {1}, {31: 2}: {2}}, Balance: big.NewInt(3)}
		genesis.Alloc[empty] = types.Account{Balance: new(big.Int)}
		addresses := []common.Address{factory, child, child, empty, Store, Refuse, Idle, {19: 3}, {0xcb}}
		n := NewNode(genesis)
		defer n.Close()
		for number := range uint64(Amsterdam + 1) {
			n.Mine(func(m Miner) {
				for range 6 {
					code := program.New()
					for range 4 {
						switch to := addresses[random.IntN(len(addresses))]; random.IntN(6) {
						case 0:
							code.Push(to).Op([]vm.OpCode{vm.BALANCE, vm.EXTCODESIZE}[random.IntN(2)])
						case 1:
							code.Push(random.IntN(12)).Op(vm.BLOCKHASH)
						default:
							code.Call(uint256.NewInt([]uint64{100, 3000, 900_000, 900_000}[random.IntN(4)]), to, random.IntN(2), 0, 0, 0, 0)
						}
					}
					if random.IntN(5) == 0 {
						code.Op(vm.INVALID)
					}
					m.Send(nil, []uint64{3_000_000, 3_000_000, 400_000}[random.IntN(3)], code.Bytes())
				}
			})
			b := n.Blocks[number+1].Bundle
			Must(item.Verify(bundle.ForHolder(n.Rules), b.Key, n.Proven(b.Block), b.Parts))
			if equal, refused := compareWithGeth(t, n, b.Block); refused > equal/2 { // only three of the nine settings read more than the transaction
				t.Errorf("seed %d, block %d: %d traces are equal, and %d refused", seed, b.Block, equal, refused)
			}
		}
	}
}
