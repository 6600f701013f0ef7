package bundle_test

import (
	"bytes"
	"errors"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"github.com/larchain/tracewell/internal/ethereum/bundle"
	. "github.com/larchain/tracewell/internal/ethereum/ethereumtest" //nolint:revive // its words are these tests'
	"github.com/larchain/tracewell/internal/ethereum/witness"
	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/proof/item"
)

// geth deletes slots and accounts in the order of a Go map, and a branch that is left with one child loads that child.
// If the order decided which nodes are loaded, two honest peers would refuse each other's closing parts.
func TestDeletionsNeedTheSameNodesOnEveryRun(t *testing.T) {
	longtest.Skip(t)
	const contracts, slots = 24, 200
	genesis, random := Genesis(false), rand.New(rand.NewPCG(1, 2))
	for i := range contracts {
		code, storage := program.New(), map[common.Hash]common.Hash{}
		for slot := range slots {
			if storage[common.Hash{31: byte(slot)}] = (common.Hash{byte(1 + i)}); random.IntN(contracts) <= i {
				code.Sstore(slot, 0)
			} else if random.IntN(8) == 0 {
				code.Sstore(slots+slot, 1)
			}
		}
		genesis.Alloc[common.Address{0xaa, byte(i)}] = types.Account{Code: code.Bytes(), Storage: storage, Balance: new(big.Int)}
	}
	destroyAll := program.New()
	for i := range 200 {
		address := common.Address{0xab, byte(i)}
		genesis.Alloc[address] = types.Account{Code: program.New().Selfdestruct(Idle).Bytes(), Balance: new(big.Int)}
		if i%8 > 0 {
			destroyAll.Push(0).Push(0).Push(0).Push(0).Push(0).Push(address).Push(50_000).Op(vm.CALL, vm.POP)
		}
	}
	n := NewNode(genesis)
	defer n.Close()
	for range London - 1 { // before Byzantium, each transaction has a root of its own
		n.Mine(func(Miner) {})
	}
	block := n.Mine(func(m Miner) {
		for i := range contracts {
			m.Send(&common.Address{0xaa, byte(i)}, 3_000_000, nil)
		}
		m.Send(nil, 5_000_000, destroyAll.Bytes())
	})
	want := n.Blocks[London].Bundle.Parts
	if closing := Must(witness.Decode(want[len(want)-1])); len(closing.Nodes) < 100 {
		t.Fatalf("the deletions load only %d nodes", len(closing.Nodes))
	}
	for run := range 20 {
		got := Must(bundle.Cut(t.Context(), n.Rules, n.Chain.GetHeaderByHash(block.ParentHash()), block, n.Source)).Seal(n.Blocks[London-1].Seal)
		if !slices.EqualFunc(got.Whole, want, func(a, b item.Part) bool { return bytes.Equal(a.Data, b.Data) }) {
			t.Fatalf("run %d cuts another bundle", run)
		}
		Must(item.Verify(bundle.Verifier{Rules: n.Rules}, got.Bundle.Key, n.Proven(London), want))
	}
}

func TestPartsOutOfOrderAreRefused(t *testing.T) {
	n := tour()
	parts := n.Blocks[Osaka].Bundle.Parts
	for i := 1; i < len(parts); i++ {
		for j := 1; j < i; j++ {
			swapped := slices.Clone(parts)
			swapped[i], swapped[j] = parts[j], parts[i]
			if err := verify(n, Osaka, swapped); !bytes.Equal(parts[i].Data, parts[j].Data) && !errors.Is(err, item.ErrInvalid) {
				t.Errorf("with parts %d and %d swapped it gives %v", j, i, err)
			}
		}
	}
}
