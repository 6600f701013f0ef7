package query

import (
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/larchain/vm"
	"github.com/larchain/tracewell/internal/larchain/vm/vmtest"
)

func TestACallPaysForItsOutputAndTheHexOfThat(t *testing.T) {
	const size = 1 << 20
	ctx, task := budget.New(1, 64<<20).Start(t.Context(), "", time.Time{})
	defer task.End()
	a, err := Ask(ctx, keyPeers{places: make(chan struct{}, 1)}, Question{Call: &Call{Input: vmtest.Asm(size, 0, vm.REVERT)}})
	if err != nil {
		t.Fatal(err)
	}
	if _, err := a.Output(ctx); task.Size() < 3*size {
		t.Errorf("the task holds %d bytes, after %v", task.Size(), err)
	}
}
