package dishonest

import (
	"context"
	"net/netip"
	"slices"
	"sync"

	"github.com/larchain/tracewell/internal/lab/packet"
	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

// A replayConn is a misrouter's socket. It shows clients' warrants to peers that they were not meant for.
type replayConn struct {
	transport.Conn
	actor *Actor

	mu     sync.Mutex
	pass   []byte // the last that the peer has sent
	pusher netip.AddrPort
}

// WriteToUDPAddrPort notes each warrant that the peer passes on.
func (c *replayConn) WriteToUDPAddrPort(b []byte, to netip.AddrPort) (int, error) {
	if t, _ := packet.Request(b); t == wire.TypePass {
		c.mu.Lock()
		c.pass, c.pusher = slices.Clone(b), to
		c.mu.Unlock()
	}
	return c.Conn.WriteToUDPAddrPort(b, to)
}

// WriteTrain notes nothing, as no warrant is passed on in a train.
func (c *replayConn) WriteTrain(train []byte, size int, to netip.AddrPort) bool {
	return writeTrain(c.Conn, train, size, to)
}

func (c *replayConn) last() (pass []byte, pusher netip.AddrPort) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.pass, c.pusher
}

// replay passes the warrant of a read on again: to its pusher, for a third address and for another port of
// the client's; and as it was, to some other holders of the block.
func (c *replayConn) replay(ctx context.Context, x exchange, read wire.Read) {
	const others = 3
	datagram, pusher := c.last()
	pass, err := wire.DecodePass(packet.Body(datagram))
	if err != nil || pass.Read.Warrant.Call != read.Warrant.Call {
		return
	}
	for _, client := range []netip.AddrPort{c.actor.config.Dead(0), netip.AddrPortFrom(pass.Client.Addr(), pass.Client.Port()+1)} {
		_, _ = c.Conn.WriteToUDPAddrPort(packet.WithBody(datagram, wire.Pass{Client: client, Block: pass.Block, Read: pass.Read}.Encode()), pusher)
	}
	read.Warrant, read.Place, read.Onward = nil, hint.Place{}, true
	x.req.Body = read.Encode()
	answer, _, _ := wire.CutAnswer(x.honest.Serve(ctx, x.req).Body)
	for i := 0; i < others && len(answer.Shortlist) > 0; i++ {
		_, _ = c.Conn.WriteToUDPAddrPort(datagram, answer.Shortlist[c.actor.intN(len(answer.Shortlist))].Addr)
	}
}
