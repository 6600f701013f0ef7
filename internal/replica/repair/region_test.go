package repair_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/item"
)

func TestANewcomerCopiesTheShardsOfItsRegionsAndNoOthers(t *testing.T) {
	o := peertest.Options{Seed: 19, Peers: 48, ShardBits: 6, Blocks: 64, Configure: peertest.WithoutMirrors}
	simulate(t, o, func(t *testing.T, n *peertest.Network) {
		newcomer := n.Join()
		time.Sleep(3 * time.Minute)
		holders, spares := n.Sweep(), 0
		for _, key := range n.Keys() {
			region := n.Region(key)
			if within, holds := slices.Contains(region, newcomer), slices.Contains(holders[key], newcomer); holds != within {
				t.Fatalf("%v: within the region %v, held %v", key, within, holds)
			}
			if slices.Index(region, newcomer) >= item.Copies {
				spares++
			}
			if i := slices.IndexFunc(region, func(node *peertest.Node) bool { return !slices.Contains(holders[key], node) }); i >= 0 {
				t.Fatalf("%v: number %d of the region lacks it", key, i+1)
			}
		}
		if spares == 0 {
			t.Error("set-up: the newcomer keeps no spare copy")
		}
	})
}
