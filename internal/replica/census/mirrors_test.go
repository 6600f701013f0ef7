package census_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/item"
)

func TestMirrorsAreNoCopies(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 7, Peers: 32, ShardBits: 4, Blocks: 16})
		time.Sleep(3 * time.Minute)
		c, _ := take(t, newTaker(t, n))
		want := make([]int, len(n.Nodes))
		for block := range uint64(16) { // one in each shard
			want[len(n.WholeHolders(item.BundleKey(block+1)))]++
		}
		mirrors := n.Total(func(s peer.Stats) uint64 { return uint64(s.Repair.Mirrors) })
		if mirrors < 16 || !slices.Equal(c.Copies, want[:len(c.Copies)]) || slices.Max(want[len(c.Copies):]) > 0 {
			t.Errorf("with %d mirrors, the copies are %v, want %v", mirrors, c.Copies, want)
		}
	})
}
