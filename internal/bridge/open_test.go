//go:build open

package bridge_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/bridge"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/workload"
)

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
