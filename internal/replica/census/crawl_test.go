package census_test

import (
	"net/netip"
	"strings"
	"testing"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/replica/census"
)

// secondPorts is a socket from which every peer is also at the port after its own.
type secondPorts struct {
	transport.Conn
	own map[netip.AddrPort]netip.AddrPort // by the second address
}

func (c secondPorts) WriteToUDPAddrPort(b []byte, to netip.AddrPort) (int, error) {
	if own, ok := c.own[to]; ok {
		to = own
	}
	return c.Conn.WriteToUDPAddrPort(b, to)
}

func TestAPeerIsNotJudgedAtItsSecondAddress(t *testing.T) {
	observe(t, func(t *testing.T, n *peertest.Network, _ *census.Taker) {
		conn, root := secondPorts{n.Socket(), map[netip.AddrPort]netip.AddrPort{}}, *n.Root
		root.Bootstrap = nil
		for _, entry := range n.Root.Bootstrap {
			own := netip.MustParseAddrPort(entry)
			second := netip.AddrPortFrom(own.Addr(), own.Port()+1)
			conn.own[second], root.Bootstrap = own, append(root.Bootstrap, second.String())
		}
		endpoint := transport.New(conn, transport.Config{})
		defer endpoint.Close()
		taker := census.New(&root, endpoint, n.Chain)
		defer taker.Close()
		if _, text := take(t, taker); !strings.Contains(text, "Peers 24 on 24 hosts; 2 failed") {
			t.Error(text)
		}
	})
}
