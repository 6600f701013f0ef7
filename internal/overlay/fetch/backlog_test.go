package fetch_test

import (
	"math/rand/v2"
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

// A starvedConn is the socket of a process that can handle one packet in each pause.
type starvedConn struct {
	*netsim.Conn
	pause time.Duration
}

func (c starvedConn) ReadFromUDPAddrPort(b []byte) (int, netip.AddrPort, error) {
	defer time.Sleep(c.pause)
	return c.Conn.ReadFromUDPAddrPort(b)
}

func TestAStarvedClientAsksLittleMoreThanAnIdleOne(t *testing.T) {
	longtest.Skip(t)
	synctest.Test(t, func(t *testing.T) {
		const clients, fetches = 8, 10
		w, _ := newRootedWorld(t, rand.New(rand.NewPCG(1, 0)))
		cost := func(pause time.Duration) (calls int, bytes uint64) {
			for range clients {
				c := w.clientBehind(func(conn *netsim.Conn) transport.Conn { return starvedConn{conn, pause} })
				w.mustGet(c, 0, 1)
				time.Sleep(time.Minute)
				before := c.ep.Stats().Received
				for i := range uint64(fetches) {
					w.mustGet(c, i%2, 0)
					calls += c.last.Asked
				}
				time.Sleep(time.Minute)
				bytes += c.ep.Stats().Received - before
			}
			return calls, bytes
		}
		idleCalls, idleBytes := cost(0)
		for _, pause := range []time.Duration{5 * time.Millisecond, 20 * time.Millisecond} {
			calls, bytes := cost(pause)
			t.Logf("%v a packet: %d calls and %d bytes; idle: %d and %d", pause, calls, bytes, idleCalls, idleBytes)
			if 2*calls > 3*idleCalls || 2*bytes > 3*idleBytes {
				t.Error("lateness has added over half to the work")
			}
		}
	})
}

func TestAStarvedClientNamesItsOwnMachineInARefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, _ := newRootedWorld(t, rand.New(rand.NewPCG(1, 0)))
		c := w.clientBehind(func(conn *netsim.Conn) transport.Conn { return starvedConn{conn, 700 * time.Millisecond} })
		if err := w.get(c, 0, 0); err == nil || !strings.Contains(err.Error(), "this machine is overloaded") {
			t.Errorf("the error is %v", err)
		}
	})
}
