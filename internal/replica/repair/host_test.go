package repair_test

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A wildcard is a socket that was bound with no host, as by default.
type wildcard struct {
	transport.Conn
	port uint16
}

func (w wildcard) LocalAddr() net.Addr {
	return &net.UDPAddr{IP: net.IPv6unspecified, Port: int(w.port)}
}

func TestAPeerThatListensOnEveryAddressCountsItsHostOnce(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 9, Peers: 30, PeersPerHost: 3, Configure: func(node *peertest.Node, cfg *peer.Config) {
			cfg.Conn = wildcard{cfg.Conn, node.Contact.Addr.Port()}
		}})
		n.Kill(n.Nodes[24:]...)
		n.AwaitCopies(item.Copies, 3*time.Minute)
		const hosts = 4
		n.Kill(n.Nodes[3*hosts : 24]...)
		time.Sleep(3 * time.Minute)
		for _, node := range n.Live() {
			if s := node.Peer.Stats().Repair; s.Shards > 0 && s.FewestCopies != hosts {
				t.Errorf("peer %d counts %d copies on %d hosts", node.Index, s.FewestCopies, hosts)
			}
		}
	})
}
