//go:build open

package fetch_test

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

// The machine has time for these requests once its clients have their tables, so it must get there.
func TestNewClientsOnASlowMachineSettle(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const clients, requests, gap = 40, 240, 500 * time.Millisecond
		w, _ := newRootedWorld(t, rand.New(rand.NewPCG(1, 0)))
		cpu := processor{slower: 3}
		var sent, refused atomic.Int64
		var all []*client
		for range clients {
			all = append(all, w.clientBehind(func(conn *netsim.Conn) transport.Conn { return share(conn, &cpu, &sent) }))
		}
		var fetches sync.WaitGroup
		for i := range requests {
			fetches.Go(func() {
				if w.get(all[i%clients], uint64(i%2), 0) != nil && i >= 2*clients {
					refused.Add(1)
				}
			})
			time.Sleep(gap)
		}
		fetches.Wait()
		time.Sleep(cpu.take(0))
		if refused.Load() > 0 {
			t.Errorf("%d requests were refused after each client's second, at %d packets a request", refused.Load(), sent.Load()/requests)
		}
	})
}
