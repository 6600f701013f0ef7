package monitor_test

import (
	"log/slog"
	"strings"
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
				m := monitor.New(nodes[len(nodes)-1].Peer.Stats, slog.New(slog.DiscardHandler))
				for start := time.Now(); time.Since(start) < time.Minute; time.Sleep(10 * time.Millisecond) {
					if s := m.Status(); s.State == monitor.Serving && s.Advice != "" || strings.Contains(s.Advice, "no other peer answers") ||
						s.Scarce > 0 || s.Unchecked == 0 && s.FewestCopies < item.Copies {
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

func TestOnlyAShardOnTooFewHostsIsScarce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 1, Peers: 8, ShardBits: 2, Blocks: 8})
		m := monitor.New(n.Nodes[0].Peer.Stats, slog.New(slog.DiscardHandler))
		for _, left := range []int{8, item.Quorum, item.Quorum - 1} {
			n.Kill(n.Live()[left:]...)
			time.Sleep(5 * time.Minute)
			if s := m.Status(); s.Scarce > 0 != (left < item.Quorum) {
				t.Errorf("with %d hosts, %d of its %d shards are scarce, and %d unchecked", left, s.Scarce, s.Shards, s.Unchecked)
			}
		}
	})
}

func TestAPeerThatLacksNothingIsNotBehindWhenOthersReturn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 1, Peers: 8, ShardBits: 2, Blocks: 8})
		time.Sleep(2 * time.Minute)
		away := n.Nodes[5:]
		n.Kill(away...)
		n.Chain.Grow(8)
		if err := n.Publish(t.Context(), 9, 16); err != nil {
			t.Fatal(err)
		}
		time.Sleep(3 * time.Minute)
		n.Start(away...)
		stayed, returned := monitor.New(n.Nodes[0].Peer.Stats, slog.Default()), monitor.New(away[0].Peer.Stats, slog.Default())
		wasBehind := false
		for start := time.Now(); time.Since(start) < time.Minute; time.Sleep(10 * time.Millisecond) {
			if s := stayed.Status(); s.Behind > 0 {
				t.Fatalf("after %v it is behind on %d shards", time.Since(start), s.Behind)
			}
			wasBehind = wasBehind || returned.Status().Behind > 0
		}
		if !wasBehind {
			t.Error("the peer that returned never said that it was behind")
		}
	})
}
