package transport_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

// roundTrip is long beside the time that the replies here take on a line.
const roundTrip = 200 * time.Millisecond

// A tap changes what an endpoint sends, and loses a packet by returning nil.
type tap = func([]byte) []byte

func isAsk(b []byte) bool     { return b[0] == 0x21 }
func isPadding(b []byte) bool { return isAsk(b) && b[49]&0x10 != 0 }
func isPull(b []byte) bool    { return b[0] == 0x22 }

func isPiece(seqs ...int) func([]byte) bool {
	return func(b []byte) bool {
		return (b[0] == 0x24 || b[0] == 0x25) && slices.Contains(seqs, int(binary.BigEndian.Uint16(b[17:])))
	}
}

// lose drops the first n packets that match.
func lose(n int, match func([]byte) bool) tap {
	var mu sync.Mutex
	return func(b []byte) []byte {
		mu.Lock()
		defer mu.Unlock()
		if n > 0 && match(b) {
			n--
			return nil
		}
		return b
	}
}

func farPair(t *testing.T, fromPeer, fromCaller tap) (server, client *transport.Endpoint, to transport.Contact) {
	n := netsim.New(link(100, netsim.Path{Delay: roundTrip / 2}), 1)
	server = start(t, n, serverAddr, transport.Config{Handler: transport.HandlerFunc(serveContent)}, fromPeer)
	return server, start(t, n, clientAddr, transport.Config{}, fromCaller), transport.Contact{ID: server.ID(), Addr: serverAddr}
}

func payingPair(t *testing.T, fromPeer, fromCaller tap) (server, client *transport.Endpoint, to transport.Contact) {
	server, client, to = farPair(t, fromPeer, fromCaller)
	client.HoldLapsedToken(to.Addr)
	return server, client, to
}

// trips returns the whole round trips that a checked reply takes.
func trips(t *testing.T, client *transport.Endpoint, to transport.Contact, size, expect int) int {
	t.Helper()
	began := time.Now()
	reply, err := client.Do(t.Context(), to, transport.Ask{Body: sized(size), Expect: expect})
	if err != nil || !bytes.Equal(reply.Body, content(size)) {
		t.Fatalf("%d bytes: got %d, error %v", size, len(reply.Body), err)
	}
	return int(time.Since(began) / roundTrip)
}

func TestPaidFlight(t *testing.T) {
	const paid, hello = 47_000, 0xffff
	for name, c := range map[string]struct {
		size, expect, trips  int
		fromPeer, fromCaller tap
	}{
		"all paid for":            {size: paid, expect: paid, trips: 1},
		"the most that can be":    {size: 220_000, expect: 220_000, trips: 1},
		"the rest is pulled":      {size: 200_000, expect: paid, trips: 2},
		"nothing paid for":        {size: 200_000, trips: 2},
		"one full ask":            {size: 3539, expect: 3539, trips: 1},
		"the ask is lost":         {size: paid, expect: paid - 1, trips: 1, fromCaller: lose(1, isAsk)},
		"the first piece is lost": {size: paid, expect: paid, trips: 1, fromPeer: lose(1, isPiece(0))},
		"the hello is lost":       {size: paid, expect: paid, trips: 1, fromPeer: lose(1, isPiece(hello))},
		"both are lost":           {size: paid, expect: paid, trips: 2, fromPeer: lose(2, isPiece(0, hello))},
		"all padding is lost":     {size: paid, expect: paid, trips: 2, fromCaller: lose(100, isPadding)},
		"the first pull is lost":  {size: 200_000, expect: paid, trips: 2, fromCaller: lose(1, isPull)},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				server, client, to := payingPair(t, c.fromPeer, c.fromCaller)
				if got := trips(t, client, to, c.size, c.expect); got != c.trips {
					t.Errorf("took %d round trips, want %d", got, c.trips)
				}
				if up, down := int(client.Stats().Sent), int(server.Stats().Sent); up > c.expect*2/5+1000 || down > c.size*9/8 {
					t.Errorf("%d bytes were sent up, and %d down", up, down)
				}
			})
		})
	}
}

func TestPaddingStartsNoSecondHandler(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var rooms []int
		_, client, to := pair(t, link(100, netsim.Path{Delay: roundTrip / 2}), func(ctx context.Context, req transport.Request) transport.Response {
			rooms = append(rooms, req.Room)
			return serveContent(ctx, req)
		})
		client.HoldLapsedToken(to.Addr)
		trips(t, client, to, 10, 100_000)
		if len(rooms) != 1 || rooms[0] < 3539 || rooms[0] > 100_000 {
			t.Errorf("the handler was told of room for %v", rooms)
		}
	})
}

func TestAsksGoBeforePadding(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sent := make(chan bool, 100)
		_, client, to := payingPair(t, nil, func(b []byte) []byte {
			if isAsk(b) {
				sent <- isPadding(b)
			}
			return b
		})
		for range 3 {
			defer client.Open(t.Context(), to, transport.Ask{Body: sized(50_000), Expect: 50_000}).Close()
		}
		time.Sleep(roundTrip / 3)
		var order []bool
		for len(sent) > 0 {
			order = append(order, <-sent)
		}
		if slices.Index(order, true) != 3 || slices.Contains(order[3:], false) {
			t.Errorf("padding among the asks: %v", order)
		}
	})
}

// lines gives the caller a line of its own.
type lines struct {
	netsim.Uniform
	caller netsim.Access
}

func (l lines) AccessOf(addr netip.AddrPort, _ netsim.Role) netsim.Access {
	if addr == clientAddr {
		return l.caller
	}
	return l.Access
}

// peers starts so many, and a caller.
func peers(t *testing.T, model netsim.Model, count int) (client *transport.Endpoint, servers []*transport.Endpoint, to []transport.Contact) {
	n := netsim.New(model, 1)
	for i := range count {
		servers = append(servers, start(t, n, callerAddr(i), transport.Config{Handler: transport.HandlerFunc(serveContent)}, nil))
		to = append(to, transport.Contact{ID: servers[i].ID(), Addr: callerAddr(i)})
	}
	return start(t, n, clientAddr, transport.Config{}, nil), servers, to
}

func TestPaddingFitsASlowUplink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slow := netsim.Access{Up: netsim.Mbit, Down: 50 * netsim.Mbit, Queue: time.Second}
		client, _, to := peers(t, lines{link(100, netsim.Path{Delay: 20 * time.Millisecond}), slow}, 2)
		var took [2]time.Duration
		for i := range to {
			client.HoldLapsedToken(to[i].Addr)
			began := time.Now()
			trips(t, client, to[i], 100_000, 100_000)
			took[i] = time.Since(began)
			time.Sleep(time.Second)
		}
		if mbit := float64(client.Uplink()) * 8 / 1e6; mbit < 0.8 || mbit > 1.2 || took[1] > 175*time.Millisecond {
			t.Errorf("an uplink of 1 Mbit/s is taken for %.1f, and reads took %v", mbit, took)
		}
	})
}

func TestProgressTellsTheFlight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, client, to := payingPair(t, nil, nil)
		s := client.Open(t.Context(), to, transport.Ask{Body: sized(200_000), Expect: 40_000})
		defer s.Close()
		time.Sleep(roundTrip * 3 / 2)
		if p := s.Progress(); p.Received != p.Flight || p.Flight/1000 != 40 || p.Total != 200_000 || p.Paused || p.RTT/roundTrip != 1 {
			t.Errorf("between the first flight and the rest: %+v", p)
		}
	})
}

func TestSparesMakeUpForABurst(t *testing.T) {
	const size, total = 130_000, 110
	for first := range total - 2 {
		synctest.Test(t, func(t *testing.T) {
			armed := false
			burst := lose(3, func(b []byte) bool { return armed && isPiece(first, first+1, first+2)(b) })
			_, client, to := farPair(t, burst, nil)
			trips(t, client, to, 1, 0)
			armed = true
			if got := trips(t, client, to, size, 0); got != 1 {
				t.Errorf("without three pieces from %d, the reply took %d round trips", first, got)
			}
		})
	}
}

func TestPaidRepliesDoNotTalkThePaceDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slow := netsim.Access{Up: 3 * netsim.Mbit, Down: 100 * netsim.Mbit, Queue: time.Second}
		client, _, to := peers(t, lines{link(100, netsim.Path{Delay: roundTrip / 2}), slow}, 1)
		client.HoldLapsedToken(to[0].Addr)
		trips(t, client, to[0], 47_000, 47_000)
		time.Sleep(time.Second)
		began := time.Now()
		if trips(t, client, to[0], 200_000, 0); time.Since(began) > roundTrip+45*time.Millisecond {
			t.Errorf("after a reply that came as slowly as it was paid for, a free one took %v", time.Since(began))
		}
	})
}

// A liar's hint can name any address, and a read that expects much is padded.
func TestAnAddressThatNeverAnsweredIsSentLittlePadding(t *testing.T) {
	const hintSize = 19
	sent := func(expect int) (bytes int) {
		synctest.Test(t, func(t *testing.T) {
			_, client, to := farPair(t, func([]byte) []byte { return nil }, nil)
			defer client.Open(t.Context(), to, transport.Ask{Body: sized(220_000), Expect: expect}).Close()
			time.Sleep(roundTrip)
			bytes = int(client.Stats().Sent)
		})
		return bytes
	}
	if plain, padded := sent(0), sent(220_000); padded > plain+3*hintSize {
		t.Errorf("a silent address was sent %d bytes, where a plain ask takes %d", padded, plain)
	}
}

func TestAFirstCallTakesTwoRoundTripsAndNoPadding(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, client, to := farPair(t, nil, nil)
		if got, sent := trips(t, client, to, 220_000, 220_000), client.Stats().Sent; got != 2 || sent > transport.MaxDatagram {
			t.Errorf("it took %d round trips, and sent %d bytes", got, sent)
		}
	})
}
