package census_test

import (
	"bytes"
	"context"
	"errors"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/bridge"
	"github.com/larchain/tracewell/internal/lab/dishonest"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/census"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

// oneLine is a model in which one address has a line of its own.
type oneLine struct {
	netsim.Model
	addr   netip.AddrPort
	access netsim.Access
}

func (m oneLine) AccessOf(addr netip.AddrPort, role netsim.Role) netsim.Access {
	if addr == m.addr {
		return m.access
	}
	return m.Model.AccessOf(addr, role)
}

// narrow gives a socket's downlink a speed and a queue, until the next call.
func narrow(n *peertest.Network, conn *netsim.Conn, down netsim.Rate, queue time.Duration) {
	n.Sim.SetModel(oneLine{netsim.WAN{Seed: 1}, netip.MustParseAddrPort(conn.LocalAddr().String()), netsim.Access{Down: down, Queue: queue}})
}

func takerBehind(t *testing.T, n *peertest.Network, down netsim.Rate, queue time.Duration) *census.Taker {
	conn := n.Socket()
	narrow(n, conn, down, queue)
	return takerOn(t, n, conn)
}

// expectWhole fails unless one look finds no problem, and so many failing peers, within a time.
func expectWhole(t *testing.T, taker *census.Taker, when string, failing int, limit time.Duration) {
	t.Helper()
	began := time.Now()
	c, err := taker.Check(t.Context(), census.Limits{NoIndex: true})
	t.Log(when, time.Since(began))
	if err != nil {
		t.Errorf("%s: %v", when, err)
	} else if took := time.Since(began); c.Failing != failing || len(c.Problems) > 0 || took > limit {
		t.Errorf("%s, after %v: %d peers fail, and the problems are %v", when, took, c.Failing, c.Problems)
	}
}

func TestLongSummariesCrossSlowLines(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var limit int64
		n := peertest.New(t, peertest.Options{Seed: 1, Peers: 8, ShardBits: 16, Blocks: 40, Locators: 300, Configure: func(_ *peertest.Node, cfg *peer.Config) {
			cfg.UploadLimit = limit
		}})
		expectWhole(t, takerBehind(t, n, netsim.Mbit*6/10, 300*time.Millisecond), "on a slow line", 0, 5*time.Minute)
		n.Kill(n.Nodes[7])
		limit = 100_000 / 8
		n.Start(n.Nodes[7])
		time.Sleep(time.Minute)
		expectWhole(t, newTaker(t, n), "with a slow peer", 0, 2*time.Minute)
	})
}

func TestACensusBlamesNoPeerForItsOwnLine(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var liars []*dishonest.Actor
		n := peertest.New(t, peertest.Options{Seed: 1, Peers: 13, ShardBits: 3, Blocks: 8, BundleSize: 150_000, Configure: func(node *peertest.Node, cfg *peer.Config) {
			cfg.NoMirrors = true
			if behaviour, ok := map[int]workload.Behaviour{10: workload.Drip, 11: workload.Drip, 12: workload.Stall}[node.Index]; ok {
				liars = append(liars, dishonest.Infect(cfg, dishonest.Config{Behaviour: behaviour}))
			}
		}})
		expectWhole(t, takerBehind(t, n, netsim.Mbit, 100*time.Millisecond), "behind a short queue", 0, 5*time.Minute)
		expectWhole(t, takerBehind(t, n, netsim.Mbit, 2*time.Second), "behind a long queue", 0, 5*time.Minute)
		if c, err := takerBehind(t, n, netsim.Mbit/16, time.Second).Take(t.Context()); !errors.Is(err, census.ErrUnclear) {
			t.Errorf("on a line that is too slow for any audit: %+v, %v", c, err)
		}
		for _, liar := range liars {
			liar.SetLying(true)
		}
		expectWhole(t, newTaker(t, n), "among liars", len(liars), time.Minute)
		expectWhole(t, takerBehind(t, n, netsim.Mbit, 100*time.Millisecond), "among liars, on a slow line", len(liars), 5*time.Minute)
	})
}

func TestACensusThatIsCutOffFindsNoLoss(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 1, Peers: 8, ShardBits: 1, Blocks: 2, BundleSize: 1 << 20})
		taker := takerBehind(t, n, 2*netsim.Mbit, 100*time.Millisecond)
		time.AfterFunc(4*time.Second, func() { n.Partition(n.Nodes) })
		if c, err := taker.Take(t.Context()); !errors.Is(err, census.ErrUnclear) {
			t.Errorf("%+v, %v", c, err)
		}
	})
}

func TestACheckThatMostPeersLeaveUnansweredFindsNoProblem(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var deaf atomic.Bool
		n := peertest.New(t, peertest.Options{Seed: 1, Peers: 8, ShardBits: 1, Blocks: 2, Configure: func(node *peertest.Node, cfg *peer.Config) {
			if node.Index > 0 {
				cfg.Conn = dropsSummaries{cfg.Conn, &deaf}
			}
		}})
		deaf.Store(true)
		if c, err := newTaker(t, n).Check(t.Context(), census.Limits{NoIndex: true}); !errors.Is(err, census.ErrUnclear) {
			t.Errorf("%+v, %v", c, err)
		}
	})
}

// dropsSummaries is a socket that can be made to lose a census's requests for summaries of two blocks.
type dropsSummaries struct {
	transport.Conn
	on *atomic.Bool
}

func (c dropsSummaries) ReadFromUDPAddrPort(b []byte) (int, netip.AddrPort, error) {
	for {
		n, from, err := c.Conn.ReadFromUDPAddrPort(b)
		if err != nil || !c.on.Load() || !bytes.Contains(b[:n], holdings.SummaryRequest{Below: 3}.Append(nil)) {
			return n, from, err
		}
	}
}

func TestABridgeOnASlowLinePublishesNothingAgain(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 1, Peers: 8, ShardBits: 1, Blocks: 2, BundleSize: 100_000})
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		defer running.Wait()
		defer stop()
		conn := n.Socket()
		b, err := bridge.Open(bridge.Config{Root: n.Root, Conn: conn, FS: disktest.NewMem(), Sources: []bridge.Node{{Source: n.Chain}}, Verifier: n.Chain, From: 1})
		if err != nil {
			t.Fatal(err)
		}
		running.Go(func() { _ = b.Run(ctx) })
		time.Sleep(30 * time.Second)
		narrow(n, conn, netsim.Mbit/4, 300*time.Millisecond)
		time.Sleep(4 * time.Minute)
		if lost := b.Status().Lost; lost > 0 || !b.Progress().Settled.Has(2) {
			t.Errorf("of %v, it has published %d blocks again", b.Progress().Settled, lost)
		}
	})
}

func TestACensusIsTakenAcrossALongRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 1, Peers: 10, ShardBits: 2, Blocks: 8})
		n.Sim.SetModel(netsim.Uniform{Path: netsim.Path{Delay: 600 * time.Millisecond}})
		expectWhole(t, takerOn(t, n, n.Socket()), "1.2 s away", 0, 2*time.Minute)
	})
}

func TestACensusOnACongestedLineIsWholeOrSaysThatItCannotTell(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const peers = 80
		n := peertest.New(t, peertest.Options{Seed: 1, Peers: peers, ShardBits: 3, Blocks: 8})
		for down, queue := range map[netsim.Rate]time.Duration{64_000: 3 * time.Second, 600_000: 50 * time.Millisecond} {
			c, err := takerBehind(t, n, down, queue).Take(t.Context())
			if err != nil {
				t.Logf("at %v: %v", down, err)
				if !errors.Is(err, census.ErrUnclear) && !errors.Is(err, census.ErrNoPeers) {
					t.Fail()
				}
			} else if t.Logf("at %v: %d peers, %d failing, scarce shards %v", down, c.Peers, c.Failing, c.Scarce); c.Peers-c.Failing < peers*9/10 || len(c.Scarce) > 0 {
				t.Fail()
			}
		}
	})
}

func TestHoldersAreFoundFromASlowLine(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 1, Peers: item.Copies, ShardBits: 1, Blocks: 1, BundleSize: 500_000})
		if got, _, err := takerBehind(t, n, 2*netsim.Mbit, 100*time.Millisecond).Holders(t.Context(), item.BundleKey(1)); err != nil || len(got) != item.Copies {
			t.Errorf("%d holders, %v", len(got), err)
		}
		if got, _, err := takerBehind(t, n, netsim.Mbit/16, time.Second).Holders(t.Context(), item.BundleKey(1)); !errors.Is(err, census.ErrUnclear) {
			t.Errorf("on a line that is too slow for any: %d holders, %v", len(got), err)
		}
	})
}

func TestASlowPeerIsNeitherFailingNorACopy(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var limit int64
		n := peertest.New(t, peertest.Options{Seed: 1, Peers: item.Quorum, ShardBits: 1, Blocks: 2, BundleSize: 1 << 20, Configure: func(_ *peertest.Node, cfg *peer.Config) {
			cfg.UploadLimit = limit
		}})
		n.Kill(n.Nodes[4])
		limit = 100_000 / 8
		n.Start(n.Nodes[4])
		n.Sim.Block(func(from, to netip.AddrPort) bool { return from.Addr().As4()[1] == 1 && to.Addr().As4()[1] == 1 }) // so that no audit shares its line
		taker := newTaker(t, n)
		if c, text := take(t, taker); c.Failing != 0 || c.Slow != 1 {
			t.Error(text)
		}
		if _, err := taker.Check(t.Context(), census.Limits{NoIndex: true}); !errors.Is(err, census.ErrUnclear) {
			t.Errorf("the check gives %v", err)
		}
	})
}
