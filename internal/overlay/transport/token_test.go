package transport_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

// Whoever has once had an address can keep its token, and later ask in its name.
func TestATokenDrawsOneFlightWithoutFeedback(t *testing.T) {
	for _, size := range []int{3000, 1 << 20} {
		synctest.Test(t, func(t *testing.T) {
			n := netsim.New(netsim.LAN(), 1)
			server := start(t, n, serverAddr, transport.Config{Handler: transport.HandlerFunc(serveContent)}, nil)
			conn, _ := n.Listen(clientAddr, netsim.Peer)
			var ask atomic.Pointer[[]byte]
			client := transport.New(tapped{conn, func(b []byte) []byte {
				if b[0]&0xf == 1 {
					ask.Store(&b)
				}
				return b
			}}, transport.Config{})
			defer client.Close()
			for range 2 {
				fetchAndCompare(t, client, transport.Contact{ID: server.ID(), Addr: serverAddr}, size)
			}
			before := server.Stats()
			for call := range uint64(200) {
				forged := bytes.Clone(*ask.Load())
				binary.BigEndian.PutUint64(forged[1:], call)
				_, _ = conn.WriteToUDPAddrPort(forged, serverAddr)
				// A pull and a done from one who cannot see the reply.
				for _, kind := range []byte{forged[0] + 1, forged[0] + 2} {
					time.Sleep(time.Second)
					_, _ = conn.WriteToUDPAddrPort(append(append([]byte{kind}, forged[1:9]...), bytes.Repeat([]byte{1}, 20)...), serverAddr)
				}
			}
			after := server.Stats()
			if in, out := after.Received-before.Received, after.Sent-before.Sent; out > 3*in+256<<10 || out < 200<<10 {
				t.Errorf("replies of %d: %d bytes drew %d", size, in, out)
			}
			fetchAndCompare(t, client, transport.Contact{ID: server.ID(), Addr: serverAddr}, size)
		})
	}
}

func TestAnHonestCallerNeverRunsOutOfAllowance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, client, to := farPair(t, nil, nil)
		trips(t, client, to, 1, 0)
		for i := range 400 {
			size := 3500
			if i%100 >= 97 {
				size = 225_000
			}
			if got := trips(t, client, to, size, size); got != 1 {
				t.Fatalf("call %d took %d round trips", i, got)
			}
		}
		if sent := client.Stats().Sent; sent > 400*100 {
			t.Errorf("a caller with a token sent %d bytes", sent)
		}
	})
}

func TestTokensOutlastRestartsAndPorts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := netsim.New(link(100, netsim.Path{Delay: roundTrip / 2}), 1)
		var proved atomic.Bool
		cfg := transport.Config{Key: ed25519.NewKeyFromSeed(content(32)), Handler: transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
			proved.Store(req.Proved)
			return serveContent(ctx, req)
		})}
		server, first := start(t, n, serverAddr, cfg, nil), start(t, n, clientAddr, transport.Config{}, nil)
		to := transport.Contact{ID: server.ID(), Addr: serverAddr}
		if first.HasToken(serverAddr) {
			t.Error("a new caller has a token")
		}
		trips(t, first, to, 1, 0)
		saved := first.Tokens()
		server.Close()
		start(t, n, serverAddr, cfg, nil)
		time.Sleep(10 * time.Hour)
		heir := func(addr string) *transport.Endpoint {
			e := start(t, n, netip.MustParseAddrPort(addr), transport.Config{}, nil)
			if err := e.AddTokens(saved); err != nil {
				t.Fatal(err)
			}
			return e
		}
		if e := heir("127.2.0.1:2"); !e.HasToken(serverAddr) || trips(t, e, to, 150_000, 50_000) != 1 || e.Stats().Sent > 200 || proved.Load() {
			t.Errorf("from another port: sent %d bytes, proved %v", e.Stats().Sent, proved.Load())
		}
		if got := trips(t, heir("127.2.0.2:1"), to, 150_000, 50_000); got != 2 {
			t.Errorf("another host's token: %d round trips, and with none there are 2", got)
		}
		if trips(t, first, to, 1, 0); !proved.Load() {
			t.Error("the token's own address is not proved")
		}
		time.Sleep(3 * time.Hour)
		if heir("127.2.0.1:3").HasToken(serverAddr) {
			t.Error("a token lasts for ever")
		}
	})
}

func TestOneRefusedTokenHasTheOthersPaidFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := netsim.New(link(100, netsim.Path{Delay: roundTrip / 2}), 1)
		old, moved := start(t, n, clientAddr, transport.Config{}, nil), start(t, n, callerAddr(9), transport.Config{}, nil)
		for i := range 2 {
			start(t, n, callerAddr(i), transport.Config{Handler: transport.HandlerFunc(serveContent)}, nil)
			trips(t, old, transport.Contact{Addr: callerAddr(i)}, 1, 0)
		}
		time.Sleep(time.Minute)
		if err := moved.AddTokens(old.Tokens()); err != nil {
			t.Fatal(err)
		}
		for i, want := range []int{2, 1} {
			if got := trips(t, moved, transport.Contact{Addr: callerAddr(i)}, 40_000, 40_000); got != want {
				t.Errorf("call %d took %d round trips, want %d", i, got, want)
			}
		}
	})
}

func TestAPinnedKeyIsTheOnlyOneTaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, client, to := pair(t, netsim.LAN(), serveContent)
		reply, err := client.Do(t.Context(), to, transport.Ask{Body: sized(1)})
		if err != nil || reply.Key.ID() != to.ID {
			t.Fatalf("key %x, error %v", reply.Key, err)
		}
		// The session has the right ID, as it would if two keys shared it.
		for key, want := range map[transport.PublicKey]error{reply.Key: nil, {1}: transport.ErrWrongPeer} {
			if _, err := client.Do(t.Context(), to, transport.Ask{Body: sized(1), Key: key}); !errors.Is(err, want) {
				t.Errorf("got %v, want %v", err, want)
			}
		}
	})
}

func FuzzSavedTokens(f *testing.F) {
	f.Add(slices.Concat([]byte{2, 6}, content(18), []byte{18}, content(30)))
	f.Add([]byte{1})
	f.Fuzz(func(t *testing.T, saved []byte) {
		e := start(t, netsim.New(netsim.LAN(), 1), clientAddr, transport.Config{}, nil)
		rest, sound := bytes.CutPrefix(saved, []byte{2})
		for sound && len(rest) > 0 {
			size := 1 + int(rest[0]) + 12
			sound = (rest[0] == 6 || rest[0] == 18) && size <= len(rest)
			rest = rest[min(size, len(rest)):]
		}
		if err := e.AddTokens(saved); (err == nil) != sound {
			t.Errorf("%d bytes: error %v", len(saved), err)
		}
		if err := e.AddTokens(e.Tokens()); err != nil {
			t.Error(err)
		}
	})
}

func TestAFalseRefusalIsUndoneByTheNextPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := netsim.New(link(100, netsim.Path{Delay: time.Millisecond}), 1)
		client := start(t, n, clientAddr, transport.Config{}, nil)
		cfg := transport.Config{Handler: transport.HandlerFunc(serveContent)}
		var servers []*transport.Endpoint
		for i := range 3 {
			servers = append(servers, start(t, n, callerAddr(i), cfg, nil))
			trips(t, client, transport.Contact{Addr: callerAddr(i)}, 1, 0)
		}
		servers[0].Close()
		start(t, n, callerAddr(0), cfg, nil) // with a new key, to which the token means nothing
		for i, want := range []bool{false, true} {
			time.Sleep(time.Minute)
			if trips(t, client, transport.Contact{Addr: callerAddr(i)}, 1, 0); client.HasToken(callerAddr(2)) != want {
				t.Errorf("after call %d, trust in the last token is not %v", i, want)
			}
		}
	})
}
