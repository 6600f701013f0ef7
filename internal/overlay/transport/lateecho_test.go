package transport_test

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

// deferred is a socket whose packets wait until open is closed.
type deferred struct {
	transport.Conn
	open chan struct{}
}

func (d deferred) ReadFromUDPAddrPort(b []byte) (int, netip.AddrPort, error) {
	<-d.open
	return d.Conn.ReadFromUDPAddrPort(b)
}

// A thief draws flights to its own hosts, and echoes each only after the peer has forgiven it.
func TestEchoesCannotBeSavedUpToAimMoreFlights(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNotarized(t, 1)
		var saved []deferred
		for i := range 20 {
			conn := deferred{must(n.Listen(callerAddr(i), netsim.Peer)), make(chan struct{})}
			e := transport.New(conn, transport.Config{})
			t.Cleanup(func() { e.Close() })
			call := n.certify(e, callerAddr(i)).Open(t.Context(), n.peers[0], certifiedAsk(long))
			time.Sleep(roundTrip)
			call.Close()
			saved = append(saved, conn)
			time.Sleep(time.Minute)
		}
		var victims []*third
		for i, conn := range saved {
			victims = append(victims, n.third(i))
			forge(n.forger(victims[i]), n.peers[0])
			time.Sleep(roundTrip)
			close(conn.open)
			time.Sleep(roundTrip)
		}
		if got := excess(t, "with echoes that were saved up", victims...); got > 5*flight {
			t.Errorf("%d flights were aimed", got/flight)
		}
	})
}
