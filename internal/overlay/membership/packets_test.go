package membership_test

import (
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/overlay/membership"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

// counting is a socket that counts what it sends.
type counting struct {
	transport.Conn
	sent *atomic.Int64
}

func (c counting) WriteToUDPAddrPort(b []byte, to netip.AddrPort) (int, error) {
	c.sent.Add(1)
	return c.Conn.WriteToUDPAddrPort(b, to)
}

// fellows starts a network in which each peer watches the 32 nearest, as holders do, and lets it settle.
// It returns a function that waits, and returns the datagrams a second that a peer has sent meanwhile.
func fellows(t *testing.T, size int, status func(i int) []byte) (*netsim.Network, []*node, func(time.Duration) float64) {
	n, nodes := netsim.New(netsim.WAN{Seed: 1}, 1), make([]*node, size)
	var sent atomic.Int64
	for i := range nodes {
		nodes[i] = start(t, counting{listen(t, n, addr(i)), &sent}, i, workload.Honest, func(cfg *membership.Config) {
			cfg.Status = func() []byte { return status(i) }
		})
	}
	time.Sleep(time.Minute)
	for _, p := range nodes {
		p.member.Watch(p.table.Nearest(uint64(p.ID), 32))
	}
	time.Sleep(2 * time.Minute)
	return n, nodes, func(d time.Duration) float64 {
		before := sent.Load()
		time.Sleep(d)
		return float64(sent.Load()-before) / d.Seconds() / float64(size)
	}
}

func noStatus(int) []byte { return nil }

// A ping and a pong for each neighbour in each round would be 6.4 datagrams a second.
func TestNeighboursShareTheirPings(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		_, nodes, rate := fellows(t, 60, noStatus)
		calm := rate(time.Minute)
		if t.Logf("%.1f datagrams a second", calm); calm > 6.2 {
			t.Fail()
		}
		// These use up the alarms.
		for ; len(nodes) > 54; nodes = nodes[:len(nodes)-1] {
			dead := nodes[len(nodes)-1]
			dead.stop()
			time.Sleep(15 * time.Second)
			for _, p := range nodes[:len(nodes)-1] {
				for _, n := range p.member.Neighbours() {
					if n.Contact == dead.Contact {
						t.Errorf("%v has not missed %v", p.ID, dead.ID)
					}
				}
			}
		}
	})
}

func TestANewStatusIsKnownWithinARound(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var version atomic.Int32
		_, nodes, _ := fellows(t, 40, func(int) []byte { return []byte{byte(version.Load())} })
		for range 6 {
			want, stale, all := byte(version.Add(1)), 0, 0
			time.Sleep(11 * time.Second)
			for _, p := range nodes {
				for _, n := range p.member.Neighbours() {
					if all++; n.Status[0] != want {
						stale++
					}
				}
			}
			// A ping that came just before the change has put off the next.
			if stale > all/50 {
				t.Errorf("%d of %d neighbours have an old status", stale, all)
			}
		}
	})
}

func TestAPartitionMultipliesNoPackets(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n, nodes, rate := fellows(t, 100, noStatus)
		calm := rate(time.Minute)
		n.Partition(func(a netip.AddrPort) bool { return a.Addr().As4()[3]%10 < 3 })
		alarmed, cut := rate(10*time.Second), rate(20*time.Second)
		n.Heal()
		healed := rate(10 * time.Second)
		for _, p := range nodes {
			if missing := 32 - len(p.member.Neighbours()); missing > 1 {
				t.Errorf("%v still misses %d neighbours", p.ID, missing)
			}
		}
		// To find out that a neighbour is gone takes a few repeats, and to take it back a ping each way.
		t.Logf("%.1f datagrams a second; %.1f and then %.1f in the partition; %.1f after it", calm, alarmed, cut, healed)
		if alarmed > 3.5*calm || cut > 1.3*calm || healed > 2*calm {
			t.Fail()
		}
	})
}

func TestLateAnswersAddFewPings(t *testing.T) {
	t.Parallel()
	wan := netsim.WAN{Seed: 1}
	for name, c := range map[string]struct {
		slow func([]*node) netsim.Model
		most float64
	}{
		"all have queues": {func([]*node) netsim.Model { return jittery{wan} }, 1.35},
		"a few are slow":  {func(nodes []*node) netsim.Model { return late{wan, nodes[:4], 2 * time.Second} }, 1.6},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				n, nodes, rate := fellows(t, 40, noStatus)
				calm := rate(time.Minute)
				n.SetModel(c.slow(nodes))
				time.Sleep(2 * time.Minute)
				got := rate(2 * time.Minute)
				if t.Logf("%s: %.1f datagrams a second, against %.1f in calm", name, got, calm); got > c.most*calm {
					t.Fail()
				}
			})
		})
	}
}

// jittery is a model in which every packet waits for a while, as on a full core.
type jittery struct{ netsim.Model }

func (j jittery) Between(from, to netip.AddrPort) netsim.Path {
	path := j.Model.Between(from, to)
	path.Jitter += 60 * time.Millisecond
	return path
}
