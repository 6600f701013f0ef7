// Command flights times one read from one holder on a simulated line, to show what
// paying, tokens and spares each gain. journal/paid-flights.md has the results.
package main

import (
	"context"
	"flag"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/experiments/simkit"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

var (
	reads  = flag.Int("reads", 3000, "reads for each row; 3000 give a steady p99")
	uplink = flag.Int("uplink", 50, "the holder's, in Mbit/s")
)

const size = 130_000

// A line is a client's, 60 ms from a holder.
type line struct {
	name   string
	access netsim.Access
	loss   float64
}

var holder = netip.MustParseAddrPort("127.1.0.1:1")

func (l line) AccessOf(addr netip.AddrPort, _ netsim.Role) netsim.Access {
	if addr == holder {
		return netsim.Access{Up: netsim.Rate(*uplink) * netsim.Mbit, Down: 100 * netsim.Mbit, Queue: l.access.Queue}
	}
	return l.access
}

func (l line) Between(_, _ netip.AddrPort) netsim.Path {
	return netsim.Path{Delay: 30 * time.Millisecond, Loss: l.loss}
}

// A counter counts what a holder would need the system for: its writes, and the milliseconds in which it is awake.
type counter struct {
	*netsim.Conn
	mu            sync.Mutex
	last          int64
	writes, wakes uint64
}

func (c *counter) count(writes uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.writes += writes; time.Now().UnixMilli() != c.last {
		c.last, c.wakes = time.Now().UnixMilli(), c.wakes+1
	}
}

func (c *counter) ReadFromUDPAddrPort(b []byte) (int, netip.AddrPort, error) {
	defer c.count(0)
	return c.Conn.ReadFromUDPAddrPort(b)
}

func (c *counter) WriteToUDPAddrPort(b []byte, to netip.AddrPort) (int, error) {
	c.count(1)
	return c.Conn.WriteToUDPAddrPort(b, to)
}

func (c *counter) WriteTrain(train []byte, size int, to netip.AddrPort) bool {
	c.count(1)
	return c.Conn.WriteTrain(train, size, to)
}

// A way is how a client reads.
type way struct {
	name     string
	probe    bool // it asks for a token first
	token    bool // it has one already
	lasting  bool // one client makes all the reads, and so knows its line
	expect   int
	noSpares bool
}

func main() {
	flag.Parse()
	simkit.Main(measure)
}

func measure(t *testing.T) {
	const queue = 100 * time.Millisecond
	for _, l := range []line{
		{"wan", netsim.Access{Up: 10 * netsim.Mbit, Down: 50 * netsim.Mbit, Queue: queue}, 0.003},
		{"mobile", netsim.Access{Up: 5 * netsim.Mbit, Down: 15 * netsim.Mbit, Queue: queue, Fading: 0.01}, 0},
	} {
		for _, w := range []way{
			{name: "a probe, then the read", probe: true},
			{name: "nothing paid"},
			{name: "a third paid", expect: size / 3},
			{name: "all paid", expect: size},
			{name: "a token", token: true},
			{name: "a token, a lasting client", token: true, lasting: true},
			{name: "a token, no spares", token: true, noSpares: true},
		} {
			t.Run(l.name+"/"+w.name, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) { fmt.Println("|", l.name, "|", w.name, "|", row(t, l, w), "|") })
			})
		}
	}
}

// row returns the waits in ms at p50, p90, p99 and p99.9, and for a read the KB up and down, and the holder's writes and wakings.
func row(t *testing.T, l line, w way) string {
	network, body := netsim.New(l, 1), make([]byte, size)
	var costs counter
	listen := func(addr netip.AddrPort, cfg transport.Config) *transport.Endpoint {
		conn, err := network.Listen(addr, netsim.Peer)
		if err != nil {
			t.Fatal(err)
		}
		if addr == holder {
			costs.Conn = conn
			return transport.New(&costs, cfg)
		}
		return transport.New(conn, cfg)
	}
	peer := listen(holder, transport.Config{Handler: transport.HandlerFunc(func(_ context.Context, req transport.Request) transport.Response {
		if len(req.Body) == 0 {
			return transport.Response{Body: body[:1]}
		}
		return transport.Response{Body: body, Class: transport.Client, NoSpares: w.noSpares}
	})})
	defer peer.Close()
	var waits []time.Duration
	var up uint64
	var client *transport.Endpoint
	for i := range *reads {
		if client == nil {
			client = listen(netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 2, byte(i >> 8), byte(i)}), 1), transport.Config{})
		}
		do := func(ask transport.Ask) {
			if _, err := client.Do(t.Context(), transport.Contact{Addr: holder}, ask); err != nil {
				t.Error(err)
			}
		}
		if w.token {
			do(transport.Ask{})
		}
		began := time.Now()
		if w.probe {
			do(transport.Ask{})
		}
		do(transport.Ask{Body: []byte{1}, Class: transport.Client, Expect: w.expect})
		if waits = append(waits, time.Since(began)); !w.lasting || i == *reads-1 {
			up += client.Stats().Sent
			client.Close()
			client = nil
		}
		time.Sleep(20 * time.Second)
	}
	costs.mu.Lock()
	defer costs.mu.Unlock()
	slices.Sort(waits)
	at := func(thousandths int) int64 { return waits[len(waits)*thousandths/1000].Milliseconds() }
	kb := func(bytes uint64) float64 { return float64(bytes) / float64(len(waits)) / 1000 }
	return fmt.Sprintf("%d | %d | %d | %d | %.1f | %.1f | %.1f | %.1f", at(500), at(900), at(990), at(999), kb(up), kb(peer.Stats().Sent), kb(costs.writes*1000), kb(costs.wakes*1000))
}
