package fetch

import (
	"context"
	"runtime"
	"sync"
	"testing"
)

func TestAProcessWithTooMuchWorkKnowsIt(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	var running, work sync.WaitGroup
	for range 8 * runtime.GOMAXPROCS(0) {
		running.Add(1)
		work.Go(func() {
			running.Done()
			for ctx.Err() == nil {
				continue
			}
		})
	}
	running.Wait()
	during := starved()
	stop()
	work.Wait()
	if after := starved(); !during || after {
		t.Errorf("starved is %v under load, and %v after it", during, after)
	}
}
