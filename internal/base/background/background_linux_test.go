package background_test

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/larchain/tracewell/internal/base/background"
	"github.com/larchain/tracewell/internal/lab/longtest"
)

func TestWorkRunsAloneAsABatchJobAndLeavesNoTrace(t *testing.T) {
	longtest.Skip(t)
	runtime.LockOSThread()
	before, err := unix.SchedGetAttr(0, 0)
	if err != nil || before.Policy != unix.SCHED_NORMAL || unix.SchedSetAttr(0, before, 0) != nil {
		t.Skip("this process cannot choose how it is scheduled")
	}
	background.Enable(true)
	var running atomic.Int32
	work := func() {
		defer running.Add(-1)
		alone := running.Add(1) == 1
		runtime.Gosched()
		if now, _ := unix.SchedGetAttr(0, 0); !alone || now.Policy != unix.SCHED_BATCH || now.Nice != before.Nice || runtime.GOMAXPROCS(0) != 2 {
			t.Errorf("alone: %v; scheduled as %+v, with %d processors", alone, now, runtime.GOMAXPROCS(0))
		}
	}
	var others sync.WaitGroup
	for range 8 {
		others.Go(func() { background.Run(work) })
	}
	background.Run(work)
	others.Wait()
	if after, _ := unix.SchedGetAttr(0, 0); *after != *before {
		t.Errorf("the thread was left as %+v, not %+v", after, before)
	}
	for runtime.GOMAXPROCS(0) != 1 {
		time.Sleep(100 * time.Millisecond)
	}
	background.Run(work)
}
