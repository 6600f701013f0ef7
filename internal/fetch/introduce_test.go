package fetch_test

import (
	"context"
	"crypto/sha256"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/fetch"
	"github.com/larchain/tracewell/internal/item"
	"github.com/larchain/tracewell/internal/netsim"
	"github.com/larchain/tracewell/internal/transport"
	"github.com/larchain/tracewell/internal/wire"
)

// outpost is a network whose peers are 2 ms from each other, and this round trip from clients.
type outpost time.Duration

func (outpost) AccessOf(netip.AddrPort, netsim.Role) netsim.Access { return netsim.Access{} }

func (o outpost) Between(from, to netip.AddrPort) netsim.Path {
	if from.Addr().As4()[1] == to.Addr().As4()[1] {
		return netsim.Path{Delay: time.Millisecond}
	}
	return netsim.Path{Delay: time.Duration(o) / 2}
}

// locatedWorld holds one block, and its locator on all peers that do not hold the block.
// It returns the block's holders, and a function that reads the locator and then the block.
func locatedWorld(t *testing.T, rtt time.Duration) (w *world, holders []*testPeer, trace func(*client)) {
	w = newWorld(t, outpost(rtt), 16, listItem(0, 3000, someBlobs(10)...))
	holders = w.place(0, w.ranked(0)[:8])
	locator := *holders[0].held[item.BundleKey(0)]
	locator.Key, locator.Parts = item.LocatorKey(sha256.Sum256(locator.Parts[0].Data)), locator.Parts[:1]
	for _, p := range w.ranked(0)[8:] {
		p.held[locator.Key] = &locator
	}
	return w, holders, func(c *client) {
		if _, err := c.Get(t.Context(), fetch.Want{Key: locator.Key, Parts: 1}); err != nil {
			t.Fatal(err)
		}
		w.mustGet(c, 0, 0)
	}
}

// warm returns a client that has its table and has timed some holders.
func (w *world) warm(trace func(*client)) *client {
	c := w.client()
	trace(c)
	time.Sleep(10 * time.Second)
	return c
}

func TestOnlyRemoteClientsAreIntroduced(t *testing.T) {
	for rtt, want := range map[time.Duration]bool{30 * time.Millisecond: false, 150 * time.Millisecond: true} {
		synctest.Test(t, func(t *testing.T) {
			w, _, trace := locatedWorld(t, rtt)
			c := w.warm(trace)
			trace(c)
			if early := c.last.FirstByte < 2*rtt; early != want {
				t.Errorf("%v from all peers, the first byte came after %v", rtt, c.last.FirstByte)
			}
		})
	}
}

// A firewall may drop whatever a client has not asked for, and a holder may say anything.
func TestFailedIntroductionsCostNoTimeAndBanNobody(t *testing.T) {
	const rtt = 150 * time.Millisecond
	for name, reply := range map[string][]byte{
		"silence": nil, "junk": {0xff}, "parts": {byte(wire.StatusParts), 1, 0}, "denial": wire.Answer{Status: wire.StatusNotHere}.Encode(),
	} {
		synctest.Test(t, func(t *testing.T) {
			w, holders, trace := locatedWorld(t, rtt)
			c := w.warm(trace)
			for _, p := range holders {
				p.behave(func(_ context.Context, q wire.Read, honest []byte) []byte {
					if q.Known == 0 {
						return reply
					}
					return honest
				})
			}
			trace(c)
			if c.last.FirstByte < 2*rtt || c.last.FirstByte > 2*rtt+rtt/10 || len(c.banned) > 0 {
				t.Errorf("%s: the first byte came after %v, and %d peers were banned", name, c.last.FirstByte, len(c.banned))
			}
		})
	}
}

func TestOnlyKnownPeersIntroduce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, holders, _ := locatedWorld(t, time.Millisecond)
		member := transport.Contact{Addr: netip.MustParseAddrPort("192.0.2.1:1")}
		stranger := transport.Contact{Addr: netip.MustParseAddrPort("192.0.2.2:1")}
		var ticket transport.Ticket
		var body []byte
		for _, c := range []*transport.Contact{&member, &stranger} {
			e := transport.New(w.listen(c.Addr, netsim.Peer), transport.Config{Handler: transport.HandlerFunc(
				func(context.Context, transport.Request) transport.Response {
					return transport.Response{Body: []byte{}, Introduce: transport.Introduction{
						Ticket: ticket, Body: body, To: []transport.Contact{holders[0].Contact},
					}}
				})})
			defer e.Close()
			c.ID = e.ID()
		}
		holders[0].table.Add(member)
		probe := wire.Introduced(0).Encode()
		for _, c := range []struct {
			client string
			via    transport.Contact
			body   []byte
			want   bool
		}{
			{"198.51.100.1:1", member, probe, true},
			{"198.51.100.2:1", stranger, probe, false},
			{"10.0.0.1:1", member, probe, false},
			{"198.51.100.3:1", member, wire.Nearest{Count: 1}.Encode(), false},
			{"198.51.100.4:1", member, wire.Introduced(1).Encode(), false},
		} {
			e := transport.New(w.listen(netip.MustParseAddrPort(c.client), netsim.Client), transport.Config{})
			ticket, body = transport.NewTicket(), c.body
			awaited := e.Await(t.Context(), holders[0].Contact, ticket, body)
			if _, err := e.Do(t.Context(), c.via, transport.Ask{Introduce: true}); err != nil {
				t.Fatal(err)
			}
			if _, err := awaited.Finish(); (err == nil) != c.want {
				t.Errorf("%s through %v, for % x: error %v", c.client, c.via, c.body, err)
			}
			e.Close()
		}
	})
}
