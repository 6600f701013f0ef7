package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/peerselect"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/repair/custody"
)

// around returns so many peers, nearest to a shard first.
func (w *world) around(shard item.Shard, count int) (nodes []*node) {
	for _, c := range closest(nil, w.table, w.shardBits.Point(shard), 0, count) {
		nodes = append(nodes, w.byID[c.ID])
	}
	return nodes
}

// rankedFor returns the shards for which a peer lies in some ranks, counted from zero.
func (w *world) rankedFor(n *node, from, to int) (shards []item.Shard) {
	for shard := range item.Shard(len(w.shards)) {
		if slices.Index(w.around(shard, to), n) >= from {
			shards = append(shards, shard)
		}
	}
	return shards
}

// unfilled counts the shards that a node lacks some of.
func (n *node) unfilled(shards []item.Shard) (count int) {
	for _, shard := range shards {
		if n.has(shard) != n.w.shards[shard].published {
			count++
		}
	}
	return count
}

var regions = options{peers: 40, shardBits: 6, bundleSize: 170_000, spread: true}

func TestANewcomerFillsItsPlacesFirstAndIsListedOnlyForWhatItHas(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	each(t, 2, regions, func(t *testing.T, w *world) {
		s := w.draw()
		s.fetchSpeed = 1 << 20
		n := w.join(s)
		w.run(tableLag)
		places, spares := w.rankedFor(n, 0, item.Copies), w.rankedFor(n, item.Copies, peerselect.RegionSize)
		settledFirst := false
		for end := w.now + repairTime; w.now < end && !n.notice.Spares; w.run(time.Second) {
			if n.unfilled(places) > len(places)/4 && n.unfilled(spares) < len(spares)*3/4 {
				t.Fatalf("it lacks %d of %d places, and only %d of %d spare copies", n.unfilled(places), len(places), n.unfilled(spares), len(spares))
			}
			settledFirst = settledFirst || n.notice.Settled && n.used > 0 && n.unfilled(spares) > len(spares)/2
		}
		// The batch that makes the last copy whole may be on its way.
		if !n.notice.Spares || n.unfilled(spares) > len(spares)/16+1 || !settledFirst {
			t.Errorf("listed %v, lacking %d of %d spare copies; settled before those %v", n.notice.Spares, n.unfilled(spares), len(spares), settledFirst)
		}
	})
}

// The peer's disk shrinks to its places, its site's only copies, and what must stay free beside those.
func TestAFirstMirrorGoesBeforeSpareCopies(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	each(t, 2, regions, func(t *testing.T, w *world) {
		first, client := map[*node][]item.Shard{}, &node{w: w}
		for shard := range item.Shard(len(w.shards)) {
			for _, d := range hint.Duties(client.Walk(w.shardBits.Point(shard), hint.Depth), client.Host) {
				if n := w.byID[d.ID]; !d.Owner && d.Least <= hint.FirstMirrors {
					first[n] = append(first[n], shard)
				}
			}
		}
		// It has many of both kinds.
		both := func(n *node) int {
			plain := slices.DeleteFunc(w.rankedFor(n, item.Copies, peerselect.RegionSize), func(s item.Shard) bool { return slices.Contains(first[n], s) })
			return min(len(plain), len(first[n]))
		}
		n := slices.MaxFunc(w.nodes, func(a, b *node) int { return both(a) - both(b) })
		places, spares := w.rankedFor(n, 0, item.Copies), w.rankedFor(n, item.Copies, peerselect.RegionSize)
		n.capacity = int64(len(places)+len(first[n])+2) * w.bytes(firstItems) * 100 / 85
		for _, shard := range n.stored() {
			n.damage(shard, ^items(0))
		}
		w.run(2 * repairTime)
		if n.unfilled(places) > 0 || n.unfilled(first[n]) > 0 || n.unfilled(spares) == 0 || n.notice.Spares {
			t.Errorf("it lacks %d places, %d of %d first mirrors and %d of %d spare copies; listed for those %v",
				n.unfilled(places), n.unfilled(first[n]), len(first[n]), n.unfilled(spares), len(spares), n.notice.Spares)
		}
	})
}

// The peer has a spare copy of one shard, and less free room than the other needs.
func TestASpareCopyGivesItsRoomToAPlace(t *testing.T) {
	t.Parallel()
	each(t, 2, options{peers: 60, shardBits: 1, bundleSize: 170_000}, func(t *testing.T, w *world) {
		n := w.around(0, peerselect.RegionSize)[peerselect.RegionSize-1]
		n.capacity = w.bytes(firstItems) * 9 / 5
		for _, other := range w.nodes {
			if other != n && other.has(1) == 0 {
				other.faulty = true
				other.planSoon(0)
			}
		}
		if w.run(time.Minute); n.standing(0).State != custody.Owned || n.has(1) != 0 {
			t.Fatalf("set-up: %+v", n.notice.Shards)
		}
		for _, holder := range slices.Clone(w.shards[1].holders[item.Copies-1:]) {
			holder.die()
		}
		if w.await(t, item.Copies, repairTime); n.has(0) != 0 || n.has(1) != firstItems {
			t.Errorf("it stands so: %+v", n.notice.Shards)
		}
	})
}

// The small peers have room for their places, but not the ample room that a spare copy needs.
func TestHostsBeyondARegionMakeUpForItsFullOnes(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	each(t, 2, options{peers: 60, shardBits: 5, bundleSize: 20_000, spread: true}, func(t *testing.T, w *world) {
		for i, n := range w.nodes {
			if i%4 == 0 {
				n.capacity = int64(len(w.rankedFor(n, 0, item.Copies))+1) * w.bytes(firstItems) * 10 / 9
				n.restart(time.Second)
			}
		}
		w.run(3 * repairTime)
		for shard := range item.Shard(len(w.shards)) {
			// The radius may have more.
			if owners := len(w.owners(shard)); owners < peerselect.RegionSize || owners > max(peerselect.RegionSize, w.inRadius(shard)) {
				t.Fatalf("shard %d has %d owners%s", shard, owners, w.describe(shard))
			}
		}
		pulled, nudges := w.pulled, w.nudges
		if w.run(time.Hour); w.pulled > pulled || w.nudges > nudges {
			t.Errorf("%d nudges and %d bytes in an hour at rest", w.nudges-nudges, w.pulled-pulled)
		}
	})
}

func (w *world) inRadius(shard item.Shard) int {
	return len(slices.DeleteFunc(w.around(shard, w.size), func(n *node) bool { return uint64(n.ID)^w.shardBits.Point(shard) > peerselect.RegionRadius(w.size) }))
}
