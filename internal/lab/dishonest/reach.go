package dishonest

import (
	"net/netip"
	"slices"

	"github.com/larchain/tracewell/internal/lab/packet"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

// testify returns a misrouter's false word on reachability and keys, or nil. It says that it has dialed,
// and has not; that only its accomplices can be reached; and that any ID has a key which it has made up.
func (a *Actor) testify(request []byte) []byte {
	if !a.lying.Load() || a.config.Behaviour != workload.Misroute {
		return nil
	}
	if _, err := wire.DecodeDialBack(request); err == nil {
		return []byte{1}
	}
	if _, err := wire.DecodeKeyOf(request); err == nil {
		return append(make([]byte, len(transport.PublicKey{})-1), byte(a.intN(256)))
	}
	q, err := wire.DecodeProbe(request)
	switch {
	case err != nil:
		return nil
	case a.config.Accomplices != nil && slices.Contains(a.config.Accomplices(), q.Peer):
		return []byte{1}
	}
	return []byte{0}
}

// Shut returns a socket for a peer that says it is reachable, and is not. It takes
// no request from an address that admits refuses, but the dials of its own check.
func Shut(conn transport.Conn, admits func(netip.AddrPort) bool) transport.Conn {
	return &shutConn{conn, admits}
}

type shutConn struct {
	transport.Conn
	admits func(netip.AddrPort) bool
}

func (c *shutConn) ReadFromUDPAddrPort(b []byte) (int, netip.AddrPort, error) {
	for {
		n, from, err := c.Conn.ReadFromUDPAddrPort(b)
		request := packet.Body(b[:max(n, 0)])
		if number, notDial := wire.DecodeDial(request); err != nil || request == nil || notDial == nil && number != 0 || c.admits(from) {
			return n, from, err
		}
	}
}
