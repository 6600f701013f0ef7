package peer_test

import (
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/item"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/routing"
	"github.com/larchain/tracewell/internal/store"
)

func TestAPeerRejoinsWhenTheBootstrapPeersAreGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 1, Peers: 12, Blocks: 8})
		time.Sleep(time.Minute)
		n.Kill(n.Nodes...)
		rest := n.Nodes[len(n.Root.Bootstrap):]
		n.Start(rest...)
		time.Sleep(30 * time.Second)
		for _, node := range rest {
			stats := node.Peer.Stats()
			if stats.Neighbours != len(rest)-1 || stats.LogSize != n.Chain.Size() || stats.Reach != routing.Reachable || stats.Contact != node.Contact {
				t.Errorf("peer %d: %+v", node.Index, stats)
			}
		}
	})
}

func TestAFolderOfAnotherNetworkIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 2, Peers: item.Copies, Blocks: 8})
		n.Kill(n.Nodes[0])
		conn := n.Socket()
		_, err := peer.Start(peer.Config{Root: n.Chain.Root(9), Conn: conn, FS: n.Nodes[0].Disk, Capacity: 1 << 30, Verifier: n.Chain})
		if !errors.Is(err, store.ErrOtherNetwork) {
			t.Errorf("Start = %v", err)
		}
		if _, _, err := conn.ReadFromUDPAddrPort(nil); !errors.Is(err, net.ErrClosed) {
			t.Errorf("the socket is left open: %v", err)
		}
	})
}
