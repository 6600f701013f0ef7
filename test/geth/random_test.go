package geth

import (
	"fmt"
	"strings"
	"testing"

	"github.com/larchain/tracewell/internal/larchain/vm"
	"github.com/larchain/tracewell/internal/larchain/vm/vmtest"
)

var testEnv = vm.Env{Number: 7, Time: 1_700_000_000}

// compareRandom compares one random block, and counts in seen the opcodes and
// failures that it reached. It stops short if a stray byte is one of the three
// opcodes that differ by design.
func compareRandom(t *testing.T, seed uint64, seen map[string]int) {
	before, txs := vmtest.Random(seed)
	p := runBoth(t, testEnv, before, txs)
	differs := false
	for _, x := range p.executions {
		err := x.Rerun(vm.Hooks{
			Step: func(s *vm.Step) error {
				name := s.Op.String()
				differs = differs || name == "COINBASE" || name == "BLOCKHASH" || name == "SELFDESTRUCT"
				seen[name]++
				return nil
			},
			Exit: func(r *vm.Result) error {
				seen[fmt.Sprint(r.Err)]++
				return nil
			},
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	if !differs {
		p.compare(t, everyOption)
	}
}

func TestRandomPrograms(t *testing.T) {
	seen := map[string]int{}
	for seed := range uint64(500) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { compareRandom(t, seed, seen) })
	}
	all := fmt.Sprint(seen)
	for _, failure := range []string{
		"execution reverted", "out of gas: write protection", "reentrancy sentry", "out of gas: gas uint64 overflow",
		"max initcode size exceeded", "invalid jump destination", "invalid opcode", "stack underflow",
		"insufficient balance", "return data out of bounds", "contract address collision", "code storage out of gas",
		"must not begin with 0xef",
	} {
		if !strings.Contains(all, failure) {
			t.Errorf("no program failed with %q", failure)
		}
	}
	want := []string{"out of gas", "gas uint64 overflow", "write protection"}
	for _, span := range [][2]vm.Op{
		{vm.STOP, vm.SIGNEXTEND}, {vm.LT, vm.CLZ}, {vm.KECCAK256, vm.KECCAK256}, {vm.ADDRESS, vm.EXTCODEHASH},
		{vm.TIMESTAMP, vm.BLOBBASEFEE}, {vm.POP, vm.LOG4}, {vm.CREATE, vm.CREATE2}, {vm.STATICCALL, vm.STATICCALL},
		{vm.REVERT, vm.INVALID},
	} {
		for op := span[0]; op <= span[1]; op++ {
			want = append(want, op.String())
		}
	}
	for _, name := range want {
		if seen[name] == 0 {
			t.Errorf("no program reached %q", name)
		}
	}
}

func FuzzRandomPrograms(f *testing.F) {
	f.Add(uint64(1 << 32))
	f.Fuzz(func(t *testing.T, seed uint64) { compareRandom(t, seed, map[string]int{}) })
}

// These are slow in geth, or say little of the VM, so they get fewer programs.
func TestTheOtherTracers(t *testing.T) {
	t.Parallel()
	options := []string{`{"tracer":"muxTracer","tracerConfig":{"4byteTracer":{},"noopTracer":{},"keccak256PreimageTracer":{}}}`}
	for _, name := range []string{"opcountTracer", "unigramTracer", "bigramTracer", "trigramTracer"} {
		options = append(options, `{"tracer":"`+name+`"}`)
	}
	for seed := range uint64(100) {
		before, txs := vmtest.Random(seed)
		runBoth(t, vm.Env{Number: 1, Time: 1}, before, txs).compare(t, options)
	}
}
