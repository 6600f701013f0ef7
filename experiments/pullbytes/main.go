// Command pullbytes counts where the bytes go while a peer copies its share of
// the default ledger from seven holders, on the simulated wan.
//
//	go run ./pullbytes -seed 1
package main

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/experiments/simkit"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

var (
	seed   = flag.Uint64("seed", 1, "draws the ledger and the first run's links")
	runs   = flag.Uint64("runs", 2, "of each kind, on other links")
	blocks = flag.Uint64("blocks", 65536, "in the chain")
	bits   = flag.Uint("bits", 9, "shard bits; 9 is for 100 peers")
	shards = flag.Uint("shards", 40, "in a peer's share")
)

// A data packet has so many bytes of a reply, and so many of its own.
const piece, pieceHeader = 1195, 37

func main() {
	flag.Parse()
	simkit.Main(measure)
}

func measure(t *testing.T) {
	s := drawShare(*seed, *blocks, item.Sharding(*bits), item.Shard(*shards))
	whole := s.folder(s.items)
	for name, had := range map[string]uint{"empty": 0, "half": *shards / 2} {
		held, lacked := s.split(item.Shard(had))
		start := s.folder(held)
		t.Run(name, func(t *testing.T) {
			for run := range *runs {
				t.Run(fmt.Sprint(*seed+run), func(t *testing.T) {
					fmt.Printf("%s, seed %d\n", name, *seed+run)
					synctest.Test(t, func(t *testing.T) { s.measure(t, *seed+run, whole, start.Clone(), lacked) })
				})
			}
		})
	}
}

// A meter counts the bytes of replies by what they answer.
type meter struct {
	mu    sync.Mutex
	bytes map[string]int
	calls map[string]int
}

func (m *meter) wrap(h transport.Handler) transport.Handler {
	return transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
		resp, what := h.Serve(ctx, req), fmt.Sprintf("replies of type %#x", req.Body[0])
		if pull, err := holdings.ParsePull(req.Body); err == nil {
			what = map[item.Kind]string{item.Bundle: "pulls of bundles", item.Locator: "pulls of locators"}[pull.Kind]
		} else if wire.Type(req.Body[0]) == wire.TypeRead {
			what = "audits"
		}
		m.mu.Lock()
		defer m.mu.Unlock()
		if m.bytes != nil {
			m.bytes[what] += len(resp.Body)
			m.bytes["packet headers"] += (len(resp.Body) + piece - 1) / piece * pieceHeader
			m.calls[what]++
		}
		return resp
	})
}

func (s share) measure(t *testing.T, seed uint64, whole, start *disktest.Mem, lacked []item.Verified) {
	sim, m, root := netsim.New(netsim.WAN{Seed: seed}, seed), &meter{}, *s.root
	var conns []*netsim.Conn
	join := func(folder *disktest.Mem) *peer.Peer {
		addr := netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 1, 0, byte(len(conns))}), 1000)
		conn := must(sim.Listen(addr, netsim.Peer))
		p := must(peer.Start(peer.Config{Root: &root, Conn: conn, FS: folder, Capacity: capacity, Verifier: verifier, Wrap: m.wrap}))
		t.Cleanup(func() { check(p.Close()) })
		conns = append(conns, conn)
		return p
	}
	sent := func() (bytes int) {
		for _, conn := range conns {
			bytes += int(conn.Stats().SentBytes)
		}
		return bytes
	}
	root.Bootstrap = []string{"10.1.0.0:1000"}
	for range item.Copies - 1 {
		join(whole.Clone())
	}
	time.Sleep(7 * time.Minute) // until audits have slowed
	m.mu.Lock()
	m.bytes, m.calls = map[string]int{}, map[string]int{}
	m.mu.Unlock()
	before, puller := sent(), join(start)
	for puller.Stats().Repair.ItemsPulled == 0 {
		time.Sleep(100 * time.Millisecond)
	}
	began := time.Now()
	for st := puller.Stats().Store; st.Bundles.Count+st.Locators.Count < len(s.items); st = puller.Stats().Store {
		if time.Sleep(time.Second); time.Since(began) > time.Hour {
			t.Fatal("the copy is never finished")
		}
	}

	data, count, stubs := map[item.Kind]int{}, map[item.Kind]int{}, 0
	for _, v := range lacked {
		kind := v.Item().Key.Kind
		count[kind], stubs = count[kind]+1, stubs+len(v.Stub())
		for _, p := range v.Item().Parts {
			data[kind] += len(p.Data)
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	total, rest := sent()-before, sent()-before
	perBlock := func(bytes int) float64 { return float64(bytes) / 1e3 / float64(count[item.Bundle]) }
	report := fmt.Sprintf("%d blocks in %.0f s, %.0f MB sent; KB a block:\n", count[item.Bundle], time.Since(began).Seconds(), float64(total)/1e6)
	for _, what := range slices.Sorted(maps.Keys(m.bytes)) {
		if rest -= m.bytes[what]; perBlock(m.bytes[what]) >= 0.005 {
			report += fmt.Sprintf("%8.2f %s, %d calls\n", perBlock(m.bytes[what]), what, m.calls[what])
		}
	}
	fmt.Printf("%s%8.2f requests, and pieces sent again\n%8.2f in all, for %.2f of bundles' data, %.2f of locators' and %.2f of stubs\n",
		report, perBlock(rest), perBlock(total), perBlock(data[item.Bundle]), perBlock(data[item.Locator]), perBlock(stubs))
}
