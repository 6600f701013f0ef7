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
		if !lies(node) || begun.Load() == nil {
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

// mustReplace has some of 24 peers begin a pretence. It fails unless every item comes to have 8 honest copies.
func mustReplace(t *testing.T, liars int, prepare func(*testing.T, *peertest.Network) pretence) {
	t.Helper()
	mustReplaceLate(t, liars, 0, prepare)
}

// mustReplaceLate is mustReplace for liars that also delay their pongs.
func mustReplaceLate(t *testing.T, liars int, pongDelay time.Duration, prepare func(*testing.T, *peertest.Network) pretence) {
	t.Helper()
	var begun atomic.Pointer[pretence]
	lying := pretending(func(node *peertest.Node) bool { return node.Index < liars }, &begun, pongDelay)
	simulate(t, peertest.Options{Seed: 75, Peers: 24, ShardBits: 3, Blocks: 8, Configure: lying}, func(t *testing.T, n *peertest.Network) {
		for _, node := range n.Nodes[:liars] {
			node.Dishonest = true
		}
		if _, copies := n.Fewest(); copies >= item.Copies {
			t.Fatal("set-up: the liars hold no copy that is needed")
		}
		begun.Store(new(prepare(t, n)))
		t.Logf("8 honest copies after %v", n.AwaitCopies(item.Copies, 30*time.Minute))
	})
}

func TestPeersThatDenyEveryReadAreReplaced(t *testing.T) {
	mustReplace(t, 8, func(*testing.T, *peertest.Network) pretence { return denyAll })
}

func TestAMajorityThatFeignsBusyIsReplaced(t *testing.T) {
	mustReplace(t, 14, func(*testing.T, *peertest.Network) pretence {
		return func(_ context.Context, q wire.Read, _ transport.Request) []byte {
			if q.Upkeep {
				return nil
			}
			return wire.Answer{Status: wire.StatusBusy}.Encode()
		}
	})
}

// Late pongs make their auditors think that the network is overloaded.
func TestLiarsThatFeignAnOverloadAreReplaced(t *testing.T) {
	for name, c := range map[string]struct {
		liars int
		stall time.Duration
	}{"a third turn clients away": {8, 0}, "most leave reads unanswered": {14, time.Hour}} {
		t.Run(name, func(t *testing.T) {
			mustReplaceLate(t, c.liars, 2*time.Second, func(*testing.T, *peertest.Network) pretence {
				return func(ctx context.Context, q wire.Read, _ transport.Request) []byte {
					if beat.Sleep(ctx, c.stall) == nil && q.Upkeep {
						return nil
					}
					return wire.Answer{Status: wire.StatusBusy}.Encode()
				}
			})
		})
	}
}
