// Command newcomers measures what a placement policy costs under churn. Run it
// on the product, and again with lazy.patch applied:
//
//	go run ./newcomers
package main

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/experiments/simkit"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/item"
)

const (
	peers = 64
	// Each peer is replaced twice over, on average, and only the second time is measured.
	deaths = 2 * peers
	gap    = 25 * time.Second
)

func main() {
	simkit.Main(measure)
}

func measure(t *testing.T) {
	for _, seed := range []uint64{1, 2} {
		t.Run("", func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { churn(t, seed) })
		})
	}
}

func churn(t *testing.T, seed uint64) {
	n := peertest.New(t, peertest.Options{Seed: seed, Peers: peers, ShardBits: 7, Blocks: 128, BundleSize: 500, Locators: 1, Configure: peertest.WithoutMirrors})
	time.Sleep(time.Minute)
	var before, ofTheDead uint64
	pulled := func() uint64 {
		return ofTheDead + n.Total(func(s peer.Stats) uint64 { return s.Repair.ItemsPulled })
	}
	for i := range deaths {
		if i == deaths/2 {
			before = pulled()
		}
		live := n.Live()
		leaver := live[1+n.Rand.IntN(len(live)-1)] // the first stays, for newcomers to join through
		ofTheDead += leaver.Peer.Stats().Repair.ItemsPulled
		n.Kill(leaver)
		n.Join()
		time.Sleep(gap)
	}
	time.Sleep(gap)

	keys, holders := n.Keys(), n.Sweep()
	copies, near, fewestNear := 0, 0, item.Copies
	for _, key := range keys {
		among := len(slices.DeleteFunc(n.Nearest(key)[:10], func(node *peertest.Node) bool { return !slices.Contains(holders[key], node) }))
		copies, near, fewestNear = copies+len(holders[key]), near+among, min(fewestNear, among)
	}
	// A share is what one peer holds if every item has exactly eight copies.
	shares := float64(pulled()-before) / (deaths / 2) / (float64(len(keys)*item.Copies) / peers)
	const gigabytePerPeer = 8e3 * 0.15 / 3600 // Mbit/s for one share a death, at 15% churn an hour
	fmt.Printf("seed %d: %.2f shares copied a death (%.2f Mbit/s at 1 GB); %.1f copies, %.1f among the nearest 10 (fewest %d)\n",
		seed, shares, shares*gigabytePerPeer, float64(copies)/float64(len(keys)), float64(near)/float64(len(keys)), fewestNear)
}
