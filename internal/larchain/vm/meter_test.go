package vm_test

import (
	"bytes"
	"runtime"
	"testing"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/vm"
	"github.com/larchain/tracewell/internal/larchain/vm/vmtest"
)

func liveBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // the first leaves what pools hold
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestARunHoldsLittleAndSaysHowMuch(t *testing.T) {
	for name, body := range map[string][]byte{
		"data": vmtest.Asm(1000, 0, vm.LOG0), "topics": vmtest.Asm(1, 2, 3, 4, 0, 0, vm.LOG4), "transient storage": vmtest.Asm(1, vm.GAS, vm.TSTORE),
	} {
		block, before := vm.NewBlock(vm.Env{}, vm.NewMemoryState()), liveBytes()
		var worked, told, held int
		block.Tick = func(work, bytes int) error {
			if worked += work; worked > larchain.MaxTransactionGas*95/100 && told == 0 {
				told, held = bytes, liveBytes()-before
			}
			return nil
		}
		_, err := block.Apply(&larchain.Transaction{Gas: larchain.MaxTransactionGas, Input: vmtest.Asm(vm.JUMPDEST, body, 0, vm.JUMP)})
		if err != nil || told == 0 || held > told*5/4 || held > 24<<20 {
			t.Errorf("%s: it holds %d bytes, and tells of %d: %v", name, held, told, err)
		}
	}
}

// nested runs code that calls itself between two parts, and returns the most bytes that it has held, and that its open calls have filled.
func nested(t *testing.T, before, after []byte) (held, filled int) {
	var open []int
	start := liveBytes()
	hooks := vm.Hooks{Step: func(s *vm.Step) error {
		if s.Op == vm.STATICCALL {
			open = append(open, len(s.Memory)+32*len(s.Stack))
		}
		if s.Op == vm.STOP && s.Depth%64 == 1 {
			held = max(held, liveBytes()-start)
		}
		return nil
	}}
	if result, err := vm.Run(vmtest.Asm(before, 0, 0, 0, 0, vm.ADDRESS, vm.GAS, vm.STATICCALL, after), nil, hooks); err != nil || result.Err != nil {
		t.Fatal(err, result.Err)
	}
	for _, bytes := range open {
		filled += bytes
	}
	return held, filled
}

// fill writes to gas/share bytes of memory, or else the most.
func fill(share, most int) []byte {
	lesser := vmtest.Asm(vm.DUP1+1, vm.DUP1+1, vm.LT, vm.DUP1+2, vm.DUP1+2, vm.XOR, vm.MUL, vm.SWAP1, vm.POP, vm.XOR)
	return vmtest.Asm(share, vm.GAS, vm.DIV, most, lesser, 0, 0, vm.CODECOPY)
}

func TestNestedCallsHoldLittleMoreThanTheyHaveFilled(t *testing.T) {
	for name, c := range map[string]struct {
		before, after []byte
		filled        int // at least
	}{
		"nothing":               {},
		"memory after the call": {after: fill(16, 60_000)},
		// No machine that keeps its calls in memory can do with less.
		"memory and stack before it": {before: vmtest.Asm(fill(4, 150_000), bytes.Repeat([]byte{byte(vm.ADDRESS)}, 1000)), filled: 23e6},
	} {
		if held, filled := nested(t, c.before, c.after); filled < c.filled || held > filled*9/8+2<<20 {
			t.Errorf("%s: the calls fill %d bytes, and the run holds %d", name, filled, held)
		}
	}
}

func TestABlockKeepsNothingOfAGreedyTransaction(t *testing.T) {
	block, before := vm.NewBlock(vm.Env{}, vm.NewMemoryState()), liveBytes()
	for i, body := range [][]byte{vmtest.Asm(0, 0, vm.LOG0), vmtest.Asm(1, vm.GAS, vm.TSTORE), vmtest.Asm(vm.GAS, 1, vm.TSTORE), vmtest.Asm(vm.GAS, 1, vm.SSTORE)} {
		_, err := block.Pass(&larchain.Transaction{Nonce: uint64(i), Gas: larchain.MaxTransactionGas, Input: vmtest.Asm(vm.JUMPDEST, body, 0, vm.JUMP)})
		if held := liveBytes() - before; err != nil || held > 1<<20 {
			t.Errorf("after transaction %d it holds %d bytes: %v", i, held, err)
		}
	}
	block.Release()
}
