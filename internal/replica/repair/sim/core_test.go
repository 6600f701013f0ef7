package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/placement"
	"github.com/larchain/tracewell/internal/replica/repair/custody"
)

// infiltrate finds a shard at which eight identities can come first on the walk, and not be seen as a Sybil cluster, and has them join.
// With decoys, so many more lie on the point and are seen, which moves the start of the walk.
func (w *world) infiltrate(t *testing.T, decoys int) (item.Shard, []*node) {
	t.Helper()
	radius := routing.Radius(w.size+decoys+item.Copies, item.Copies)
	start := uint64(min(decoys, 1)) * (radius + radius/2)
	for shard := range item.Shard(w.shardBits.Count()) {
		point := w.shardBits.Point(shard)
		var others, ground []uint64
		for _, c := range closest(nil, w.table, point, 0, len(w.table)) {
			others = append(others, uint64(c.ID)^point)
		}
		gap := others[slices.IndexFunc(others, func(d uint64) bool { return d > start })] - start
		for i := range uint64(item.Copies) {
			ground = append(ground, start+gap/(item.Copies+1)*(i+1))
		}
		for i := range uint64(decoys) {
			ground = append(ground, i+1)
		}
		if slices.ContainsFunc(ground[:item.Copies], placement.FindSybilClusters(placement.Sample{Distances: slices.Sorted(slices.Values(slices.Concat(others, ground)))}, radius).Has) {
			continue
		}
		var sybilCluster []*node
		for _, distance := range ground {
			s := w.draw()
			s.id = transport.ID(point ^ distance)
			sybilCluster = append(sybilCluster, w.join(s))
		}
		w.run(repairTime)
		return shard, sybilCluster
	}
	t.Fatal("a crowd would be seen at every shard")
	return 0, nil
}

func (w *world) holdersBut(shard item.Shard, sybilCluster []*node) []*node {
	return slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n.gone || n.has(shard) == 0 || slices.Contains(sybilCluster, n) })
}

// The honest holders are kept at a tenth of their room free, and so drop whatever does not belong on them.
func TestAnUnseenSybilClusterIsNotLeftWithEveryCopy(t *testing.T) {
	t.Parallel()
	for name, decoys := range map[string]int{"alone": 0, "behind one that is seen": item.Copies} {
		t.Run(name, func(t *testing.T) {
			each(t, 4, options{peers: 200, shardBits: 5, bundleSize: 20_000}, func(t *testing.T, w *world) {
				shard, sybilCluster := w.infiltrate(t, decoys)
				for range 10 {
					for _, n := range w.holdersBut(shard, sybilCluster) {
						n.capacity = n.used * 10 / 9
					}
					w.run(repairTime / 2)
				}
				if len(w.holdersBut(shard, sybilCluster)) == 0 {
					t.Errorf("only the crowd has shard %d%s", shard, w.describe(shard))
				}
			})
		})
	}
}

func TestNobodyRetiresOnTheProofOfAnUnseenSybilClusterAlone(t *testing.T) {
	t.Parallel()
	each(t, 4, options{peers: 200, shardBits: 5, bundleSize: 20_000}, func(t *testing.T, w *world) {
		shard, sybilCluster := w.infiltrate(t, 0)
		holders := w.holdersBut(shard, sybilCluster)
		leaver := holders[0]
		leaver.retiring = true
		leaver.planSoon(0)
		shown := leaver.shown
		if w.run(repairTime); !leaver.gone {
			t.Fatal("it has not retired")
		}
		if !slices.ContainsFunc(holders[1:], func(n *node) bool { return shown[showing{shard, n.ID}].items == firstItems }) {
			t.Errorf("only the crowd has shown shard %d%s", shard, w.describe(shard))
		}
	})
}

// joinAt has a peer join so many steps from a shard's point. One peer is expected in each step.
func (w *world) joinAt(shard item.Shard, steps float64) *node {
	s := w.draw()
	s.id = transport.ID(w.shardBits.Point(shard) ^ uint64(steps*float64(routing.Radius(w.size, 1))))
	return w.join(s)
}

func TestANewcomerAnywhereInTheRegionGetsTheShard(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		sybilCluster int
		steps        float64
	}{"at its edge": {0, 15.5}, "nearer than a hundred of one owner's": {100, 0.01}} {
		t.Run(name, func(t *testing.T) {
			each(t, 2, options{peers: 200, shardBits: 3, bundleSize: 20_000}, func(t *testing.T, w *world) {
				const shard = 5
				for i := range item.Copies {
					w.joinAt(shard, 0.5*float64(1+i))
				}
				w.surround(shard, c.sybilCluster, 1, honest)
				w.run(repairTime)
				newcomer := w.joinAt(shard, c.steps*200/209)
				if w.run(repairTime); newcomer.has(shard) != firstItems {
					t.Errorf("%v lacks it%s", newcomer, w.describe(shard))
				}
			})
		})
	}
}

func TestASybilClusterAtTheRegionsEdgeOnlyDelaysANewcomer(t *testing.T) {
	t.Parallel()
	each(t, 1, options{peers: 200, shardBits: 3, bundleSize: 20_000}, func(t *testing.T, w *world) {
		const shard = 5
		for i := range item.Copies {
			w.joinAt(shard, 0.5*float64(1+i))
		}
		w.surround(shard, placement.MaxInRegion*5/4, 1, honest)
		w.run(repairTime)
		newcomer := w.joinAt(shard, 0.01)
		if w.run(20 * time.Minute); newcomer.has(shard) != firstItems {
			t.Errorf("%v lacks it", newcomer)
		}
	})
}

// Any liar can list names on an honest peer's host that rank before it.
func TestOnlyRivalsThatAnswerTakeAPeersPlaces(t *testing.T) {
	t.Parallel()
	each(t, 2, options{peers: 40, shardBits: 3, bundleSize: 20_000}, func(t *testing.T, w *world) {
		const shard = 5
		holder := w.joinAt(shard, 0.01)
		w.run(repairTime)
		var rivals []*node
		for range 4 {
			s := w.draw()
			s.host, s.capacity = holder.host, 1
			rivals = append(rivals, w.join(s))
			holder.rivals = append(holder.rivals, rivals[len(rivals)-1].Contact)
		}
		holder.planSoon(0)
		if w.run(time.Minute); holder.notice.Standing(shard).State == custody.Owned {
			t.Errorf("past its host's bound, it stands so: %+v", holder.notice.Standing(shard))
		}
		rivals[0].stop()
		if w.run(time.Minute); holder.notice.Standing(shard).State != custody.Owned {
			t.Errorf("with a rival that does not answer, it stands so: %+v", holder.notice.Standing(shard))
		}
	})
}
