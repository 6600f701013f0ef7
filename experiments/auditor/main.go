// Command auditor times a new client that reads a range of whole blocks from 24
// simulated peers: as a batch, or at a fixed rate that its line may not carry.
//
//	go run ./auditor -line 20 -rate 30
package main

import (
	"context"
	"flag"
	"fmt"
	"io"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/experiments/simkit"
	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/client/batch"
	"github.com/larchain/tracewell/internal/client/light"
	"github.com/larchain/tracewell/internal/client/light/lighttest"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/larchain/tracer"
	"github.com/larchain/tracewell/internal/node/archive"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/proof/item"
)

var (
	seed  = flag.Uint64("seed", 1, "draws the ledger and the links")
	runs  = flag.Int("runs", 3, "each with a new client")
	line  = flag.Int64("line", 50, "the client's download, in Mbit/s")
	queue = flag.Duration("queue", 100*time.Millisecond, "of that line")
	rtt   = flag.Duration("rtt", 100*time.Millisecond, "of every path, or 0 for the wan model")
	lossy = flag.Int("lossy", 0, "peers that lose 12% of what they send")
	rate  = flag.Int("rate", 0, "requests a second, or 0 for a batch")
)

const (
	blocks  = 450
	timeout = 10 * time.Second
)

type model struct{ netsim.Model }

func (m model) AccessOf(addr netip.AddrPort, role netsim.Role) netsim.Access {
	access := m.Model.AccessOf(addr, role)
	if role == netsim.Client {
		access.Down, access.Queue = netsim.Rate(*line)*netsim.Mbit, *queue
	}
	return access
}

func (m model) Between(from, to netip.AddrPort) netsim.Path {
	path := m.Model.Between(from, to)
	if host := from.Addr().As4(); host[1] == 1 && int(host[3]) <= *lossy {
		path.Loss = 0.12
	}
	return path
}

type slowest struct {
	fetch.Unobserved
	mu   sync.Mutex
	took time.Duration
}

func (s *slowest) Fetched(_ context.Context, _ item.Key, t fetch.Timing, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.took = max(s.took, t.Done)
}

func main() {
	flag.Parse()
	simkit.Main(measure)
}

func measure(t *testing.T) {
	var links netsim.Model = netsim.WAN{Seed: *seed}
	if *rtt > 0 {
		links = netsim.Uniform{
			Access: netsim.Access{Up: 50 * netsim.Mbit, Down: 50 * netsim.Mbit, Queue: 100 * time.Millisecond},
			Path:   netsim.Path{Delay: *rtt / 2, Loss: 0.003},
		}
	}
	synctest.Test(t, func(t *testing.T) {
		sim := netsim.New(model{links}, *seed)
		n, err := lighttest.Start(archive.Config{Seed: *seed, Blocks: blocks}, lighttest.Simulated(sim, 24))
		must(t, err)
		defer n.Close()
		for run := range *runs {
			conn, err := sim.Listen(netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 9, 0, byte(run + 1)}), 1), netsim.Client)
			must(t, err)
			var worst slowest
			client := light.New(light.Config{Root: n.Root, Conn: conn, Observer: &worst})
			start := time.Now()
			answered := read(t, client)
			fmt.Printf("%d refused, %.1f blocks/s, %d KB a block, line %.1f%% full, slowest %.1f s\n", blocks-answered,
				float64(answered)/time.Since(start).Seconds(), int64(conn.Stats().ReceivedBytes)/1000/max(answered, 1),
				float64(conn.Stats().ReceivedBytes)*8/1e4/float64(*line)/time.Since(start).Seconds(), worst.took.Seconds())
			must(t, client.Close())
			time.Sleep(timeout)
		}
	})
}

// read returns how many blocks came.
func read(t *testing.T, client *light.Client) int64 {
	var answered atomic.Int64
	if *rate > 0 {
		var requests sync.WaitGroup
		for i := range uint64(blocks) {
			requests.Go(func() {
				if _, err := query.FindWithin(t.Context(), timeout, client, query.ByBlock(i+1)); err == nil {
					answered.Add(1)
				}
			})
			time.Sleep(time.Second / time.Duration(*rate))
		}
		requests.Wait()
		return answered.Load()
	}
	with, err := tracer.New("callTracer", nil)
	must(t, err)
	list, _, err := batch.ParseRange(fmt.Sprint("1..", blocks))
	must(t, err)
	must(t, batch.Job{Backend: client, Tracer: with, Parallel: 64, Timeout: timeout, Report: func(_ query.Target, r error) {
		if r == nil {
			answered.Add(1)
		}
	}}.Run(t.Context(), list, io.Discard))
	return answered.Load()
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
