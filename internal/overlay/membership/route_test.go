package membership_test

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/overlay/membership"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

// The peer has a route to only two others, which reach everybody.
func TestARestartWithoutARouteToMostIsNotTakenForARouter(t *testing.T) {
	t.Parallel()
	for _, size := range []int{6, 12, 24} {
		synctest.Test(t, func(t *testing.T) {
			n := netsim.New(netsim.Uniform{Path: netsim.Path{Delay: 10 * time.Millisecond}}, 1)
			nodes, last := openNetwork(t, n, size, false), size-1
			time.Sleep(3 * time.Minute)
			nodes[last].stop()
			cut := func(a, b netip.AddrPort) bool { return a.Addr() == addr(last).Addr() && addr(1).Addr().Less(b.Addr()) }
			n.Block(func(from, to netip.AddrPort) bool { return cut(from, to) || cut(to, from) })
			p := start(t, listen(t, n, addr(last)), last, workload.Honest, func(cfg *membership.Config) {
				for _, other := range nodes[:last] {
					cfg.Known = append(cfg.Known, other.Contact)
				}
			})
			t.Log(size, "peers: reachable after", await(t, 90*time.Second, wire.Reachable, p))
			during(t, 3*time.Minute, []*node{p}, "reachable", func(p *node) bool { return p.member.Reach() == wire.Reachable })
		})
	}
}

func TestARestartBehindARouterIsStillFoundOut(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := netsim.New(netsim.WAN{Seed: 8}, 8)
		nodes := openNetwork(t, n, 12, false)
		time.Sleep(3 * time.Minute)
		p := start(t, routed{listen(t, n, addr(20)), newRouter(byAddress)}, 20, workload.Honest, func(cfg *membership.Config) {
			for _, other := range nodes {
				cfg.Known = append(cfg.Known, other.Contact)
			}
		})
		during(t, 10*time.Minute, []*node{p}, "kept out", func(p *node) bool { return p.member.Reach() != wire.Reachable })
		await(t, 0, wire.Unreachable, p)
	})
}
