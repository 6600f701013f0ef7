package repair_test

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/item"
)

// mustOutlast has a third of 24 peers keep up a pretence that no audit sees through. They are the nearest to one shard, so
// every holder counts eight copies there. It fails unless each item still has 8 honest ones, as honest peers come
// and go, and a new client can read it at once when the liars stop serving.
func mustOutlast(t *testing.T, prepare func(*testing.T, *peertest.Network) pretence) {
	t.Helper()
	longtest.Skip(t)
	var begun atomic.Pointer[pretence]
	var liars sync.Map
	lies := func(node *peertest.Node) bool { _, found := liars.Load(node); return found }
	simulate(t, peertest.Options{Seed: 75, Peers: 24, ShardBits: 3, Blocks: 8, Configure: pretending(lies, &begun, 0)}, func(t *testing.T, n *peertest.Network) {
		for _, node := range n.Nearest(item.BundleKey(1))[:item.Copies] {
			node.Dishonest = true
			liars.Store(node, true)
		}
		begun.Store(new(prepare(t, n)))
		n.AwaitCopies(item.Copies, 2*time.Minute)
		for range 3 {
			// The root file's peers stay, for the client and for the relays.
			n.Kill(slices.DeleteFunc(n.Sweep()[item.BundleKey(1)], func(node *peertest.Node) bool { return node.Index < len(n.Root.Bootstrap) })[:2]...)
			n.Join()
			n.Join()
			time.Sleep(2 * time.Minute)
			n.AwaitCopies(item.Copies, 3*time.Minute)
		}
		begun.Store(new(pretence(denyAll)))
		for _, key := range n.Keys() {
			if err := n.AskAsNewClient(key, 10*time.Second); err != nil {
				t.Errorf("%v: %v", key, err)
			}
		}
	})
}

func TestPeersThatRelayEveryReadCostNoHonestCopy(t *testing.T) {
	mustOutlast(t, func(t *testing.T, n *peertest.Network) pretence {
		holders, relay := n.Sweep(), transport.New(n.Socket(), transport.Config{})
		t.Cleanup(func() { relay.Close() })
		return func(ctx context.Context, q wire.Read, req transport.Request) []byte {
			for _, holder := range holders[q.Key] {
				if reply, err := relay.Do(ctx, holder.Contact, transport.Ask{Body: req.Body}); err == nil {
					return reply.Body
				}
			}
			return wire.Answer{Status: wire.StatusNotHere}.Encode()
		}
	})
}

func TestPeersThatServeOnlyPeersCostNoHonestCopy(t *testing.T) {
	mustOutlast(t, func(*testing.T, *peertest.Network) pretence {
		outsiders := netip.MustParsePrefix("10.2.0.0/16") // every host that is no peer's
		return func(_ context.Context, _ wire.Read, req transport.Request) []byte {
			if !outsiders.Contains(req.From.Addr()) {
				return nil
			}
			return wire.Answer{Status: wire.StatusNotHere}.Encode()
		}
	})
}
