package runner

import (
	"cmp"
	"math"
	"net/netip"
	"slices"
	"sync"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/plan"
	"github.com/larchain/tracewell/internal/lab/record"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A tail picks out about the slowest twentieth of requests, as they end.
type tail struct {
	mu sync.Mutex
	// The bar is e to this power, in ms. It rises at each request above it, and falls a nineteenth as much at each below.
	logBar float64
}

func (t *tail) admits(latency record.MS) bool {
	const rise = 0.05
	t.mu.Lock()
	defer t.mu.Unlock()
	logLatency := math.Log1p(float64(latency))
	if t.logBar == 0 {
		t.logBar = logLatency
	}
	if logLatency > t.logBar {
		t.logBar += rise
		return true
	}
	t.logBar -= rise / 19
	return false
}

// castTable returns a table of all the peers that the plan has.
func (r *run) castTable() *routing.Table {
	table := routing.NewTable(0, r.roots[0].Hosts)
	for i, traits := range r.plan.Cast {
		table.Add(transport.Contact{ID: routing.IDOf(r.plan.Key(i)), Addr: traits.Addr})
	}
	return table
}

// explain returns what the lab knows of a request by hash that has just ended, or nil for any other.
// One of several machines explains none, since it cannot ask most peers.
func (cs *clients) explain(c *client, req *record.Request) *record.Why {
	r := cs.run
	hashes, _ := r.hashes.TxHashes(req.Block)
	if r.archive == nil || req.By != workload.ByHash || req.Index >= len(hashes) {
		return nil
	}
	links, sharding := plan.LinksOf(&r.plan.Scenario), item.Sharding(r.plan.Sharding())
	model, locator, bundle := links.Model(), item.LocatorKey(hashes[req.Index]), item.BundleKey(req.Block)
	rtt := func(peer netip.AddrPort) record.MS { return record.Millis(roundTrip(model, c.addr, peer)) }
	why := &record.Why{Region: links.Region(c.addr).String()}
	why.Peers, why.Lost = c.meter.seen()
	for i := range why.Peers {
		x := &why.Peers[i]
		x.Behaviour, x.RTT = r.fleet.Behaviour(x.Peer), rtt(x.Peer)
		x.UplinkMbit = float64(model.AccessOf(x.Peer, netsim.Peer).Up) / float64(netsim.Mbit)
		_, x.Locator = r.fleet.Lists(x.Peer, locator)
		x.Running, x.Bundle = r.fleet.Lists(x.Peer, bundle)
	}
	nearestHolders := func(key item.Key) (rtts []record.MS) {
		const listed = 4
		// The cast also has those that have left, or are yet to join.
		peers := cs.nearest().Nearest(sharding.Point(sharding.Of(key)), 2*hint.Depth)
		slices.SortFunc(peers, func(a, b transport.Contact) int { return cmp.Compare(rtt(a.Addr), rtt(b.Addr)) })
		for _, p := range peers {
			if len(rtts) == listed || !r.fleet.IsHonest(p.Addr) {
				continue
			}
			if _, has := r.fleet.Lists(p.Addr, key); has {
				rtts = append(rtts, rtt(p.Addr))
			}
		}
		return rtts
	}
	why.Locator, why.Bundle = nearestHolders(locator), nearestHolders(bundle)
	return why
}
