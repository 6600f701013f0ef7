package transport_test

import (
	"bytes"
	"context"
	"runtime/pprof"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

func TestABurstLeavesTwoIdleWorkers(t *testing.T) {
	workers := func() int {
		var stacks bytes.Buffer
		_ = pprof.Lookup("goroutine").WriteTo(&stacks, 2)
		return bytes.Count(stacks.Bytes(), []byte("transport.(*server).work("))
	}
	synctest.Test(t, func(t *testing.T) {
		const burst = 40
		others := workers()
		_, client, to := pair(t, netsim.LAN(), func(ctx context.Context, req transport.Request) transport.Response {
			time.Sleep(2 * time.Second)
			return serveContent(ctx, req)
		})
		var calls sync.WaitGroup
		for range burst {
			calls.Go(func() { fetchAndCompare(t, client, to, 1) })
		}
		time.Sleep(time.Second)
		busy := workers() - others
		calls.Wait()
		synctest.Wait()
		if idle := workers() - others; busy < burst || idle > 2 {
			t.Errorf("%d workers during the burst, and %d after it", busy, idle)
		}
	})
}
