package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/placement"
)

// addBorderlineSybilCluster has honest peers join near a shard, so that they are a Sybil cluster only to one whose estimate of
// the network's size is off by so much. It returns the shard.
func (w *world) addBorderlineSybilCluster(t *testing.T, sizeError int) item.Shard {
	t.Helper()
	const newcomers = 12
	size := w.size + newcomers
	radius, mistaken := routing.Radius(size, item.Copies), routing.Radius(size+sizeError, item.Copies)
	for shard := range item.Shard(w.shardBits.Count()) {
		point := w.shardBits.Point(shard)
		for width := radius * 3 / 4; width < radius*3/2; width += radius / 100 {
			var added, others []uint64
			for i := range uint64(newcomers) {
				added = append(added, width/newcomers*(i+1))
			}
			for _, c := range w.table {
				others = append(others, uint64(c.ID)^point)
			}
			all := slices.Sorted(slices.Values(slices.Concat(added, others)))
			if slices.ContainsFunc(all, placement.FindSybilClusters(placement.Sample{Distances: all}, radius).Has) || !placement.FindSybilClusters(placement.Sample{Distances: all}, mistaken).Has(0) {
				continue
			}
			for _, distance := range added {
				s := w.draw()
				s.id = transport.ID(point ^ distance)
				w.join(s)
			}
			return shard
		}
	}
	t.Skip("no shard can have a borderline crowd")
	return 0
}

// Three owners see a Sybil cluster, and the peers that they ask to hold the shard beyond it do not.
func TestOwnersThatDisagreeAboutASybilClusterComeToRest(t *testing.T) {
	t.Parallel()
	each(t, 2, options{peers: 200, shardBits: 3, bundleSize: 20_000}, func(t *testing.T, w *world) {
		const sizeError = -6
		shard := w.addBorderlineSybilCluster(t, sizeError)
		w.run(repairTime)
		for _, n := range w.owners(shard)[:3] {
			n.sizeError = sizeError
			n.planSoon(0)
		}
		w.version++
		w.run(time.Hour)
		before := w.nudges
		if w.run(time.Hour); w.nudges > before {
			t.Errorf("%d nudges in the second hour, though shard %d has %d owners", w.nudges-before, shard, len(w.owners(shard)))
		}
		for _, n := range w.owners(shard) {
			if len(n.watch) > 2*len(w.owners(shard)) {
				t.Errorf("%v watches %d peers", n, len(n.watch))
			}
		}
	})
}

func TestLiarsThatDeclinePlacesHideNoPlainSybilCluster(t *testing.T) {
	t.Parallel()
	each(t, 2, options{peers: 200, shardBits: 3, bundleSize: 20_000}, func(t *testing.T, w *world) {
		const shard, liars = 5, item.Copies + 2
		point, edge := w.shardBits.Point(shard), routing.Radius(w.size, item.Copies)*3/2
		beyond := slices.DeleteFunc(closest(nil, w.table, point, 0, w.peers), func(c transport.Contact) bool { return uint64(c.ID)^point < edge })
		for _, c := range beyond[:liars] {
			w.byID[c.ID].deaf = true
			w.byID[c.ID].set(shard-1, firstItems) // one that claims nothing at all has no say
		}
		w.surround(shard, 30, 1, honest)
		w.run(2 * repairTime)
		// The Sybil cluster's edge moves in as far as it would in a network that is an eighth larger.
		outside := slices.DeleteFunc(w.owners(shard), func(n *node) bool { return uint64(n.ID)^point < edge/9*8 || n.has(shard) != firstItems })
		if len(outside) < item.Copies {
			t.Errorf("%d copies outside the crowd%s", len(outside), w.describe(shard))
		}
	})
}

func TestAPeerThatDeclinedASpareCopyIsAskedAgainOnlyOnceItHasRoom(t *testing.T) {
	t.Parallel()
	each(t, 2, options{peers: 200, shardBits: 3, bundleSize: 20_000}, func(t *testing.T, w *world) {
		const shard = 3
		for i := range item.Copies {
			w.joinAt(shard, float64(1+i))
		}
		w.run(repairTime)
		newcomer := w.joinAt(shard, 9.5)
		newcomer.capacity = w.bytes(firstItems) * 8 / 5 // enough for a place, but not ample
		// On some seeds the newcomers make a borderline Sybil cluster, which takes its owners ten minutes to agree on.
		w.run(30 * time.Minute)
		before := w.nudges
		if w.run(time.Hour); w.nudges > before || newcomer.has(shard) != 0 {
			t.Errorf("%d nudges in an hour%s", w.nudges-before, w.describe(shard))
		}
		newcomer.capacity *= 2
		if w.run(repairTime); newcomer.has(shard) != firstItems {
			t.Errorf("%v lacks it%s", newcomer, w.describe(shard))
		}
	})
}
