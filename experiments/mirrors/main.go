// Command mirrors compares rules for placing mirrors, in a model that takes seconds for each. journal/mirrors.md has the results.
//
//	go run ./mirrors -peers 500 -seeds 20
//	go run ./mirrors -peers 2000 -seeds 1 -network cities -churn
//
// Peers, liars, lines and fitted places are the lab's own. The wait is a formula, not the product's client.
package main

import (
	"cmp"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/lab/generate"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/plan"
	"github.com/larchain/tracewell/internal/lab/runner"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
)

var (
	peers   = flag.Int("peers", 500, "four to a host")
	seeds   = flag.Int("seeds", 20, "counting from 20")
	network = flag.String("network", "wan", "wan or cities")
	churn   = flag.Bool("churn", false, "count what churn makes peers copy, on the first seed, in place of the waits")
	offered = flag.Float64("offered", 1, "share of the peers that are old enough to offer mirrors")
)

const (
	shards, clients, traces = 256, 500, 10_000
	// absent is the share of holders that are dead or still filling, which their hints do not say.
	absent = 0.03
)

type world struct {
	model netsim.Model
	walks [][]hint.Entry
	table *routing.Table
	// clients have addresses, and the places that they have fitted.
	clients []hint.Entry
}

func (w *world) rtt(a, b netip.AddrPort) float64 {
	return 2 * float64(w.model.Between(a, b).Delay) / float64(time.Millisecond)
}

func newWorld(seed uint64) *world {
	s := workload.DefaultScenario()
	s.Seed, s.Peers, s.PeersPerHost, s.Network, s.Dishonest = seed, *peers, 4, workload.Network(*network), generate.EvenShares(0.2)
	p, random := plan.Make(&workload.Workload{Scenario: s}), rand.New(rand.NewPCG(seed, 0))
	w := &world{model: plan.LinksOf(&s).Model(), table: routing.NewTable(0, history.ByAddress)}
	var contacts []transport.Contact
	for _, i := range p.Reachable() {
		contacts = append(contacts, transport.Contact{ID: routing.IDOf(p.Key(i)), Addr: p.Cast[i].Addr})
	}
	entries := runner.SettledHints(p, p.Reachable(), contacts)
	for i, e := range entries {
		entries[i].Level, entries[i].Uplink = levelIf(random.Float64() < *offered), hint.SpeedOf(int(w.model.AccessOf(e.Addr, netsim.Peer).Up/8))
	}
	w.table.MergeEntries(wire.Slice{}, entries)
	for range shards {
		w.walks = append(w.walks, w.table.Walk(random.Uint64(), deepest))
	}
	for i := range clients {
		client := hint.Entry{Contact: transport.Contact{Addr: plan.ClientAddr(i)}}
		samples := make([]hint.Sample, 32)
		for k := range samples {
			e := entries[random.IntN(len(entries))]
			samples[k] = hint.Sample{Place: e.Place, RTT: time.Duration(w.rtt(client.Addr, e.Addr) * float64(time.Millisecond))}
		}
		client.Place = hint.Fit(samples)
		w.clients = append(w.clients, client)
	}
	return w
}

// fetch returns the ms that so many KB take. The client asks its best three, and the next three
// if all fail. Two of them share the bytes, and a lost packet costs part of a round trip.
func (w *world) fetch(client hint.Entry, holders []hint.Entry, kb float64, byUplink bool, random *rand.Rand) float64 {
	const width, downlink, assumed, loss = 3, 50, 20, 0.003
	guess := func(e hint.Entry) float64 {
		mbit := float64(assumed)
		if byUplink {
			mbit = min(float64(e.Uplink.Bytes())*8/1e6, downlink)
		}
		return float64(client.Place.RTT(e.Place).Milliseconds()) + kb*8/mbit/2
	}
	holders = slices.SortedFunc(slices.Values(holders), func(a, b hint.Entry) int { return cmp.Compare(guess(a), guess(b)) })
	waited := 0.0
	for asked := range slices.Chunk(holders, width) {
		finish, speed, sent, readers := math.Inf(1), 0.0, 0.0, 0
		for i, e := range asked {
			rtt := w.rtt(client.Addr, e.Addr)
			if random.Float64() < absent {
				continue
			}
			if i == width-1 && kb > 2 || readers == 2 { // a standby is asked for parts only after its offer
				rtt *= 2
			}
			if rtt < finish {
				mbit := min(float64(w.model.AccessOf(e.Addr, netsim.Peer).Up/netsim.Mbit), downlink-speed)
				speed, sent, readers = speed+mbit, sent+mbit*rtt, readers+1
				finish = min(finish, (kb*8+sent)/speed, rtt+kb*8/max(mbit, 1))
			}
		}
		if readers > 0 {
			if random.Float64() > math.Pow(1-loss, kb/1.3) {
				finish += random.Float64() * w.rtt(client.Addr, asked[0].Addr)
			}
			return waited + finish
		}
		waited += 1.5 * w.rtt(client.Addr, asked[width-1].Addr)
	}
	return waited
}

// size draws the KB of a trace, by the percentiles of a lab run.
func size(random *rand.Rand) float64 {
	shares, kb := []float64{0, .1, .25, .5, .75, .9, .97, .99, .999, 1}, []float64{4, 20, 47, 89, 148, 231, 350, 442, 620, 700}
	u := random.Float64()
	i, _ := slices.BinarySearch(shares, u)
	return kb[i-1] + (kb[i]-kb[i-1])*(u-shares[i-1])/(shares[i]-shares[i-1])
}

// try returns a rule's p50 and p99, its mirrors a shard, and the most that a peer keeps in shares of durable data.
func (w *world) try(r rule) (p50, p99, mirrors, most float64) {
	random, kept := rand.New(rand.NewPCG(1, 1)), map[transport.ID]float64{}
	holders := make([][]hint.Entry, shards)
	for i, walk := range w.walks {
		holders[i] = r.holders(walk, w.table.Host)
		for _, e := range holders[i][8:] {
			mirrors += 1.0 / shards
			kept[e.ID] += float64(*peers) / 8 / shards
			most = max(most, kept[e.ID])
		}
	}
	waits := make([]float64, traces)
	for i := range waits {
		client := w.clients[random.IntN(clients)]
		waits[i] = w.fetch(client, holders[random.IntN(shards)], 2, r.byUplink, random) + w.fetch(client, holders[random.IntN(shards)], size(random), r.byUplink, random)
	}
	slices.Sort(waits)
	return waits[traces/2], waits[traces*99/100], mirrors, most
}

func main() {
	flag.Parse()
	var worlds []*world
	for i := range *seeds {
		worlds = append(worlds, newWorld(uint64(20+i)))
	}
	if *churn {
		fmt.Printf("%-50s %s\n", "Mbit/s for mirrors; shape, and hours of probation", " 1, 2   0.5, 2  0.5, 6  0.5, 12")
		for _, r := range rules[1:] {
			w := worlds[0]
			fmt.Printf("%-50s %5.2f %8.2f %7.2f %7.2f\n", r.name, w.copying(r, 1, 2), w.copying(r, 0.5, 2), w.copying(r, 0.5, 6), w.copying(r, 0.5, 12))
		}
		return
	}
	fmt.Printf("%-60s %4s %4s %6s %7s %7s\n", "means over seeds", "p50", "p99", "worst", "mirrors", "fullest")
	for _, r := range rules {
		var p50, p99, worst, mirrors, fullest float64
		for _, w := range worlds {
			a, b, m, f := w.try(r)
			p50, p99, worst, mirrors, fullest = p50+a, p99+b, max(worst, b), mirrors+m, fullest+f
		}
		n := float64(len(worlds))
		fmt.Printf("%-60s %4.0f %4.0f %6.0f %7.1f %7.0f\n", r.name, p50/n, p99/n, worst, mirrors/n, fullest/n)
	}
}
