package geth

import (
	"errors"
	"slices"
	"testing"

	"github.com/larchain/tracewell/internal/larchain/vm"
	"github.com/larchain/tracewell/internal/larchain/vm/vmtest"
)

// failsToTouch reports whether a step that would have read or written state lacked its operands or its gas.
// geth then panics, or reports state that no witness has.
func failsToTouch(x *vm.Execution) bool {
	touching := []vm.Op{
		vm.SLOAD, vm.SSTORE, vm.TLOAD, vm.TSTORE, vm.KECCAK256, vm.EXTCODESIZE, vm.EXTCODECOPY, vm.EXTCODEHASH,
		vm.CALL, vm.CALLCODE, vm.DELEGATECALL, vm.STATICCALL,
	}
	return x.Rerun(vm.Hooks{Step: func(s *vm.Step) error {
		if s.Err != nil && slices.Contains(touching, s.Op) {
			return errors.New("found")
		}
		return nil
	}}) != nil
}

func TestERC7562(t *testing.T) {
	t.Parallel()
	compared := 0
	for seed := range uint64(400) {
		before, txs := vmtest.Random(seed)
		p := runBoth(t, vm.Env{Number: 1, Time: 1}, before, txs)
		for i, x := range p.executions {
			if failsToTouch(x) {
				continue
			}
			compared++
			for _, config := range []string{`{}`, `{"withLog":true,"ignoredOpcodes":["0x1","0x55"],"stackTopItemsSize":2}`} {
				if ours, theirs := p.traces(t, i, `{"tracer":"erc7562Tracer","tracerConfig":`+config+`}`); ours != theirs {
					t.Fatalf("seed %d, transaction %d, %s:\n%s", seed, i, config, firstDifference(ours, theirs))
				}
			}
		}
	}
	if t.Log("compared", compared); compared < 400 {
		t.Error("too few transactions were compared")
	}
}
