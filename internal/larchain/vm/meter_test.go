package vm_test

import (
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
