package execution_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/chain"
	. "github.com/larchain/tracewell/internal/ethereum/ethereumtest" //nolint:revive // its words are these tests'
	"github.com/larchain/tracewell/internal/ethereum/execution"
)

// contract is the address of one of the programs given to [calling].
func contract(i int) common.Address { return common.Address{0xaa, byte(i)} }

// calling returns a node whose block 1 calls the first few of some programs, in order.
func calling(t *testing.T, gas uint64, called int, codes ...*program.Program) *Node {
	genesis := Genesis(true)
	for i, code := range codes {
		genesis.Alloc[contract(i)] = types.Account{Code: code.Bytes(), Balance: common.Big0}
	}
	n := NewNode(genesis)
	t.Cleanup(n.Close)
	n.Mine(func(m Miner) {
		for i := range called {
			m.Send(new(contract(i)), gas, nil)
		}
	})
	return n
}

// repeat runs some code so many times, with the number of turns left on the stack.
func repeat(p *program.Program, turns int, body func(*program.Program)) *program.Program {
	_, loop := p.Push(turns).Jumpdest()
	body(p)
	return p.Push(1).Op(vm.SWAP1, vm.SUB, vm.DUP1).Push(loop).Op(vm.JUMPI, vm.POP)
}

// descend calls itself until it is so deep. Its input has a byte for each level.
func descend(depth int) *program.Program {
	const bottom = 24
	p := program.New().Op(vm.CALLDATASIZE, vm.PUSH2).Append([]byte{byte(depth >> 8), byte(depth)}).Op(vm.EQ).Push(bottom).Op(vm.JUMPI)
	p.Op(vm.PUSH0, vm.PUSH0).Push(1).Op(vm.CALLDATASIZE, vm.ADD, vm.PUSH0, vm.PUSH0, vm.ADDRESS, vm.GAS, vm.CALL, vm.STOP)
	return p.Append(make([]byte, bottom-p.Size())).Op(vm.JUMPDEST)
}

// within runs f as a server with 64 MiB would.
func within(t *testing.T, deadline time.Time, f func(context.Context) error) error {
	ctx, task := budget.New(1, 64<<20).Start(t.Context(), "", deadline)
	defer task.End()
	return task.Run(0, func() error { return f(ctx) })
}

func expectTooLarge(t *testing.T, n *Node, options ...string) {
	t.Helper()
	for _, o := range options {
		if got, err := trace(t.Context(), execution.New(n.Rules), o, whole(n, 1).Executions[0]); !errors.Is(err, chain.ErrTraceTooLarge) || len(got) > 0 {
			t.Errorf("%s gives %d bytes, and %v", o, len(got), err)
		}
	}
}

// expectGeths traces within a server's budget.
func expectGeths(t *testing.T, n *Node, options ...string) {
	t.Helper()
	b := whole(n, 1)
	for _, o := range options {
		var got []byte
		err := within(t, time.Time{}, func(ctx context.Context) (err error) {
			got, err = trace(ctx, execution.New(n.Rules), o, b.Executions[0])
			return err
		})
		if want := n.Traces(common.Hash(b.Header.Hash), o)[0]; err != nil || !bytes.Equal(got, want) {
			t.Errorf("%s gives %v,\n%.500s\nand geth\n%.500s", o, err, got, want)
		}
	}
}

func TestAHashThatRunsOutOfGasIsWeighed(t *testing.T) {
	hashing := func(size int) *Node {
		return calling(t, 1_000_000, 1, repeat(program.New(), 80, func(p *program.Program) {
			p.Op(vm.DUP1, vm.PUSH0, vm.MSTORE, vm.PUSH0, vm.PUSH0).Push(32).Op(vm.PUSH0).Push(contract(1)).Push(100).Op(vm.STATICCALL, vm.POP)
		}), program.New().Op(vm.PUSH0, vm.CALLDATALOAD).Push(size).Op(vm.SUB, vm.PUSH0, vm.KECCAK256))
	}
	tracers := []string{`{"tracer":"keccak256PreimageTracer"}`, `{"tracer":"erc7562Tracer"}`}
	expectTooLarge(t, hashing(1<<20), tracers...)
	expectGeths(t, hashing(1<<12), tracers...)
	expectGeths(t, hashing(1<<21), tracers...) // geth keeps none that reaches so far
}

// allocated returns the bytes that f allocates, which grow with the encoder's work, and not with the machine's load.
func allocated(f func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func TestDataInDeepCallsIsEncodedOnce(t *testing.T) {
	deep := func(data int) *Node {
		return calling(t, 16_000_000, 1, descend(150).StaticCall(nil, Sender, 0, data, 0, 0))
	}
	trees := []string{`{"tracer":"callTracer"}`, `{"tracer":"erc7562Tracer"}`, `{"tracer":"muxTracer","tracerConfig":{"callTracer":{},"erc7562Tracer":{}}}`}
	expectGeths(t, deep(10), trees...)
	n := deep(1 << 19)
	x := whole(n, 1).Executions[0]
	for _, options := range trees {
		var got []byte
		if bytes := allocated(func() { got = Must(trace(t.Context(), execution.New(n.Rules), options, x)) }); len(got) < 1<<20 || bytes > 30*uint64(len(got)) {
			t.Errorf("%s takes %d bytes to give %d", options, bytes, len(got))
		}
	}
}

func TestAnEncodingThatWouldEndLateIsNotBegun(t *testing.T) {
	// Each of the calls is copied once for each level, which counts for about half a second.
	n := calling(t, 16_000_000, 1, repeat(descend(200), 4000, func(p *program.Program) { p.StaticCall(nil, Sender, 0, 0, 0, 0).Op(vm.POP) }))
	x := whole(n, 1).Executions[0]
	synctest.Test(t, func(t *testing.T) {
		for left, want := range map[time.Duration]error{100 * time.Millisecond: budget.ErrSlow, 5 * time.Second: nil} {
			err := within(t, time.Now().Add(left), func(ctx context.Context) error {
				_, err := trace(ctx, execution.New(n.Rules), `{"tracer":"flatCallTracer"}`, x)
				return err
			})
			if !errors.Is(err, want) {
				t.Errorf("with %v left it gives %v", left, err)
			}
		}
	})
}

func TestWhatATracerLeavesOutIsNotWeighed(t *testing.T) {
	identity := common.BytesToAddress([]byte{4})
	n := calling(t, 8_000_000, 1, repeat(program.New(), 200, func(p *program.Program) { p.StaticCall(nil, identity, 0, 100_000, 0, 0).Op(vm.POP) }))
	expectGeths(t, n, `{"tracer":"flatCallTracer"}`)
	n = calling(t, 16_000_000, 1, repeat(program.New(), 25_000, func(p *program.Program) { p.Op(vm.PUSH0, vm.PUSH0, vm.LOG0) }))
	expectGeths(t, n, `{"tracer":"flatCallTracer"}`, `{"tracer":"callTracer"}`)
}

func TestATransactionThatCannotBeTracedCostsItsBlockOnlyItsEntry(t *testing.T) {
	loop := func(turns int) *program.Program { return repeat(program.New(), turns, func(*program.Program) {}) }
	n := calling(t, 2_000_000, 4, loop(10), loop(15_000), program.New().Op(vm.SLOAD), loop(20))
	b, c := whole(n, 1), execution.New(n.Rules)
	r := query.Result{Block: &query.Block{Chain: c, Header: b.Header, TxHashes: b.TxHashes, Executions: b.Executions, Shapes: b.Shapes}, Index: query.WholeBlock}
	for options, refused := range map[string]struct {
		index  int
		reason string
	}{`{}`: {1, "too_large"}, `{"tracer":"erc7562Tracer"}`: {2, "unsupported"}} {
		var out bytes.Buffer
		var entries []struct {
			Result json.RawMessage
			Error  string
		}
		Must(0, within(t, time.Time{}, func(ctx context.Context) error {
			if err := r.WriteTrace(ctx, &out, Must(c.Tracer([]byte(options)))); err != nil {
				return err
			}
			return budget.From(ctx).Take(30 << 20) // nothing of the refused trace is still charged
		}))
		if Must(0, json.Unmarshal(out.Bytes(), &entries)); len(entries) != 4 {
			t.Fatalf("%s gives %d entries", options, len(entries))
		}
		for i, e := range entries {
			if i == refused.index && !strings.Contains(e.Error, refused.reason) || i != refused.index && !bytes.Equal(e.Result, Must(trace(t.Context(), c, options, b.Executions[i]))) {
				t.Errorf("%s gives transaction %d the result %.100s, and the error %q", options, i, e.Result, e.Error)
			}
		}
	}
}

// geth ends a run only at a jump, and this one has none.
func TestNoPrecompileRunsOnceItsCallerHasLeft(t *testing.T) {
	const size = 64 << 10
	code := program.New().Push(1).Push(size - 32).Op(vm.MSTORE)
	for range 200 {
		code.StaticCall(nil, common.BytesToAddress([]byte{4}), 0, size, 0, 0).Op(vm.POP) // it copies its input
	}
	x := whole(calling(t, 3_000_000, 1, code), 1).Executions[0]
	rerun := func(ending error) uint64 {
		return allocated(func() {
			if err := x.Rerun(chain.Hooks{Tick: func(int, int) error { return ending }}); !errors.Is(err, ending) {
				t.Errorf("it gives %v", err)
			}
		})
	}
	if whole, stopped := rerun(nil), rerun(context.Canceled); whole < 200*size || stopped > whole/4 {
		t.Errorf("it copies %d bytes, and %d if it is stopped at its first tick", whole, stopped)
	}
}

func TestNorDoesEcrecoverRunOnceItsCallerHasLeft(t *testing.T) {
	code := program.New()
	for i, word := range []int{1, 27, 1, 1} { // a hash and a signature
		code.Push(word).Push(32 * i).Op(vm.MSTORE)
	}
	for range 1500 {
		code.StaticCall(nil, common.BytesToAddress([]byte{1}), 0, 128, 0, 0).Op(vm.POP)
	}
	x := whole(calling(t, 10_000_000, 1, code), 1).Executions[0]
	rerun := func(ending error) uint64 {
		return allocated(func() {
			if err := x.Rerun(chain.Hooks{Tick: func(int, int) error { return ending }}); !errors.Is(err, ending) {
				t.Errorf("it gives %v", err)
			}
		})
	}
	if whole, stopped := rerun(nil), rerun(context.Canceled); stopped > whole/4 {
		t.Errorf("it allocates %d bytes, and %d if it is stopped at its first tick", whole, stopped)
	}
}
