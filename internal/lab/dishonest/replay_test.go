package dishonest

import (
	"context"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/plan"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

func TestAMisrouterReplaysWarrants(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := netsim.New(netsim.Uniform{Path: netsim.Path{Delay: 10 * time.Millisecond}}, 1)
		listen := func(addr netip.AddrPort) *netsim.Conn {
			conn, err := network.Listen(addr, netsim.Peer)
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { conn.Close() })
			return conn
		}
		pusher, other := listen(honestPeer.Addr), listen(accomplice.Addr)
		config := peer.Config{Root: &history.Root{ShardBits: shardBits}, Conn: listen(plan.BridgeAddr())}
		Infect(&config, Config{Behaviour: workload.Misroute, Dead: plan.DeadAddr, Accomplices: func() []transport.Contact { return nil }}).SetLying(true)
		var liar *transport.Endpoint
		liar = transport.New(config.Conn, transport.Config{Handler: config.Wrap(transport.HandlerFunc(func(_ context.Context, req transport.Request) transport.Response {
			if q, _ := wire.DecodeRead(req.Body); q.Warrant != nil {
				liar.Tell(honestPeer.Addr, wire.Pass{Client: req.From, Read: q}.Encode())
			}
			return transport.Response{Body: wire.Answer{Shortlist: []hint.Entry{{Contact: accomplice}}}.Encode()}
		}))})
		defer liar.Close()
		client := transport.New(listen(plan.ClientAddr(0)), transport.Config{})
		defer client.Close()
		to := transport.Contact{ID: liar.ID(), Addr: plan.BridgeAddr()}
		q := wire.Read{Key: item.LocatorKey([32]byte{1}), To: 1, Warrant: client.Warrant(nil)}
		defer client.Open(t.Context(), to, transport.Ask{Class: transport.Client, Body: q.Encode(), Expect: 1000}).Close()
		// The pusher gets the true pass, and two for other addresses.
		if time.Sleep(100 * time.Millisecond); pusher.Stats().ArrivedPackets != 3 || other.Stats().ArrivedPackets == 0 {
			t.Errorf("the pusher got %d packets, and another holder %d", pusher.Stats().ArrivedPackets, other.Stats().ArrivedPackets)
		}
	})
}
