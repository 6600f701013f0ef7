package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"slices"
	"sort"
	"sync"

	dht "github.com/libp2p/go-libp2p-kad-dht"
	kb "github.com/libp2p/go-libp2p-kbucket"
	record "github.com/libp2p/go-libp2p-record"
	"github.com/libp2p/go-libp2p/core/peerstore"
	"golang.org/x/sync/errgroup"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/plan"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/proof/item"
)

const bucketSize = 20

// An overlay is a DHT whose tables start converged.
type overlay struct {
	plan    *plan.Plan
	network *netsim.Network
	servers []*node // by point
	// doomed has the hosts that leave in Tracewell's run. They fall silent toward a client as its trace starts.
	doomed  map[netip.AddrPort]bool
	tracing sync.Map // the addresses of the clients whose traces have started
}

// each runs do(0) to do(n-1), so many at a time.
func each(n, width int, do func(int)) {
	var group errgroup.Group
	group.SetLimit(width)
	for i := range n {
		group.Go(func() error {
			do(i)
			return nil
		})
	}
	check(group.Wait())
}

func newOverlay(p *plan.Plan) *overlay {
	o := &overlay{
		plan: p, network: netsim.New(netsim.WAN{Seed: p.Seed}, p.Seed),
		servers: make([]*node, p.Peers), doomed: map[netip.AddrPort]bool{},
	}
	each(p.Peers, runtime.GOMAXPROCS(0), func(i int) {
		o.servers[i] = newNode(must(o.network.Listen(p.Cast[i].Addr, netsim.Peer)), p.Random("server", i), dht.ModeServer)
	})
	for i, n := range o.servers {
		n.fault = p.Cast[i].Behaviour
	}
	for _, step := range p.Steps {
		if step.Do == plan.Leave {
			o.doomed[p.Cast[step.Peers[0]].Addr] = true
		}
	}
	o.network.Block(func(from, to netip.AddrPort) bool { return o.cut(from, to) || o.cut(to, from) })
	slices.SortFunc(o.servers, func(a, b *node) int { return cmp.Compare(a.point, b.point) })
	each(p.Peers, runtime.GOMAXPROCS(0), func(i int) { o.fillTable(o.servers[i], p.Random("table", i)) })
	return o
}

func (o *overlay) cut(server, client netip.AddrPort) bool {
	if !o.doomed[server] {
		return false
	}
	_, started := o.tracing.Load(client)
	return started
}

// sharing returns the servers whose first bits are those of a point.
func (o *overlay) sharing(point uint64, prefixBits int) []*node {
	rest := ^uint64(0) >> prefixBits
	from := sort.Search(len(o.servers), func(i int) bool { return o.servers[i].point >= point&^rest })
	to := sort.Search(len(o.servers), func(i int) bool { return o.servers[i].point > point|rest })
	return o.servers[from:to]
}

// fillTable fills each of a node's buckets with random servers.
func (o *overlay) fillTable(n *node, random *rand.Rand) {
	for shared := range 64 {
		pool := o.sharing(n.point^1<<(63-shared), shared+1)
		for picked := map[*node]bool{}; len(picked) < min(bucketSize, len(pool)); {
			if p := pool[random.IntN(len(pool))]; !picked[p] {
				picked[p] = true
				n.Peerstore().AddAddrs(p.addr.ID, p.addr.Addrs, peerstore.PermanentAddrTTL)
				must(n.dht.RoutingTable().TryAddPeer(p.addr.ID, true, false))
			}
		}
	}
}

// holders returns the servers nearest to a key, one for each copy.
func (o *overlay) holders(key string) []*node {
	point, prefixBits := binary.BigEndian.Uint64(kb.ConvertKey(key)), bits.Len(uint(len(o.servers)))
	for prefixBits > 0 && len(o.sharing(point, prefixBits)) < item.Copies {
		prefixBits--
	}
	near := slices.Clone(o.sharing(point, prefixBits))
	slices.SortFunc(near, func(a, b *node) int { return cmp.Compare(a.point^point, b.point^point) })
	return near[:min(len(near), item.Copies)]
}

// place puts a random value straight into its holders' stores, and returns its key.
func (o *overlay) place(random *rand.Rand, size int) string {
	value := make([]byte, size)
	must(noise(random).Read(value))
	key := keyOf(value)
	for _, h := range o.holders(key) {
		held := value
		switch h.fault {
		case workload.Deny, workload.Forget:
			continue
		case workload.Stall, workload.Drip:
			h.stalled.Store(key, true)
			continue
		case workload.Junk:
			held = bytes.Clone(value)
			held[random.IntN(size)] ^= 1
		}
		check(h.values.Put(context.Background(), key, record.MakePutRecord(key, held)))
	}
	return key
}
