// Command upkeep counts who copies what after a load, and then under churn, in
// a simulated network of 100 peers of which 16 lie.
//
//	go run ./upkeep -seed 1
package main

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/experiments/simkit"
	"github.com/larchain/tracewell/internal/lab/dishonest"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/item"
)

var (
	seed       = flag.Uint64("seed", 1, "draws the identities and the links")
	blocks     = flag.Int("blocks", 2048, "blocks in the load")
	bundleSize = flag.Int("bundle", 170_000, "bytes in a block")
	small      = flag.Uint64("small", 0, "one block in so many is nearly empty, as one in 60 of the ledger's is")
	gap        = flag.Duration("gap", 4*time.Minute, "between deaths")
	deaths     = flag.Int("deaths", 3, "peers that leave, and that join")
)

const (
	peers     = 100
	smallSize = 400
)

var liars = []workload.Behaviour{workload.Deny, workload.Drip, workload.Forget, workload.Junk, workload.Stall}

// behaviour makes every sixth peer lie, in ways that lose copies. The first ones are for others to join through.
func behaviour(node *peertest.Node) workload.Behaviour {
	if node.Index < 8 || node.Index%6 != 2 {
		return workload.Honest
	}
	return liars[node.Index/6%len(liars)]
}

func configure(node *peertest.Node, cfg *peer.Config) {
	peertest.WithoutMirrors(node, cfg)
	node.Dishonest = behaviour(node) != workload.Honest
	dishonest.Infect(cfg, dishonest.Config{Behaviour: behaviour(node), Seed: uint64(node.Index)}).SetLying(true)
}

// A meter reports what each kind of peer has pulled, in shares: what one peer holds if every item has eight copies.
type meter struct {
	*peertest.Network
	pulled, sent map[*peertest.Node]uint64
	since        time.Time
}

func (m *meter) report(phase string) {
	share := float64(*blocks**bundleSize) * item.Copies / peers
	by, all, sent := map[string]float64{}, 0.0, 0.0
	for _, node := range m.Live() {
		stats, kind := node.Peer.Stats(), string(behaviour(node))
		if !node.Dishonest {
			if kind = "honest"; node.Index >= peers {
				kind = "newcomers"
			}
		}
		pulled := float64(stats.Repair.BytesPulled-m.pulled[node]) / share
		by[kind], all, sent = by[kind]+pulled, all+pulled, sent+float64(stats.Transport.Sent-m.sent[node])
		m.pulled[node], m.sent[node] = stats.Repair.BytesPulled, stats.Transport.Sent
	}
	copies, fewest, holders := 0, peers, m.Sweep()
	for _, key := range m.Keys() {
		copies, fewest = copies+len(holders[key]), min(fewest, len(holders[key]))
	}
	var parts []string
	for _, kind := range slices.Sorted(maps.Keys(by)) {
		parts = append(parts, fmt.Sprintf("%s %.2f", kind, by[kind]))
	}
	other := (sent - all*share) * 8 / 1e3 / peers / time.Since(m.since).Seconds()
	fmt.Printf("%-6s %4.0f s: pulled %5.2f shares (%s); other traffic %.0f kbit/s; honest copies %.2f, fewest %d\n",
		phase, time.Since(m.since).Seconds(), all, strings.Join(parts, ", "), other, float64(copies)/float64(len(m.Keys())), fewest)
	m.since = time.Now()
}

func main() {
	flag.Parse()
	simkit.Main(measure)
}

func measure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first := *bundleSize // which also sizes the blobs of all
		if *small > 0 {
			first = smallSize
		}
		n := peertest.New(t, peertest.Options{
			Seed: *seed, Peers: peers, ShardBits: 9, Blocks: 1, BundleSize: first, Locators: 8, Configure: configure,
		})
		time.Sleep(30 * time.Second)
		m := meter{n, map[*peertest.Node]uint64{}, map[*peertest.Node]uint64{}, time.Now()}
		n.Chain.BundleSize = func(block uint64) int {
			if *small > 0 && block%*small == 1 {
				return smallSize
			}
			return *bundleSize
		}
		n.Chain.Grow(*blocks - 1)
		n.Sim.SetModel(netsim.LAN())
		if err := n.Publish(t.Context(), 2, uint64(*blocks)); err != nil {
			t.Fatal(err)
		}
		n.Sim.SetModel(netsim.WAN{Seed: *seed})
		m.report("load")
		time.Sleep(time.Minute)
		m.report("minute")
		time.Sleep(5 * time.Minute)
		m.report("calm")
		for range *deaths {
			live := n.Live()
			n.Kill(live[8+n.Rand.IntN(len(live)-8)])
			n.Join()
			time.Sleep(*gap)
		}
		m.report("churn")
	})
}
