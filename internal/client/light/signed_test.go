package light_test

import (
	"context"
	"crypto/ed25519"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

// wantSigned adds blocks, and checks that their checkpoint is found by way of some peers.
func (w world) wantSigned(t *testing.T, within time.Duration, peers ...string) {
	t.Helper()
	must(t, w.Archive.Mine(3))
	must(t, w.Publish())
	start := time.Now()
	newest, err := w.client.Signed(t.Context(), peers)
	if want := w.Archive.Final() + 1; err != nil || newest.Size() != want || time.Since(start) > within {
		t.Errorf("after %v the checkpoint has %d blocks, want %d: %v", time.Since(start), newest.Size(), want, err)
	}
}

// guide starts a peer that only names others, and resets every other call. It returns its address.
func (w world) guide(t *testing.T, names func() []transport.Contact) string {
	conn, err := w.sim.Listen(netip.MustParseAddrPort("127.8.0.1:1"), netsim.Peer)
	must(t, err)
	endpoint := transport.New(conn, transport.Config{
		Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)),
		Handler: transport.HandlerFunc(func(_ context.Context, req transport.Request) transport.Response {
			if _, err := wire.DecodeNearest(req.Body); err != nil {
				return transport.Response{}
			}
			return transport.Response{Body: wire.AppendEntries(nil, routing.Entries(names())), Class: transport.Urgent}
		}),
	})
	t.Cleanup(func() { endpoint.Close() })
	return conn.LocalAddr().String()
}

func TestSignedLooksPastAPeerThatHasJustStarted(t *testing.T) {
	onWAN(t, func(t *testing.T, w world) {
		named := w.Peers[0]
		named.Wiped.Store(true)
		named.Silent.Store(true)
		defer time.AfterFunc(500*time.Millisecond, func() { named.Silent.Store(false) }).Stop()
		w.wantSigned(t, 7*time.Second, named.Addr.String())
	})
}

func TestSignedHearsFarPeersOut(t *testing.T) {
	for _, trip := range []time.Duration{600 * time.Millisecond, time.Second, 2 * time.Second} {
		onWAN(t, func(t *testing.T, w world) {
			w.sim.SetModel(netsim.Uniform{Path: netsim.Path{Delay: trip / 2}})
			w.Peers[0].Wiped.Store(true)
			w.wantSigned(t, 10*trip, w.Peers[0].Addr.String())
		})
	}
}

// Two peers on one disk meet each other long before they meet the rest.
func TestSignedLooksPastPeersThatStartedTogether(t *testing.T) {
	onWAN(t, func(t *testing.T, w world) {
		w.Peers[0].Wiped.Store(true)
		start := time.Now()
		w.wantSigned(t, 15*time.Second, w.guide(t, func() []transport.Contact {
			if time.Since(start) < 4*time.Second {
				return []transport.Contact{w.Peers[0].Contact}
			}
			return []transport.Contact{w.Peers[1].Contact}
		}))
	})
}

func TestSignedAsksAgainAPeerThatTurnedItAway(t *testing.T) {
	onWAN(t, func(t *testing.T, w world) {
		w.Peers[0].Wiped.Store(true)
		for _, p := range w.Peers[1:] {
			p.Silent.Store(true)
			defer time.AfterFunc(3*time.Second, func() { p.Silent.Store(false) }).Stop()
		}
		w.wantSigned(t, 10*time.Second, w.Peers[0].Addr.String())
	})
}

func TestNeitherTheDeadNorALiarHoldSignedUpForLong(t *testing.T) {
	onWAN(t, func(t *testing.T, w world) {
		for _, p := range w.Peers[3:] {
			p.Stop()
		}
		w.wantSigned(t, 10*time.Second, w.Root.Bootstrap...)
		w.wantSigned(t, 35*time.Second, w.Peers[0].Addr.String(), w.guide(t, func() []transport.Contact {
			invented := netip.AddrPortFrom(netip.MustParseAddr("127.8.0.2"), 1+rand.N[uint16](60_000))
			return []transport.Contact{{ID: transport.ID(rand.Uint64()), Addr: invented}}
		}))
	})
}
