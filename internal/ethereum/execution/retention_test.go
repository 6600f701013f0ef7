package execution

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/eth/tracers"

	"github.com/larchain/tracewell/internal/ethereum/bundle"
	. "github.com/larchain/tracewell/internal/ethereum/ethereumtest" //nolint:revive // its words are these tests'
	"github.com/larchain/tracewell/internal/ethereum/replay"
	"github.com/larchain/tracewell/internal/lab/longtest"
)

// callTo returns the execution of a call to some code.
func callTo(t *testing.T, gas uint64, code *program.Program) *replay.Execution {
	genesis, address := Genesis(true), common.Address{0xaa}
	genesis.Alloc[address] = types.Account{Code: code.Bytes(), Balance: common.Big0}
	n := NewNode(genesis)
	t.Cleanup(n.Close)
	n.Mine(func(m Miner) { m.Send(&address, gas, nil) })
	b := n.Blocks[1].Bundle
	check := Must(bundle.Verifier{Rules: n.Rules}.Open(b.Key, n.Proven(1), b.Parts[0]))
	Must(0, check.Feed(b.Parts[1]))
	verified, _ := bundle.Replayed(check)
	return verified.Executions()[0]
}

// weigh returns the most bytes that a trace is said to hold, its run's included, and the bytes of its JSON.
func weigh(x *replay.Execution, options string) (held, size int, err error) {
	t := Must(newTracer(x.Rules.Config, []byte(options))).(*tracer)
	own := Must(t.start(&tracers.Context{BlockHash: x.Hash, BlockNumber: x.Header.Number, TxHash: x.Tx.Hash()}))
	meter := &replay.Meter{Tick: func(_, bytes int) error { held = max(held, bytes); return nil }}
	if err := x.Watch(meter, t.newScale(x, meter).around(x, own.Hooks)); err != nil {
		return 0, 0, err
	}
	return held, len(Must(own.GetResult())), nil
}

// forever repeats some code until the gas ends.
func forever(body func(*program.Program) *program.Program) *program.Program {
	return body(program.New().Op(vm.JUMPDEST)).Jump(0)
}

func callSelf(p *program.Program) *program.Program {
	return p.Op(vm.PUSH0, vm.PUSH0, vm.PUSH0, vm.PUSH0, vm.PUSH0, vm.ADDRESS, vm.GAS, vm.CALL, vm.POP)
}

func TestNoTraceIsLargerThanItsEstimate(t *testing.T) {
	longtest.Skip(t)
	sameSlots := program.New()
	for slot := range 30 {
		sameSlots.Push(slot).Op(vm.SLOAD, vm.POP)
	}
	for name, code := range map[string]*program.Program{
		"transient slots":  forever(func(p *program.Program) *program.Program { return p.Op(vm.GAS, vm.TLOAD, vm.POP) }),
		"one code's hash":  forever(func(p *program.Program) *program.Program { return p.Op(vm.ADDRESS, vm.EXTCODEHASH, vm.POP) }),
		"slots, each call": callSelf(callSelf(sameSlots)),
		"deep calls":       callSelf(callSelf(program.New())),
		"selectors": forever(func(p *program.Program) *program.Program {
			return p.Op(vm.GAS, vm.PUSH0, vm.MSTORE, vm.PUSH0, vm.PUSH0).Push(4).Push(28).Op(vm.CALLER, vm.GAS, vm.STATICCALL, vm.POP)
		}),
	} {
		x := callTo(t, 1_000_000, code)
		for _, tracer := range Tracers {
			options := `{"limit":1000000,"tracer":"` + tracer + `"}`
			// The last few bytes are the result's own brackets.
			if held, size, err := weigh(x, options); err != nil || heldPerByte*(size-1000) > held-x.Cost.Memory/2 && size > 1000 {
				t.Errorf("%s: %s gives %d bytes and %v, and was said to hold %d", name, tracer, size, err, held)
			}
		}
	}
}

// Each read shows all the slots before it, so the whole trace has 280 MB.
func TestALimitMakesAnyTraceOfStepsSmallEnough(t *testing.T) {
	longtest.Skip(t)
	x := callTo(t, 4_300_000, forever(func(p *program.Program) *program.Program { return p.Op(vm.GAS, vm.SLOAD, vm.POP) }))
	if held, size, err := weigh(x, `{"limit":1000000}`); err != nil || size < 1_000_000 || held < heldPerByte*size || held > 10*size {
		t.Errorf("it gives %d bytes and %v, and was said to hold %d", size, err, held)
	}
}
