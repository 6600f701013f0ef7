package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/proof/item"
)

// Each shard of a long chain has 200 bundles at first. The next three bits are 75 more, and the rest are one each.
var longChain = options{peers: 30, shardBits: 2, bundleSize: 8000, runs: slices.Repeat([]int{25}, 11)}

const (
	next75    items = 7 << 8
	oneBundle items = 1 << 11
)

// give stores items of shard 0 on some peers behind every bridge's back.
func (w *world) give(more items, nodes ...*node) {
	const shard = 0
	for _, n := range nodes {
		n.store(shard, more, false)
	}
	w.shards[shard].published |= more
	w.disturb(shard, 0)
}

// No disk takes writes, so the copies stay as they are.
func TestCopiesAreCountedForEachBundle(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		give func(w *world, owners []*node)
		want int
	}{
		"one has 275, and the rest 200": {func(w *world, owners []*node) { w.give(next75, owners[0]) }, 1},
		"two have one more":             {func(w *world, owners []*node) { w.give(oneBundle, owners[:2]...) }, 2},
		"five have one, and five another": {func(w *world, owners []*node) {
			w.give(oneBundle, owners[:5]...)
			w.give(oneBundle<<1, owners[0], owners[4], owners[5], owners[6], owners[7])
		}, 5},
	} {
		t.Run(name, func(t *testing.T) {
			each(t, 4, longChain, func(t *testing.T, w *world) {
				owners := w.owners(0)
				c.give(w, owners)
				for _, n := range w.nodes {
					n.faulty = true
				}
				if w.run(30 * time.Second); owners[0].notice.Standing(0).Likely != c.want {
					t.Errorf("its work is ranked as for %d copies, want %d", owners[0].notice.Standing(0).Likely, c.want)
				}
				if w.run(time.Minute); owners[0].notice.Counts.FewestCopies != c.want {
					t.Errorf("it reports %d copies, want %d", owners[0].notice.Counts.FewestCopies, c.want)
				}
			})
		})
	}
}

// The other owners have all but one bundle in 200, and no room for that. Their places must go to peers that have.
func TestOneBundleOfHundredsIsRescuedPastOwnersThatNeverCopyIt(t *testing.T) {
	t.Parallel()
	each(t, 8, longChain, func(t *testing.T, w *world) {
		owners := w.owners(0)
		for _, n := range owners[1:] {
			n.behaviour = squat
		}
		w.give(oneBundle, owners[0])
		w.await(t, item.Quorum, rescueTime)
		w.await(t, item.Copies, repairTime)
	})
}

func TestABundleThatIsClaimedAndNeverSentMovesNothing(t *testing.T) {
	t.Parallel()
	each(t, 8, longChain, func(t *testing.T, w *world) {
		for _, n := range w.nodes[:len(w.nodes)/5] {
			n.behaviour = invent
			n.restart(time.Second) // so that its status changes
		}
		if w.run(30 * time.Minute); w.pulled > 0 {
			t.Errorf("%d bytes were copied", w.pulled)
		}
		for _, n := range w.nodes[len(w.nodes)/5:] {
			if c := n.notice.Counts; c.Shards > 0 && c.FewestCopies < item.Copies {
				t.Errorf("%v reports %d copies", n, c.FewestCopies)
			}
		}
	})
}

func TestHoursOfFaultsWithLongShardsAndDifferingTables(t *testing.T) {
	t.Parallel()
	o := longChain
	o.peers, o.shardBits, o.liars, o.tight, o.loss, o.blind = 24, 3, 0.2, 0.25, 0.002, 0.05
	each(t, 4, o, func(_ *testing.T, w *world) {
		w.churn(time.Hour / 2)
		w.run(8 * time.Hour)
	})
}
