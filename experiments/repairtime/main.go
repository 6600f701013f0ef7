// Command repairtime measures how long the shards of a peer with 1 GB take to
// get back to eight copies, on the wan model and a simulated clock. It needs
// about 15 GB of memory.
//
//	go run ./repairtime -seed 1
package main

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/experiments/simkit"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/item"
)

var (
	seed = flag.Uint64("seed", 1, "draws the identities and the links")
	size = flag.Int("bytes", 1e9, "what the victim holds")
	lone = flag.Bool("lone", false, "time a lone survivor's shards instead")
)

func main() {
	if flag.Parse(); *lone {
		simkit.Main(loneSurvivor)
	}
	simkit.Main(measure)
}

func measure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const shards, bundleSize = 128, 600_000
		n := peertest.New(t, peertest.Options{Seed: *seed, Peers: 40, ShardBits: 7, Blocks: shards, Locators: 1, Configure: peertest.WithoutMirrors})
		time.Sleep(30 * time.Second)

		// Only the victim's shards get their full weight, which saves four fifths of the work.
		victim, heavy := n.Nodes[20], map[item.Shard]bool{}
		for block := range uint64(shards) {
			if key := item.BundleKey(block); slices.Contains(n.Nearest(key)[:item.Copies], victim) {
				heavy[n.Sharding.Of(key)] = true
			}
		}
		n.Chain.BundleSize = func(block uint64) int {
			if block > shards && heavy[n.Sharding.Of(item.BundleKey(block))] {
				return bundleSize
			}
			return 2000
		}
		n.Chain.Grow(shards * (*size/bundleSize/len(heavy) + 1))
		n.Sim.SetModel(netsim.LAN())
		if err := n.Publish(t.Context(), shards+1, n.Chain.Size()-1); err != nil {
			t.Fatal(err)
		}
		time.Sleep(2 * time.Minute)
		n.Sim.SetModel(netsim.WAN{Seed: *seed})
		time.Sleep(30 * time.Second)

		pulled := func(s peer.Stats) uint64 { return s.Repair.BytesPulled }
		sent := func(s peer.Stats) uint64 { return s.Transport.Sent }
		held := victim.Peer.Stats().Store.Used
		n.Kill(victim)
		before := map[*peertest.Node]uint64{}
		for _, node := range n.Live() {
			before[node] = pulled(node.Peer.Stats())
		}
		died, last, pulledBefore, sentBefore := time.Now(), time.Now(), n.Total(pulled), n.Total(sent)
		items := func(s peer.Stats) uint64 { return uint64(s.Store.Bundles.Count) }
		// Copying goes on after all items have eight copies, since the radius widens. A sweep is dear, so it waits for a pause.
		const pause = 5 * time.Second
		var whole time.Duration
		var sentThen uint64
		for count := n.Total(items); time.Since(last) < 90*time.Second; time.Sleep(time.Second) {
			if now := n.Total(items); now != count {
				count, last, sentThen = now, time.Now(), n.Total(sent)
			} else if whole == 0 && time.Since(last) == pause {
				if _, fewest := n.Fewest(); fewest >= item.Copies {
					whole = last.Sub(died)
				}
			}
		}
		takers, most := 0, uint64(0)
		for node, was := range before {
			if got := pulled(node.Peer.Stats()) - was; got > bundleSize {
				takers, most = takers+1, max(most, got)
			}
		}
		fmt.Printf("seed %d: the victim held %d MB in %d shards; 8 copies of all after %v, last copy after %v; %d peers pulled %d MB (most %d); %d MB sent\n",
			*seed, held/1e6, len(heavy), whole, last.Sub(died), takers, (n.Total(pulled)-pulledBefore)/1e6, most/1e6, (sentThen-sentBefore)/1e6)
		n.AwaitCopies(item.Copies, 0)
	})
}
