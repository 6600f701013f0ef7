package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"maps"
	"math"
	"net/netip"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"time"

	dht "github.com/libp2p/go-libp2p-kad-dht"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/routing"
	manet "github.com/multiformats/go-multiaddr/net"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/plan"
)

const (
	// batchSize clients live at a time, and start their traces a stagger apart.
	batchSize = 50
	stagger   = 80 * time.Millisecond
	timeout   = time.Minute

	// What a trace reads, in bytes. The witness is lognormal. Code is left out, in the DHT's favour.
	locatorSize, proofSize, bodySize = 100, 1000, 10_000
	witnessMean, witnessSigma        = 150_000, 0.7
)

// runStock measures the DHT and then ends the process, which is much quicker than closing every server.
func runStock(side string, simulated bool) {
	manet.Private4 = nil // the plan's addresses stand for public ones, which are all that fullrt keeps
	o := newOverlay(plan.Make(must(traffic())))
	s := samples{Side: side, Peers: *peers, Seed: *seed, Warm: make([]int, *traces)}
	var late netsim.Lateness
	for first := 0; first < *traces; first += batchSize {
		log.Printf("stock DHT: %d of %d traces", first, *traces)
		batch := make([]*client, min(batchSize, *traces-first))
		each(len(batch), len(batch), func(i int) {
			time.Sleep(time.Duration(i) * stagger / 2)
			batch[i] = o.newClient(first+i, side)
		})
		late.Add(o.undisturbed(simulated, func() {
			each(len(batch), len(batch), func(i int) {
				time.Sleep(time.Duration(i) * stagger)
				o.tracing.Store(batch[i].at, true)
				s.Warm[first+i] = batch[i].trace()
			})
		}))
		for _, c := range batch {
			s.StateBytes = max(s.StateBytes, c.state)
		}
		each(len(batch), len(batch), func(i int) { batch[i].close() })
	}
	clock := "a simulated clock"
	if !simulated {
		clock = fmt.Sprintf("the real clock, with half of the packets under %v late and 99%% under %v", late.Within(0.5), late.Within(0.99))
	}
	s.Method = "items as DHT values, on " + clock + "; tables start converged and values in place; no code is fetched; " +
		"idle servers; the same peers lie and die as on Tracewell's side, but none misroutes; " + map[string]string{
		stockSide: "each client is connected to all of its table but the holders",
		fullSide:  "each client is fullrt after a free crawl, has no connections, and asks the 8 holders",
	}[side]
	s.save()
	os.Exit(0)
}

// undisturbed keeps the garbage collector off the real clock while work runs,
// and returns how late that work's packets were.
func (o *overlay) undisturbed(simulated bool, work func()) netsim.Lateness {
	if !simulated {
		runtime.GC()
		defer debug.SetGCPercent(debug.SetGCPercent(-1))
	}
	before := o.network.Lateness()
	work()
	late := o.network.Lateness()
	for i := range late {
		late[i] -= before[i]
	}
	return late
}

// A client is a warm node, and the keys of one trace.
type client struct {
	*node
	finder interface {
		routing.ValueStore
		io.Closer
	}
	at    netip.AddrPort
	conn  *netsim.Conn
	state int
	keys  []string // the locator's first
}

func (o *overlay) newClient(n int, side string) *client {
	random := o.plan.Random("client", n)
	c := &client{at: plan.ClientAddr(n)}
	c.conn = must(o.network.Listen(c.at, netsim.Client))
	c.node = newNode(c.conn, random, dht.ModeClient)
	witness := witnessMean * math.Exp(witnessSigma*random.NormFloat64()-witnessSigma*witnessSigma/2)
	var holders []peer.ID
	for _, size := range []int{locatorSize, proofSize, bodySize, int(witness)} {
		key := o.place(random, size)
		c.keys = append(c.keys, key)
		for _, h := range o.holders(key) {
			holders = append(holders, h.addr.ID)
		}
	}
	if side == fullSide {
		full := o.newFullRT(c.node)
		c.finder, c.state = full, c.routingState(slices.Collect(maps.Values(full.Stat())))
		return c
	}
	c.finder = c.dht
	o.fillTable(c.node, random)
	table := c.dht.RoutingTable().ListPeers()
	each(len(table), 32, func(i int) {
		if !slices.Contains(holders, table[i]) {
			_ = c.Connect(context.Background(), peer.AddrInfo{ID: table[i]}) // the trace dials again if it must
		}
	})
	time.Sleep(2 * time.Second) // for libp2p's identify
	c.state = c.routingState(table)
	return c
}

// trace reads the locator and then the other items side by side, and returns the milliseconds that this took.
func (c *client) trace() int {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	start := time.Now()
	for _, keys := range [][]string{c.keys[:1], c.keys[1:]} {
		var missing atomic.Bool
		each(len(keys), len(keys), func(i int) {
			for !c.search(ctx, keys[i]) {
				if time.Sleep(50 * time.Millisecond); ctx.Err() != nil {
					missing.Store(true)
					return
				}
			}
		})
		if missing.Load() {
			return failed
		}
	}
	return int(time.Since(start).Round(time.Millisecond).Milliseconds())
}

// search stops at the first valid value.
func (c *client) search(ctx context.Context, key string) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	values, err := c.finder.SearchValue(ctx, key)
	return err == nil && keyOf(<-values) == key
}

// close tells the servers first, so that they do not keep the connections. Errors no longer matter.
func (c *client) close() {
	_, _ = c.finder.Close(), c.dht.Close()
	for _, id := range c.Network().Peers() {
		_ = c.Network().ClosePeer(id)
	}
	_ = c.conn.Close()
	_ = c.Close()
}
