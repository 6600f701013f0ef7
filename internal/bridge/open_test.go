//go:build open

package bridge_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/bridge"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/workload"
)

// A thinPeers is a network in which some peers have a slow line, both ways.
type thinPeers struct {
	netsim.Uniform
	slow []netip.AddrPort
	rate netsim.Rate
}

// thinLines slows the last so many peers of a layout.
func thinLines(l layout, slow int, rate netsim.Rate) layout {
	m := thinPeers{Uniform: netsim.Uniform{Path: netsim.Path{Delay: 2 * time.Millisecond}}, rate: rate}
	l.perHost = 1
	for i := l.peers - slow; i < l.peers; i++ {
		m.slow = append(m.slow, l.addr(i))
	}
	l.model = m
	return l
}

func (m thinPeers) AccessOf(addr netip.AddrPort, _ netsim.Role) netsim.Access {
	switch {
	case slices.Contains(m.slow, addr):
		return netsim.Access{Up: m.rate, Down: m.rate, Queue: 100 * time.Millisecond}
	case addr == bridgeAddr(1):
		return netsim.Access{Up: 30 * netsim.Mbit, Queue: 100 * time.Millisecond}
	}
	return m.Access
}

// The blocks are more than a lane has room for. See journal/bug-one-slow-peer-stops-a-backfill.md.
func TestOneSlowPeerDoesNotStopABackfill(t *testing.T) {
	for name, slow := range map[string]int{"control": 0, "slow": 1} {
		t.Run(name, func(t *testing.T) {
			const blocks, patience = 700, 10 * time.Minute
			const longestPause = 20 // seconds: the whole of the control takes about that
			simulate(t, thinLines(layout{peers: 12, blocks: blocks, blockScale: 0.5, shardBits: 4}, slow, 3*netsim.Mbit/10), func(t *testing.T, n *network) {
				r, began, worst := n.bridge(bridge.Config{To: blocks}), time.Now(), bridge.Status{}
				for len(r.stored()) < blocks && time.Since(began) < patience {
					time.Sleep(time.Second)
					if s := r.Status(); s.StoredAge > worst.StoredAge {
						worst = s
					}
				}
				health, _ := worst.Health()
				t.Logf("%d blocks were stored in %v; after %d of them none was for %d s, and the bridge said %q", len(r.stored()), time.Since(began), worst.Stored, worst.StoredAge, health)
				if len(r.stored()) < blocks || worst.StoredAge > longestPause {
					t.Fail()
				}
			})
		})
	}
}

// Peers with a download limit meet the same bound. See journal/bug-long-block-on-slow-lines.md.
func TestALongBlockIsStoredOnPeersWithSlowLines(t *testing.T) {
	const size, rate = 2_400_000, 4 * netsim.Mbit / 10
	for name, slow := range map[string]int{"control": 0, "slow": 6} {
		t.Run(name, func(t *testing.T) {
			simulate(t, thinLines(layout{peers: 6, blocks: 1, blockScale: 0.3, shardBits: 3}, slow, rate), func(t *testing.T, n *network) {
				block, oneCopy := n.mineLong(size), 8*size*time.Second/time.Duration(rate)
				r, began := n.bridge(bridge.Config{From: block}), time.Now()
				r.until(t, block, 3*oneCopy)
				t.Logf("it took %v, where a slow line needs %v", time.Since(began), oneCopy)
			})
		})
	}
}

// It is TestABackfillIsNotSentToInventedPeers without the wait for all to join. See journal/bug-survey-among-misrouters.md.
// One run in several fails.
func TestABackfillFindsEveryPeerTenSecondsAfterAStartAmongMisrouters(t *testing.T) {
	simulate(t, layout{peers: 96, perHost: 2, blocks: 20, behaviours: slices.Repeat([]workload.Behaviour{workload.Misroute}, 16)}, func(_ *testing.T, n *network) {
		n.wantNearest(n.load(10 * time.Second).receipts)
	})
}
