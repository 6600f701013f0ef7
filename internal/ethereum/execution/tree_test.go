package execution

import (
	"bytes"
	"encoding/json"
	"errors"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/eth/tracers"

	"github.com/larchain/tracewell/internal/base/panics"
	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/ethereum/bundle"
	. "github.com/larchain/tracewell/internal/ethereum/ethereumtest" //nolint:revive // its words are these tests'
	"github.com/larchain/tracewell/internal/ethereum/replay"
	"github.com/larchain/tracewell/internal/proof/item"
)

const oddContracts = 40

// oddProgram has steps of every opcode, with operands that are often out of range or missing, and calls that are often short of gas.
func oddProgram(r *rand.Rand) []byte {
	watched := []vm.OpCode{
		vm.GAS, vm.ISZERO, vm.EXTCODESIZE, vm.EXTCODEHASH, vm.EXTCODECOPY, vm.SLOAD, vm.SSTORE, vm.TLOAD, vm.TSTORE, vm.KECCAK256,
		vm.LOG0, vm.LOG1, vm.MSTORE, vm.CREATE, vm.CREATE2, vm.RETURN, vm.REVERT, vm.SELFDESTRUCT,
	}
	p := program.New()
	for range 2 + r.IntN(10) {
		if r.IntN(3) == 0 {
			p.Push(32).Push(0).Push(r.IntN(40)).Push(0)
			op := []vm.OpCode{vm.CALL, vm.CALLCODE, vm.DELEGATECALL, vm.STATICCALL}[r.IntN(4)]
			if op == vm.CALL || op == vm.CALLCODE {
				p.Push(r.IntN(2))
			}
			p.Push(common.Address{0xaa, byte(r.IntN(oddContracts))}).Push(r.IntN(1 << r.IntN(19))).Op(op)
			continue
		}
		for range 4 * min(r.IntN(40), 1) {
			if r.IntN(16) == 0 {
				p.Push([]uint64{1 << 20, 1<<20 + 1, 1 << 62, math.MaxInt64, math.MaxUint64}[r.IntN(5)])
			} else {
				p.Push(r.IntN(3) * r.IntN(20))
			}
		}
		for range 1 + r.IntN(2) {
			if op := vm.OpCode(r.IntN(256)); r.IntN(4) > 0 {
				p.Op(watched[r.IntN(len(watched))])
			} else {
				p.Op(op)
			}
		}
	}
	return p.Bytes()
}

func gethsTrace(x *replay.Execution, t *tracer) (result json.RawMessage, err error) {
	own := Must(tracers.DefaultDirectory.New(t.name, &tracers.Context{}, t.config, t.forks))
	if err := x.Watch(&replay.Meter{}, own.Hooks); err != nil {
		return nil, err
	}
	return own.GetResult()
}

func TestTreesEqualGethsOnOddPrograms(t *testing.T) {
	equal, refused := 0, 0
	for seed := range uint64(30) {
		r, genesis := rand.New(rand.NewPCG(seed, 0)), Genesis(true)
		for i := range oddContracts {
			genesis.Alloc[common.Address{0xaa, byte(i)}] = types.Account{Code: oddProgram(r), Balance: common.Big1}
		}
		n := NewNode(genesis)
		n.Mine(func(m Miner) {
			for i := range oddContracts {
				m.Send(&common.Address{0xaa, byte(i)}, 300_000, nil)
			}
		})
		b := n.Blocks[1].Bundle
		check := Must(bundle.Verifier{Rules: n.Rules}.Open(b.Key, n.Proven(1), b.Parts[0]))
		for _, part := range b.Parts[1:] {
			Must(0, check.Feed(part))
		}
		verified, _ := bundle.Replayed(check)
		for _, options := range []string{
			`{"tracer":"callTracer","tracerConfig":{"withLog":true}}`,
			`{"tracer":"erc7562Tracer","tracerConfig":{"withLog":true,"stackTopItemsSize":1}}`,
			`{"tracer":"erc7562Tracer","tracerConfig":{"ignoredOpcodes":[]}}`,
			`{"tracer":"erc7562Tracer","tracerConfig":{"ignoredOpcodes":["0x5a","0x160"]}}`,
		} {
			own := Must(newTracer(n.Rules.Config, []byte(options))).(*tracer)
			for _, x := range verified.Executions() {
				got, err := own.result(chain.Options{}, x)
				want, failure := gethsTrace(x, own)
				if _, crashed := errors.AsType[*panics.Error](err); failure != nil && errors.Is(err, item.ErrUnsupported) {
					refused++
				} else if equal++; crashed || err != nil || failure != nil || !bytes.Equal(got, want) {
					t.Fatalf("seed %d, transaction %d: %s gives %v,\n%.3000s\nand geth %v,\n%.3000s", seed, x.Index, options, err, got, failure, want)
				}
			}
		}
		n.Close()
	}
	if t.Logf("%d are equal, and %d refused", equal, refused); refused == 0 || equal < 4*refused {
		t.Error("the programs are too odd, or not odd enough")
	}
}

func TestTheUsualIgnoredOpcodesAreGeths(t *testing.T) {
	for op := vm.STOP; op < vm.SELFDESTRUCT; op++ {
		if op > vm.PUSH2 && op < vm.PUSH32 {
			continue
		}
		x := callTo(t, 100_000, program.New().Op(vm.PUSH0, vm.PUSH0, op))
		own := Must(newTracer(x.Rules.Config, []byte(`{"tracer":"erc7562Tracer"}`))).(*tracer)
		got, _ := own.result(chain.Options{}, x)
		if want, _ := gethsTrace(x, own); !bytes.Equal(got, want) {
			t.Errorf("%v gives %s, and in geth %s", op, got, want)
		}
	}
}
