package membership_test

import (
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/overlay/membership"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

func TestOverloadNeitherEmptiesTablesNorAddsTraffic(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n, nodes := network(t, 60)
		sentIn := func(d time.Duration) (bytes uint64) {
			for _, p := range nodes {
				bytes -= p.ep.Stats().Sent
			}
			time.Sleep(d)
			for _, p := range nodes {
				bytes += p.ep.Stats().Sent
			}
			return bytes
		}
		time.Sleep(2 * time.Minute)
		calm := sentIn(2 * time.Minute)
		n.SetModel(netsim.Uniform{Path: netsim.Path{Delay: 300 * time.Millisecond, Jitter: time.Second, Loss: 0.4}})
		time.Sleep(2 * time.Minute)
		ratio := float64(sentIn(2*time.Minute)) / float64(calm)
		share := known(nodes, nodes)
		// A call is repeated a few times before it gets through, so some more traffic is right.
		if t.Logf("%.1f times the traffic, and tables %.1f%% full", ratio, 100*share); ratio > 2 || share < 0.85 {
			t.Fail()
		}

		dead := nodes[0]
		dead.stop()
		time.Sleep(5 * time.Minute)
		for _, p := range nodes[1:] {
			for _, neighbour := range p.member.Neighbours() {
				if neighbour.Contact == dead.Contact {
					t.Errorf("%v still takes a dead peer for alive", p.Contact)
				}
			}
		}
	})
}

// late is a model in which all that some hosts send is late.
type late struct {
	netsim.Model
	hosts []*node
	by    time.Duration
}

func (l late) Between(from, to netip.AddrPort) netsim.Path {
	path := l.Model.Between(from, to)
	if slices.ContainsFunc(l.hosts, func(p *node) bool { return p.Addr == from }) {
		path.Delay += l.by
	}
	return path
}

// The late ones may be on a full machine, or may be liars that want deaths to go unseen.
func TestALateMinorityGainsTimeOnlyForItself(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n, nodes := network(t, 20)
		watcher, dead, slow := nodes[0], nodes[1], nodes[14:]
		var watched []transport.Contact
		for _, p := range nodes[1:] {
			watched = append(watched, p.Contact)
		}
		watcher.member.Watch(watched)
		time.Sleep(2 * time.Minute)
		n.SetModel(late{netsim.WAN{Seed: 1}, slow, 7 * time.Second})
		time.Sleep(time.Minute)
		dead.stop()
		for range 15 {
			time.Sleep(time.Second)
			for _, p := range slow {
				if _, silent := watcher.member.Silent(p.Contact); silent {
					t.Fatalf("%v is late, and is called silent", p.ID)
				}
			}
		}
		if _, silent := watcher.member.Silent(dead.Contact); !silent || watcher.member.Overloaded() {
			t.Errorf("the dead peer is silent: %v; the watcher is overloaded: %v", silent, watcher.member.Overloaded())
		}
	})
}

// Were that taken for an overload, no audit that times out would count against them.
func TestManyIdentitiesOfOneHostCannotFeignAnOverload(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n, nodes := network(t, 10)
		for i := range 14 {
			nodes = append(nodes, start(t, listen(t, n, netip.AddrPortFrom(addr(10).Addr(), uint16(7000+i))), 10+i, workload.Honest, func(cfg *membership.Config) {
				cfg.Local, cfg.Port = []netip.Addr{addr(10).Addr()}, uint16(7000+i)
			}))
			nodes[10+i].Addr = netip.AddrPortFrom(addr(10).Addr(), uint16(7000+i))
		}
		time.Sleep(time.Minute)
		watcher := nodes[0]
		watcher.member.Watch(watcher.table.Nearest(0, len(nodes)))
		time.Sleep(time.Minute)
		if len(watcher.member.Neighbours()) < 20 {
			t.Fatalf("the watcher has %d neighbours", len(watcher.member.Neighbours()))
		}
		n.SetModel(late{netsim.WAN{Seed: 1}, nodes[10:], 2 * time.Second})
		during(t, 2*time.Minute, nodes[:1], "calm", func(p *node) bool { return !p.member.Overloaded() })
	})
}
