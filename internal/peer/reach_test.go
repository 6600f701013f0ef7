package peer_test

import (
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/dishonest"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/item"
)

// Every fourth peer comes back shut to all but the peers' and the bridge's own ports, and says that it is reachable.
func TestAFalseClaimToBeReachableCountsAsNoCopy(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const newPorts = 10_000
		var n *peertest.Network
		var port atomic.Uint32
		n = peertest.New(t, peertest.Options{Seed: 1, Peers: 24, ShardBits: 4, Blocks: 16, Configure: func(node *peertest.Node, cfg *peer.Config) {
			if n == nil {
				return
			}
			cfg.NewSocket = func() (transport.Conn, error) {
				return n.Sim.Listen(netip.AddrPortFrom(node.Contact.Addr.Addr(), uint16(newPorts+port.Add(1))), netsim.Peer)
			}
			if node.Dishonest = node.Index%4 == 3; node.Dishonest {
				cfg.Conn = dishonest.Shut(cfg.Conn, func(from netip.AddrPort) bool { return from.Port() < newPorts })
			}
		}})
		n.Kill(n.Nodes...)
		n.Start(n.Nodes...)
		t.Log("repair has made 8 open copies after", n.AwaitCopies(item.Copies, 5*time.Minute))

		from := n.Chain.Size()
		n.Chain.Grow(16)
		if err := n.Publish(t.Context(), from, n.Chain.Size()-1); err != nil {
			t.Fatal(err)
		}
		if key, copies := n.Fewest(); copies < item.Copies {
			t.Errorf("the bridge has left %v with %d open copies", key, copies)
		}
	})
}
