package sim

import (
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/repair/custody"
)

// growTo has a bridge write blocks, one after each gap, until every shard has so many. Before each round, strike is called.
func (w *world) growTo(blocks int, gap time.Duration, strike func()) {
	for block := (firstItems & bundles).count(); block < blocks; block++ {
		strike()
		for _, shard := range w.random.Perm(len(w.shards)) {
			w.publish(item.Shard(shard), (1<<32+1)<<block, item.Copies)
			w.run(gap)
		}
	}
}

// awaitRest wants eight copies of everything in time, and that shards then stop changing hands.
func (w *world) awaitRest(t *testing.T) {
	t.Helper()
	w.await(t, item.Copies, repairTime)
	w.run(3 * repairTime)
	before := w.dropped
	if w.run(2 * repairTime); w.dropped != before {
		t.Errorf("%d shards are still moving", w.dropped-before)
	}
}

// The chain doubles in a minute, amid restarts and a partition, so the disks fill with parts. They have a fifth more than eight copies need.
func TestSurplusGivesItsRoomToShardsThatAreShort(t *testing.T) {
	t.Parallel()
	const peers, shardBits, blocks, bundleSize = 14, 5, 16, 170_000
	const share = item.Copies * blocks * bundleSize << shardBits / peers
	each(t, 4, options{peers: peers, shardBits: shardBits, bundleSize: bundleSize, capacity: share * 6 / 5}, func(t *testing.T, w *world) {
		w.after(8*time.Second, func() { w.partition(0.3, 25*time.Second) })
		w.growTo(blocks, time.Second/4, func() { w.any().restart(w.between(10*time.Second, 30*time.Second)) })
		w.awaitRest(t)
	}, 28)
}

// Seven hosts with large disks share half of the space with an eighth, which dies. The other half's disks are full.
func TestFullPeersMakeWayForAShardThatAllWithRoomHold(t *testing.T) {
	t.Parallel()
	const shardBits, bundleSize = 4, 170_000
	each(t, 4, options{peers: item.Copies, shardBits: shardBits, bundleSize: bundleSize}, func(t *testing.T, w *world) {
		for i := range 2 * item.Copies {
			s := w.draw()
			if s.id >>= 1; i < item.Copies {
				s.id, s.capacity = s.id|1<<63, w.bytes(firstItems)<<shardBits/2*11/10
			}
			w.join(s)
		}
		w.run(repairTime)
		for _, n := range w.nodes[:item.Copies] {
			n.die()
		}
		w.run(repairTime)
		w.nodes[len(w.nodes)-1].die()
		w.awaitRest(t)
	})
}

// The nearest peers have room for a shard's items, but not for what is set aside for its code as well.
func TestAPeerOffersOnlyRoomThatItWillGive(t *testing.T) {
	t.Parallel()
	each(t, 2, options{peers: 16, shardBits: 1, bundleSize: 170_000}, func(t *testing.T, w *world) {
		for range 60 {
			s := w.draw()
			s.capacity = w.bytes(firstItems) * 13 / 10
			w.join(s)
		}
		w.run(time.Minute)
		for _, n := range w.nodes {
			if n.used == 0 && n.notice.Spare > w.bytes(firstItems) && n.notice.Standing(item.Shard(n.ID>>63)).State == custody.Yielded {
				t.Errorf("%v offers %d bytes, and has no room for %d", n, n.notice.Spare, w.bytes(firstItems))
			}
		}
	})
}

// The chain outgrows the small disks, which fill with parts, while eight hosts have room for all of it.
func TestSmallPeersComeToRestSoonAfterTheLastWrite(t *testing.T) {
	t.Parallel()
	each(t, 4, options{peers: item.Copies, shardBits: 5, bundleSize: 80_000}, func(t *testing.T, w *world) {
		joinSmall := func(peers int) {
			for range peers {
				s := w.draw()
				s.capacity = 11e6 + w.random.Int64N(10e6)
				w.join(s)
			}
		}
		joinSmall(14)
		w.run(time.Minute)
		w.after(70*time.Second, func() { joinSmall(3) })
		w.growTo(20, time.Second/3, func() {})
		w.run(repairTime)
		dropped, pulled := w.dropped, w.pulled
		if w.run(2 * repairTime); w.dropped != dropped || w.pulled != pulled {
			t.Errorf("%d more shards were dropped, and %d MB pulled", w.dropped-dropped, (w.pulled-pulled)/1e6)
		}
	})
}

// Its disk takes no writes because another program has filled it.
func TestAFaultyPeerOverItsCapacityShrinks(t *testing.T) {
	t.Parallel()
	each(t, 2, options{peers: 16, shardBits: 4, bundleSize: 170_000}, func(t *testing.T, w *world) {
		n := w.any()
		n.faulty, n.capacity = true, n.used/2
		n.restart(time.Second)
		if w.run(repairTime); n.used > n.capacity || n.used < n.capacity/2 {
			t.Errorf("it uses %d bytes, and offers %d", n.used, n.capacity)
		}
	})
}
