package main

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
)

// loneSurvivor kills all holders of a block but the one with the slowest
// line, among 48 peers with 3,000 blocks, and times every shard that is left
// with one copy.
func loneSurvivor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const shards, blocks, bundleSize = 256, 3000, 170_000
		n := peertest.New(t, peertest.Options{Seed: *seed, Peers: 48, ShardBits: 8, Blocks: 1, Locators: 1, Configure: peertest.WithoutMirrors})
		n.Chain.BundleSize = func(block uint64) int {
			if block > 1 {
				return bundleSize
			}
			return 2000
		}
		n.Chain.Grow(blocks - 1)
		n.Sim.SetModel(netsim.LAN())
		if err := n.Publish(t.Context(), 2, blocks); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Minute)
		wan := netsim.WAN{Seed: *seed}
		n.Sim.SetModel(wan)

		holders := n.Sweep()[item.BundleKey(1500)]
		up := func(i int) netsim.Rate { return wan.AccessOf(holders[i].Contact.Addr, netsim.Peer).Up }
		for i := range holders {
			if up(i) < up(0) {
				holders[0], holders[i] = holders[i], holders[0]
			}
		}
		n.Kill(holders[1:]...)
		endpoint := transport.New(n.Socket(), transport.Config{})
		defer endpoint.Close()
		count := func() (copies [shards]int) {
			var counts [shards]atomic.Int32
			var wg sync.WaitGroup
			for _, node := range n.Live() {
				wg.Go(func() {
					remote := holdings.Remote{Endpoint: endpoint, Sharding: n.Sharding, Peer: node.Contact}
					if summary, err := remote.Summary(t.Context(), holdings.SummaryRequest{Below: blocks + 1}); err == nil {
						for _, c := range summary.Claims {
							if c.Contents[0].Count >= blocks/shards {
								counts[c.Shard].Add(1)
							}
						}
					}
				})
			}
			wg.Wait()
			for i := range copies {
				copies[i] = int(counts[i].Load())
			}
			return copies
		}

		died, pulledBefore := time.Now(), n.Total(func(s peer.Stats) uint64 { return s.Repair.BytesPulled })
		first := count()
		reached := map[int][]time.Duration{} // by number of copies: when each lone shard had it
		done := map[[2]int]bool{}
		for fewest := 0; fewest < item.Copies && time.Since(died) < 10*time.Minute; time.Sleep(2 * time.Second) {
			fewest = item.Copies
			for shard, copies := range count() {
				if first[shard] > 0 {
					fewest = min(fewest, copies)
				}
				for _, goal := range []int{2, 5, item.Copies} {
					if key := [2]int{shard, goal}; first[shard] == 1 && copies >= goal && !done[key] {
						done[key], reached[goal] = true, append(reached[goal], time.Since(died).Round(time.Second))
					}
				}
			}
		}
		pulled := n.Total(func(s peer.Stats) uint64 { return s.Repair.BytesPulled }) - pulledBefore
		fmt.Printf("seed %d: %d killed, survivor at %d Mbit/s, %d MB pulled, all whole after %v\n",
			*seed, len(holders)-1, up(0)/netsim.Mbit, pulled/1e6, time.Since(died).Round(time.Second))
		for _, goal := range []int{2, 5, item.Copies} {
			times := reached[goal]
			fmt.Printf("%d lone shards had %d copies after %v (median) and %v (last)\n", len(times), goal, times[len(times)/2], times[len(times)-1])
		}
	})
}
