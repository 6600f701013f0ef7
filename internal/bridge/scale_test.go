package bridge_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/bridge"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

// A bridge with a block for every ten peers has a few locators for each, and a bundle for most.
func TestAThinBackfillTakesUnderTwoOffersAPeer(t *testing.T) {
	const peers = 240
	var offers atomic.Int64
	simulate(t, layout{
		peers: peers, perHost: 4, blocks: peers / 10, blockScale: 1, shardBits: 10,
		behaviours: slices.Repeat([]workload.Behaviour{workload.Forget, workload.Stall, workload.Drip, workload.Junk, workload.Deny}, peers/30),
		onOffer: func(context.Context, int) (transport.Response, bool) {
			offers.Add(1)
			return transport.Response{}, false
		},
	}, func(t *testing.T, n *network) {
		n.wantHosts("receipts", n.load(time.Minute).receipts, n.all(), item.Copies)
		if got := offers.Load(); got > 2*peers {
			t.Errorf("%d peers got %d offers", peers, got)
		}
	})
}

func TestAThinBackfillSendsAboutOneCopy(t *testing.T) {
	simulate(t, layout{peers: 120, perHost: 4, blocks: 18, blockScale: 1, shardBits: 9}, func(t *testing.T, n *network) {
		r := n.load(time.Minute)
		copies := float64(r.conn.Stats().SentBytes) / float64(n.oneCopy())
		if t.Logf("the bridge sent %.2f copies", copies); copies > 1.5 {
			t.Fail()
		}
	})
}

func TestABackfillWaitsForABusyHostAndAsksItSeldom(t *testing.T) {
	var (
		free    time.Time
		refused atomic.Int64
	)
	simulate(t, layout{peers: 48, perHost: 4, blocks: 60, onOffer: func(_ context.Context, peer int) (transport.Response, bool) {
		if peer/4 != 3 || time.Now().After(free) {
			return transport.Response{}, false
		}
		refused.Add(1)
		return transport.Response{Body: []byte{1}}, true
	}}, func(t *testing.T, n *network) {
		free = time.Now().Add(time.Minute)
		r := n.bridge(setup{To: 60})
		r.until(t, 60, 5*time.Second)
		if err := r.wait(3 * time.Minute); err != nil || refused.Load() > 20 {
			t.Fatalf("%v, after %d refusals", err, refused.Load())
		}
		n.wantNearest(r.receipts)
	})
}

// A busy host has the only copy so far of some bundles, and several together have half the copies of some shards.
func TestBusyHostsDelayNoBlockAndGetTheirShareSoonAfter(t *testing.T) {
	var free time.Time
	busy := func(peer int) bool { return peer/8%4 == 3 }
	simulate(t, layout{peers: 160, perHost: 8, blocks: 60, shardBits: 9, onOffer: func(_ context.Context, peer int) (transport.Response, bool) {
		return transport.Response{Body: []byte{1}}, busy(peer) && time.Now().Before(free)
	}}, func(t *testing.T, n *network) {
		free = time.Now().Add(100 * time.Second)
		r := n.bridge(setup{To: 60})
		if time.Sleep(30 * time.Second); len(r.stored()) != 60 {
			t.Errorf("after 30 s, %d of 60 blocks are stored", len(r.stored()))
		}
		if err := r.wait(time.Until(free) + 20*time.Second); err != nil {
			t.Fatal(err)
		}
		n.wantRadius(n.copies())
		n.wantHosts("receipts", r.receipts, n.all(), item.Copies)
	})
}

// settle runs a bridge that follows the chain, until it has settled all the blocks. One with a last block would end sooner.
func (n *network) settle(within time.Duration) *run {
	n.tb.Helper()
	r, began := n.bridge(setup{}), time.Now()
	defer r.stop()
	for !r.Progress().Settled.Covers(n.all()) {
		if time.Sleep(time.Second); time.Since(began) > within {
			n.tb.Fatalf("after %v: %+v", within, r.Progress())
		}
	}
	return r
}

func TestABridgeEndsWithinTwoMinutesOfStoringAndARerunMakesTheLastCopies(t *testing.T) {
	var busy atomic.Bool
	busy.Store(true)
	simulate(t, layout{peers: item.Copies, blocks: 10, onOffer: func(_ context.Context, peer int) (transport.Response, bool) {
		return bridge.Busy, peer == 3 && busy.Load()
	}}, func(t *testing.T, n *network) {
		s := setup{To: 10, FS: disktest.NewMem()}
		r := n.bridge(s)
		if err := r.wait(3 * time.Minute); err != nil || time.Since(lastStored([]*run{r})) > 2*time.Minute || len(r.Progress().Settled) > 0 {
			t.Fatalf("it ended %v after storing, at %+v: %v", time.Since(lastStored([]*run{r})), r.Progress(), err)
		}
		busy.Store(false)
		n.await([]*run{n.bridge(s)}, 10*time.Second)
		n.wantHosts("receipts", n.savedReceipts(s.FS), n.all(), item.Copies)
	})
}

func TestABackfillGoesPastAHostThatIsAlwaysBusy(t *testing.T) {
	simulate(t, layout{peers: 24, perHost: 2, blocks: 30, onOffer: func(_ context.Context, peer int) (transport.Response, bool) {
		return transport.Response{Body: []byte{1}}, peer/2 == 3
	}}, func(_ *testing.T, n *network) {
		n.wantHosts("receipts", n.settle(4*time.Minute).receipts, n.all(), item.Copies)
	})
}

func TestABackfillGoesPastAllOfABusyHostsPeersAtOnce(t *testing.T) {
	simulate(t, layout{peers: 72, perHost: 8, blocks: 10, onOffer: func(_ context.Context, peer int) (transport.Response, bool) {
		return transport.Response{Body: []byte{1}}, peer/8 == 3
	}}, func(_ *testing.T, n *network) {
		n.wantHosts("receipts", n.settle(4*time.Minute).receipts, n.all(), item.Copies)
	})
}

func TestABackfillIsNotSentToInventedPeers(t *testing.T) {
	liars := slices.Repeat([]workload.Behaviour{workload.Misroute}, 16)
	simulate(t, layout{peers: 96, perHost: 2, blocks: 20, behaviours: liars}, func(t *testing.T, n *network) {
		// A peer joins only once a stranger has reached it, and misrouters can delay that.
		for began := time.Now(); slices.ContainsFunc(n.peers, func(p *peer.Peer) bool { return p.Stats().Reach != wire.Reachable }); {
			if time.Sleep(time.Second); time.Since(began) > time.Minute {
				t.Fatal("the peers have not all joined")
			}
		}
		time.Sleep(10 * time.Second) // as after any start
		n.wantNearest(n.load(10 * time.Second).receipts)
	})
}

// Junk may spoil only the history proof, which is half of a locator's reply.
func TestNoSenderOfJunkPassesItsSpotCheck(t *testing.T) {
	simulate(t, layout{peers: 40, blocks: 20, behaviours: slices.Repeat([]workload.Behaviour{workload.Junk}, 20)}, func(_ *testing.T, n *network) {
		n.load(20 * time.Second)
		n.wantHosts("honest copies", n.copies(), n.all(), item.Copies)
	})
}
