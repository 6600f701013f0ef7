package monitor_test

import (
	"log/slog"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/peer/monitor"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/item"
)

func TestARestartedPeerClaimsNoCountUntilItKnows(t *testing.T) {
	for name, restarted := range map[string]int{"one": 1, "all": 10} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n := peertest.New(t, peertest.Options{Seed: 1, Peers: 10, ShardBits: 2, Blocks: 8})
				time.Sleep(2 * time.Minute)
				nodes := n.Nodes[len(n.Nodes)-restarted:]
				for _, node := range nodes {
					n.Kill(node)
				}
				time.Sleep(150 * time.Second)
				n.Start(nodes...)
				m := monitor.New(nodes[len(nodes)-1].Peer.Stats, netip.AddrPort{}, slog.New(slog.DiscardHandler))
				for start := time.Now(); time.Since(start) < time.Minute; time.Sleep(10 * time.Millisecond) {
					if s := m.Status(); s.State == monitor.Serving && s.Advice != "" || s.Unchecked == 0 && s.FewestCopies < item.Copies {
						t.Fatalf("after %v it counts %v copies, with %d shards unchecked: %s", time.Since(start), s.Copies, s.Unchecked, s.Advice)
					}
				}
				if s := m.Status(); s.State != monitor.Serving || s.Unchecked > 0 {
					t.Errorf("after a minute it is %s, with %d shards unchecked", s.State, s.Unchecked)
				}
			})
		})
	}
}
