package geth

import (
	"bytes"
	"errors"
	"math"
	"math/big"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	gethvm "github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/runtime"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/eth/tracers/logger"
	"github.com/ethereum/go-ethereum/params"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/tracer"
	"github.com/larchain/tracewell/internal/larchain/vm"
	"github.com/larchain/tracewell/internal/larchain/vm/vmtest"
)

// These are the edges that random programs are too short to reach.
func TestEdges(t *testing.T) {
	for name, c := range map[string]struct {
		code  []byte
		nonce uint64
		want  string
	}{
		"full stack":      {bytes.Repeat(vmtest.Asm(0), 1025), 1, "stack limit reached"},
		"longest code":    {create(vmtest.Asm(larchain.MaxCodeSize, 0, vm.RETURN)), 1, `"type":"CREATE"`},
		"code too long":   {create(vmtest.Asm(larchain.MaxCodeSize+1, 0, vm.RETURN)), 1, "max code size exceeded"},
		"last nonce":      {create(nil), math.MaxUint64, "nonce uint64 overflow"},
		"endless descent": {vmtest.Asm(0, 0, 0, 0, vm.ADDRESS, vm.GAS, vm.DELEGATECALL), 1, "out of gas"},
	} {
		t.Run(name, func(t *testing.T) {
			before, sender, contract := vm.NewMemoryState(), vmtest.Address(0), vmtest.Address(1)
			vmtest.Put(before, sender, 1, nil)
			before.Put(larchain.AccountKey(contract), larchain.Account{Nonce: c.nonce, CodeHash: before.PutCode(c.code)}.Value())
			p := runBoth(t, testEnv, before, []*larchain.Transaction{{From: sender, To: &contract, Gas: 16_000_000}})
			p.compare(t, everyOption)
			if trace, _ := p.traces(t, 0, everyOption[0]); !strings.Contains(trace, c.want) {
				t.Errorf("the trace lacks %q", c.want)
			}
		})
	}
}

// geth's tracers pass over data that lies more than 1 MiB past memory.
func TestDataFarPastMemory(t *testing.T) {
	options := slices.Concat(everyOption[:14], []string{`{"tracer":"erc7562Tracer"}`, `{"tracer":"keccak256PreimageTracer"}`})
	for _, place := range [][2]int{{1 << 19, 1}, {1<<20 - 1, 1}, {1 << 20, 1}, {2 << 20, 32}, {1 << 20, 0}, {1 << 40, 0}} {
		offset, size := place[0], place[1]
		created := vm.Create2Address(vmtest.Address(1), larchain.Hash{}, make([]byte, size))
		for _, code := range [][]byte{
			vmtest.Asm(size, offset, vm.KECCAK256),
			vmtest.Asm(0, size, offset, 0, vm.CREATE2),
			vmtest.Asm(0, size, offset, 1, vm.CREATE2), // without the coins
			vmtest.Asm(created, vm.BALANCE, 0, size, offset, 0, vm.CREATE2),
		} {
			before, sender, contract := vm.NewMemoryState(), vmtest.Address(0), vmtest.Address(1)
			vmtest.Put(before, sender, 1, nil)
			vmtest.Put(before, contract, 0, code)
			runBoth(t, testEnv, before, []*larchain.Transaction{{From: sender, To: &contract, Gas: 16_000_000}}).compare(t, options)
		}
	}
}

func create(init []byte) []byte { return vmtest.Asm(vmtest.Store(init), len(init), 0, 0, vm.CREATE) }

func TestCreateAddress(t *testing.T) {
	for _, nonce := range []uint64{0, 1, 127, 128, 255, 256, 1 << 32, math.MaxUint64} {
		ours, theirs := vm.CreateAddress(vmtest.Address(1), nonce), crypto.CreateAddress(common.Address(vmtest.Address(1)), nonce)
		if common.Address(ours) != theirs {
			t.Errorf("nonce %d gives %v; geth has %v", nonce, ours, theirs)
		}
	}
}

// Every opcode, with no operands and with plenty, prints geth's EIP-3155 lines.
func TestStepLinesOfEveryOpcode(t *testing.T) {
	for op := range 256 {
		name := vm.Op(op).String()
		if name == "COINBASE" || name == "BLOCKHASH" || name == "SELFDESTRUCT" {
			continue
		}
		for _, operands := range []int{0, 17} {
			code := vmtest.Asm(bytes.Repeat(vmtest.Asm(33), operands), vm.Op(op))
			var ours, theirs strings.Builder
			result, err := tracer.RunWithSteps(t.Context(), &ours, code, []byte("input"))
			if err != nil {
				t.Fatal(err)
			}
			config := *params.MergedTestChainConfig
			config.ChainID = big.NewInt(larchain.DefaultChainID)
			db, _, err := NewGeth(vm.Env{}, vm.NewMemoryState(), nil).State(0)
			if err != nil {
				t.Fatal(err)
			}
			receiver := common.BytesToAddress([]byte("receiver"))
			db.SetCode(receiver, code, 0)
			output, _, err := runtime.Call(receiver, []byte("input"), &runtime.Config{
				ChainConfig: &config, State: db, Origin: common.BytesToAddress([]byte("sender")), BaseFee: new(big.Int),
				GasLimit: larchain.MaxTransactionGas, EVMConfig: gethvm.Config{Tracer: logger.NewJSONLogger(nil, &theirs)},
			})
			if !bytes.Equal(output, result.Output) || errors.Is(err, gethvm.ErrExecutionReverted) != errors.Is(result.Err, vm.ErrReverted) {
				t.Errorf("%s gives %x, %v; geth gives %x, %v", name, result.Output, result.Err, output, err)
			}
			// Geth's runner has one figure for the gas of the call and of the block.
			lines := strings.ReplaceAll(withGethsLines(ours.String()), "opcode 0xa7 not defined", "SETSELFDELEGATE") // of a later fork
			if lines != theirs.String() && vm.Op(op) != vm.GASLIMIT {
				t.Errorf("%s:\n%s", name, firstDifference(lines, theirs.String()))
			}
		}
	}
}
