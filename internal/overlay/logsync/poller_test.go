package logsync

import (
	"context"
	"fmt"
	"net/netip"
	"testing"
	"testing/synctest"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
)

// dualStack is a caller to whom each peer is also reachable at an IPv6 address, which ends in its IPv4 one.
type dualStack struct{ routing.Caller }

func (d dualStack) Do(ctx context.Context, to transport.Contact, ask transport.Ask) (transport.Reply, error) {
	called := to.Addr
	if ip := called.Addr().As16(); called.Addr().Is6() {
		to.Addr = netip.AddrPortFrom(netip.AddrFrom4([4]byte(ip[12:])), called.Port())
	}
	reply, err := d.Caller.Do(ctx, to, ask)
	reply.From.Addr = called
	return reply, err
}

// poll asks so many peers, whose checkpoint has 9 blocks, at both addresses of each.
func (n *network) poll(t *testing.T, peers int, answerPings bool) (history.Anchor, error) {
	root := *n.root
	root.Hosts = history.ByAddress
	for range peers {
		var d *node
		d = n.add(history.NewLog(n.root), transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
			if wire.Type(req.Body[0]) == wire.TypePing && answerPings {
				return transport.Response{Body: wire.Pong{Reach: wire.Reachable, Network: root.Mark()}.Encode()}
			}
			return d.Serve(ctx, req)
		}))
		n.advance(d, 9)
		root.Bootstrap = append(root.Bootstrap, d.contact.Addr.String(), fmt.Sprintf("[fd00::%v]:7000", d.contact.Addr.Addr()))
	}
	conn, err := n.sim.Listen(netip.MustParseAddrPort("10.9.0.1:1"), netsim.Peer)
	if err != nil {
		t.Fatal(err)
	}
	endpoint := transport.New(conn, transport.Config{})
	defer endpoint.Close()
	return NewPoller(dualStack{endpoint}).Newest(t.Context(), &root)
}

func TestAPeerWithTwoAddressesIsOneHost(t *testing.T) {
	for peers, enough := range map[int]bool{3: false, 4: false, 5: true} {
		synctest.Test(t, func(t *testing.T) {
			if newest, err := newNetwork(t).poll(t, peers, true); (err == nil) != enough || newest.Size() != 9 {
				t.Errorf("%d peers show %d blocks, and the poll gives %v", peers, newest.Size(), err)
			}
		})
	}
}

func TestACheckpointIsKeptThoughItsSenderAnswersNoPing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if newest, err := newNetwork(t).poll(t, 5, false); err == nil || newest.Size() != 9 {
			t.Errorf("got %d blocks, and %v", newest.Size(), err)
		}
	})
}
