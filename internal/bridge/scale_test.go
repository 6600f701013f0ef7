package bridge_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/proof/item"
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

func TestABackfillGoesPastAHostThatIsAlwaysBusy(t *testing.T) {
	simulate(t, layout{peers: 24, perHost: 2, blocks: 30, onOffer: func(_ context.Context, peer int) (transport.Response, bool) {
		return transport.Response{Body: []byte{1}}, peer/2 == 3
	}}, func(_ *testing.T, n *network) {
		n.wantHosts("receipts", n.load(4*time.Minute).receipts, n.all(), item.Copies)
	})
}

func TestABackfillGoesPastAllOfABusyHostsPeersAtOnce(t *testing.T) {
	simulate(t, layout{peers: 72, perHost: 8, blocks: 10, onOffer: func(_ context.Context, peer int) (transport.Response, bool) {
		return transport.Response{Body: []byte{1}}, peer/8 == 3
	}}, func(_ *testing.T, n *network) {
		n.wantHosts("receipts", n.load(4*time.Minute).receipts, n.all(), item.Copies)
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
