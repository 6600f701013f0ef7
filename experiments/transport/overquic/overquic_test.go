package overquic_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"math/rand/v2"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/experiments/transport/overquic"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A rival that took a round trip more than it is said to would lose unfairly.
func TestEachModeTakesItsRoundTrips(t *testing.T) {
	const roundTrip = 100 * time.Millisecond
	reply := make([]byte, 300_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(reply)
	handler := transport.HandlerFunc(func(_ context.Context, req transport.Request) transport.Response {
		if q, _ := wire.DecodeRead(req.Body); q.Probe {
			return transport.Response{Body: []byte{byte(wire.StatusOffer)}}
		}
		return transport.Response{Body: reply}
	})
	for mode, want := range map[overquic.Mode]time.Duration{
		overquic.Tracewell: 1, overquic.Handshake: 2, overquic.Raced: 1, overquic.Resumed: 1, overquic.Head: 1,
	} {
		synctest.Test(t, func(t *testing.T) {
			network := netsim.New(netsim.Uniform{Path: netsim.Path{Delay: roundTrip / 2}}, 1)
			start := func(addr netip.AddrPort, cfg transport.Config) *overquic.Endpoint {
				conn, err := network.Listen(addr, netsim.Peer)
				if err != nil {
					t.Fatal(err)
				}
				e, err := overquic.New(mode, conn, cfg)
				if err != nil {
					t.Fatal(err)
				}
				t.Cleanup(func() { _ = e.Close() })
				return e
			}
			peer := transport.Contact{Addr: netip.MustParseAddrPort("127.0.0.1:1")}
			peer.ID = start(peer.Addr, transport.Config{Key: ed25519.NewKeyFromSeed(reply[:ed25519.SeedSize]), Handler: handler}).ID()
			client := start(netip.MustParseAddrPort("127.0.0.2:1"), transport.Config{})
			time.Sleep(time.Second)

			read := wire.Read{Key: item.BundleKey(1), To: 1, Probe: true}
			if _, err := client.Open(t.Context(), peer, transport.Ask{Body: read.Encode()}).Finish(); err != nil {
				t.Fatal(err)
			}
			read.Probe = false
			asked, stream := time.Now(), client.Open(t.Context(), peer, transport.Ask{Body: read.Encode()})
			if got, err := stream.Finish(); err != nil || !bytes.Equal(got.Body, reply) {
				t.Fatalf("%s: %d bytes, %v", mode, len(got.Body), err)
			}
			if wait := stream.Progress().First.Sub(asked); wait.Round(roundTrip/5) != want*roundTrip {
				t.Errorf("%s: the first byte took %v, want %v", mode, wait, want*roundTrip)
			}
		})
	}
}
