package fetch_test

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

// A processor handles the packets of many clients, one at a time and in order.
type processor struct {
	mu   sync.Mutex
	free time.Time
	// slower is how many more times as long as usual all work takes.
	slower time.Duration
}

// take returns how long it is until some more work is done.
func (p *processor) take(work time.Duration) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.free = time.Now().Add(max(time.Until(p.free), 0) + work + p.slower*work)
	return time.Until(p.free)
}

type sharedConn struct {
	transport.Conn
	on      *processor
	sent    *atomic.Int64
	inbox   chan arrival
	arrived time.Time // of the packet that was read last
}

type arrival struct {
	data      []byte
	from      netip.AddrPort
	at, ready time.Time
}

func share(conn *netsim.Conn, on *processor, sent *atomic.Int64) transport.Conn {
	c := &sharedConn{Conn: conn, on: on, sent: sent, inbox: make(chan arrival, 4096)}
	go func() {
		defer close(c.inbox)
		for buf := make([]byte, 2*transport.MaxDatagram); ; {
			n, from, err := conn.ReadFromUDPAddrPort(buf)
			if err != nil {
				return
			}
			c.inbox <- arrival{slices.Clone(buf[:n]), from, time.Now(), time.Now().Add(on.take(500 * time.Microsecond))}
		}
	}()
	return c
}

func (c *sharedConn) WriteToUDPAddrPort(b []byte, to netip.AddrPort) (int, error) {
	c.sent.Add(1)
	b = slices.Clone(b)
	time.AfterFunc(c.on.take(2500*time.Microsecond), func() { _, _ = c.Conn.WriteToUDPAddrPort(b, to) })
	return len(b), nil
}

func (c *sharedConn) ReadFromUDPAddrPort(b []byte) (int, netip.AddrPort, error) {
	a, open := <-c.inbox
	if !open {
		return c.Conn.ReadFromUDPAddrPort(b)
	}
	time.Sleep(time.Until(a.ready))
	c.arrived = a.at
	return copy(b, a.data), a.from, nil
}

func (c *sharedConn) Waited() time.Duration { return time.Since(c.arrived) }

// Their machine has time for several times what they usually send, but stands still as they begin.
func TestClientsOnASlowMachineGetOverAStall(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const clients, requests, gap, stall = 40, 160, 500 * time.Millisecond, 7 * time.Second
		w, _ := newRootedWorld(t, rand.New(rand.NewPCG(1, 0)))
		var cpu processor
		var sent atomic.Int64
		var all []*client
		for range clients {
			all = append(all, w.clientBehind(func(conn *netsim.Conn) transport.Conn { return share(conn, &cpu, &sent) }))
		}
		cpu.take(stall)
		var fetches sync.WaitGroup
		refused := make([]bool, requests)
		for i := range requests {
			fetches.Go(func() { refused[i] = w.get(all[i%clients], uint64(i%2), 0) != nil })
			time.Sleep(gap)
		}
		fetches.Wait()
		time.Sleep(cpu.take(0))
		var at []time.Duration
		for i := range refused {
			if refused[i] {
				at = append(at, time.Duration(i)*gap)
			}
		}
		if t.Logf("%d packets a request; %d refused: %v", sent.Load()/requests, len(at), at); len(at) > 0 && slices.Max(at) > stall+3*time.Second {
			t.Error("requests that began well after the stall were refused")
		}
	})
}

// The machine has time for these requests once its clients have their tables, so it must get there.
func TestNewClientsOnASlowMachineSettle(t *testing.T) { newClientsSettle(t, 3) }

func newClientsSettle(t *testing.T, slower time.Duration) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const clients, requests, gap = 40, 240, 500 * time.Millisecond
		w, _ := newRootedWorld(t, rand.New(rand.NewPCG(1, 0)))
		cpu := processor{slower: slower}
		var sent, refused atomic.Int64
		var all []*client
		for range clients {
			all = append(all, w.clientBehind(func(conn *netsim.Conn) transport.Conn { return share(conn, &cpu, &sent) }))
		}
		var fetches sync.WaitGroup
		for i := range requests {
			fetches.Go(func() {
				if w.get(all[i%clients], uint64(i%2), 0) != nil && i >= 2*clients {
					refused.Add(1)
				}
			})
			time.Sleep(gap)
		}
		fetches.Wait()
		time.Sleep(cpu.take(0))
		if refused.Load() > 0 {
			t.Errorf("%d requests were refused after each client's second, at %d packets a request", refused.Load(), sent.Load()/requests)
		}
	})
}

// Five times the usual requests fill the machine, and their replies are then late.
func TestClientsOnASlowMachineGetOverASurge(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const clients, surge, after, gap = 40, 300, 20, 500 * time.Millisecond
		w, _ := newRootedWorld(t, rand.New(rand.NewPCG(1, 0)))
		cpu := processor{slower: 1}
		var sent, refused atomic.Int64
		var all []*client
		for range clients {
			c := w.clientBehind(func(conn *netsim.Conn) transport.Conn { return share(conn, &cpu, &sent) })
			for block := range uint64(2) {
				w.mustGet(c, block, 0)
				time.Sleep(3 * time.Second)
			}
			all = append(all, c)
		}
		sent.Store(0)
		var fetches sync.WaitGroup
		for i := range surge + after {
			fetches.Go(func() {
				if w.get(all[i%clients], uint64(i%2), 0) != nil && i >= surge {
					refused.Add(1)
				}
			})
			if time.Sleep(gap / 5); i >= surge {
				time.Sleep(gap * 4 / 5)
			}
		}
		fetches.Wait()
		time.Sleep(cpu.take(0))
		if t.Logf("%d packets a request", sent.Load()/(surge+after)); refused.Load() > 0 {
			t.Errorf("%d requests were refused after the surge", refused.Load())
		}
	})
}
