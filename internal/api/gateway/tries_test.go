package gateway_test

import (
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/api/gateway"
	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/client/light/lighttest"
	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/node/archive"
	"github.com/larchain/tracewell/internal/node/archive/heavy"
)

// slowClient gives a client 1 Mbit/s and peers 100, 40 ms apart.
type slowClient struct{}

func (slowClient) AccessOf(_ netip.AddrPort, role netsim.Role) netsim.Access {
	if role == netsim.Client {
		return netsim.Access{Up: netsim.Mbit, Down: netsim.Mbit, Queue: 200 * time.Millisecond}
	}
	return netsim.Access{Up: 100 * netsim.Mbit, Down: 100 * netsim.Mbit, Queue: 100 * time.Millisecond}
}

func (slowClient) Between(_, _ netip.AddrPort) netsim.Path {
	return netsim.Path{Delay: 20 * time.Millisecond}
}

// receivedFor returns what a gateway's slow line carries while two callers, who begin so far apart, retry one large transaction.
func receivedFor(t *testing.T, apart time.Duration) uint64 {
	var received atomic.Uint64 // at the first answer
	synctest.Test(t, func(t *testing.T) {
		sim := netsim.New(slowClient{}, 1)
		n, err := lighttest.Start(archive.Config{Seed: 1, Blocks: 1, BlockScale: 0.01, StateScale: 0.01}, lighttest.Simulated(sim, 8))
		must(t, err)
		defer n.Close()
		miner := heavy.Miner{Archive: n.Archive}
		loads, err := miner.Contracts(160)
		must(t, err)
		tx, err := miner.Mine(loads)
		must(t, err)
		must(t, n.Archive.Mine(archive.Depth))
		must(t, n.Publish())
		client, conn := n.NewClient(sim)
		defer client.Close()
		h, start := gateway.New(gateway.Config{Backend: query.Cached(client)}), time.Now()
		retry := func() {
			for received.Load() == 0 && time.Since(start) < 5*time.Minute {
				if ask(t, h, fmt.Sprintf(`debug_traceTransaction "%v",{"tracer":"callTracer"}`, tx.Hash())).Error == nil {
					received.CompareAndSwap(0, conn.Stats().ReceivedBytes)
				}
				time.Sleep(10 * time.Millisecond)
			}
		}
		var callers sync.WaitGroup
		callers.Go(retry)
		time.Sleep(apart)
		callers.Go(retry)
		if callers.Wait(); received.Load() == 0 {
			t.Fatalf("callers %v apart got no answer", apart)
		}
		t.Logf("%v apart: %v, %.1f MB", apart, time.Since(start), float64(received.Load())/1e6)
	})
	return received.Load()
}

func TestTheTriesOfTwoStaggeredCallersAddUp(t *testing.T) {
	longtest.Skip(t)
	if control, staggered := receivedFor(t, 0), receivedFor(t, 3*time.Second); staggered > control*5/4 {
		t.Errorf("the line carried %d bytes for callers out of step, and %d for callers in step", staggered, control)
	}
}
