package repair_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A pretence gives a liar's reply to a read, or nil for the honest one.
type pretence func(context.Context, wire.Read, transport.Request) []byte

// pretending has the liars reply to reads by a pretence, and delay their pongs, once that has begun.
func pretending(lies func(*peertest.Node) bool, begun *atomic.Pointer[pretence], pongDelay time.Duration) func(*peertest.Node, *peer.Config) {
	return intercepting(func(ctx context.Context, node *peertest.Node, req transport.Request) []byte {
		if begun.Load() == nil || !lies(node) {
			return nil
		}
		if q, err := wire.DecodeRead(req.Body); err == nil {
			return (*begun.Load())(ctx, q, req)
		} else if _, err := wire.DecodePing(req.Body); err == nil {
			_ = beat.Sleep(ctx, pongDelay)
		}
		return nil
	})
}

func denyAll(context.Context, wire.Read, transport.Request) []byte {
	return wire.Answer{Status: wire.StatusNotHere}.Encode()
}

// mustReplace has the peers nearest to a block begin a pretence, and delay their pongs. It fails unless every item comes to have 8 honest copies.
func mustReplace(t *testing.T, liars, peers int, pongDelay time.Duration, lie pretence) {
	t.Helper()
	var begun atomic.Pointer[pretence]
	lying := pretending(func(node *peertest.Node) bool { return node.Dishonest }, &begun, pongDelay)
	simulate(t, peertest.Options{Seed: 75, Peers: peers, ShardBits: 3, Blocks: 8, Configure: lying}, func(t *testing.T, n *peertest.Network) {
		for _, node := range n.Nearest(item.BundleKey(1))[:liars] {
			node.Dishonest = true
		}
		begun.Store(&lie)
		t.Logf("8 honest copies after %v", n.AwaitRepair(30*time.Minute))
	})
}

func TestPeersThatDenyEveryReadAreReplaced(t *testing.T) { mustReplace(t, 11, 30, 0, denyAll) }

func TestAMajorityThatFeignsBusyIsReplaced(t *testing.T) {
	mustReplace(t, 14, 24, 0, func(_ context.Context, q wire.Read, _ transport.Request) []byte {
		if q.Upkeep {
			return nil
		}
		return wire.Answer{Status: wire.StatusBusy}.Encode()
	})
}

// Late pongs make their auditors think that the network is overloaded.
func TestLiarsThatFeignAnOverloadAreReplaced(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		liars, peers int
		stall        time.Duration
	}{"a third turn clients away": {11, 30, 0}, "most leave reads unanswered": {14, 24, time.Hour}} {
		t.Run(name, func(t *testing.T) {
			mustReplace(t, c.liars, c.peers, 2*time.Second, func(ctx context.Context, q wire.Read, _ transport.Request) []byte {
				if beat.Sleep(ctx, c.stall) == nil && q.Upkeep {
					return nil
				}
				return wire.Answer{Status: wire.StatusBusy}.Encode()
			})
		})
	}
}
