package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/proof/item"
)

// Nobody nudges an owner that a bridge writes to. So it may have lagged for long when others restart, and the shard turns scarce.
func TestAnOwnerThatLaggedUnaskedIsNotReplacedWhenOthersRestart(t *testing.T) {
	t.Parallel()
	each(t, 8, options{peers: 60, shardBits: 5, bundleSize: 20_000}, func(t *testing.T, w *world) {
		const shard = 0
		owners := w.owners(shard)
		lagger, others := owners[0], owners[1:]
		w.excuseAll(time.Minute)
		for at := time.Duration(0); at < time.Minute; at += 2 * time.Second {
			lagger.later(at, func() { lagger.store(shard, firstItems, true) })
		}
		w.run(15 * time.Second)
		for _, n := range others {
			n.store(shard, laterBlocks, false)
		}
		w.run(15 * time.Second)
		for _, n := range others[item.Quorum-1:] {
			n.restart(30 * time.Second)
		}
		w.run(2 * time.Minute)
		for _, n := range w.nodes {
			if n.has(shard) != 0 && !slices.Contains(owners, n) {
				t.Fatalf("%v has copied the shard%s", n, w.describe(shard))
			}
		}
	})
}
