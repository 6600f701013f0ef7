package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
)

// The halves find each other again one ping at a time, which must not pass for the death of those that come last.
func TestAHealingPartitionIsNotTakenForDeaths(t *testing.T) {
	t.Parallel()
	each(t, 4, options{peers: 100, shardBits: 7, bundleSize: 20_000}, func(t *testing.T, w *world) {
		const span = 20 * time.Second
		w.partition(0.5, span)
		w.run(span)
		before := w.pulled
		if w.run(time.Minute); w.pulled-before > 4*w.bytes(firstItems) {
			t.Errorf("%d shards were copied after the heal", (w.pulled-before)/w.bytes(firstItems))
		}
	})
}

// A peer that is not watched can lose its copy unseen. Its old claim would displace a true owner.
func TestAClaimIsNotBelievedAfterAGapInTheWatch(t *testing.T) {
	t.Parallel()
	each(t, 2, options{peers: 100, shardBits: 3, bundleSize: 20_000}, func(t *testing.T, w *world) {
		const shard = 3
		owner, far := w.shards[shard].holders[0], w.byID[closest(nil, w.table, ^w.shardBits.Point(shard), 0, 1)[0].ID]
		for _, n := range slices.Clone(w.nodes) { // counts stop at 16
			if n.faulty = n != far && !slices.Contains(w.shards[shard].holders[:item.Copies], n); n.faulty {
				n.damage(shard, firstItems)
			}
		}
		w.run(repairTime)
		// visit has the owner watch the far peer for a minute, and returns the most copies that it counts.
		visit := func() (most int) {
			owner.planner.Nudged(w.clock(), far.Contact, holdings.Nudge{})
			owner.planSoon(0)
			for range 3000 {
				w.run(50 * time.Millisecond)
				most = max(most, owner.notice.Standing(shard).Likely)
			}
			return most
		}
		far.store(shard, firstItems, false)
		with := visit()
		far.damage(shard, firstItems)
		if without := visit(); without != with-1 {
			t.Errorf("%d copies were counted with the far one, and %d without", with, without)
		}
	})
}

// Those who stood in keep their copies until the owners have caught up, so no holder's count may fall.
func TestTheCountHoldsUpWhenReplacedOwnersReturn(t *testing.T) {
	t.Parallel()
	each(t, 8, options{peers: 30, shardBits: 3, bundleSize: 170_000}, func(t *testing.T, w *world) {
		const away, missed = 3 * time.Minute, firstItems << 8
		owners := w.owners(0)
		for _, n := range owners[:4] {
			n.restart(away)
		}
		w.excuseAll(away)
		w.run(away - 20*time.Second)
		w.publish(0, missed, item.Copies)
		w.run(20 * time.Second)
		for _, n := range owners[4:] {
			if n.notice.Counts.FewestCopies < item.Copies {
				t.Fatalf("%v counts %d copies before the return", n, n.notice.Counts.FewestCopies)
			}
		}
		for range 1200 {
			w.run(100 * time.Millisecond)
			for _, n := range owners[4:] {
				if n.notice.Counts.FewestCopies < item.Copies {
					t.Fatalf("at %v, %v counts %d copies", w.now, n, n.notice.Counts.FewestCopies)
				}
			}
		}
	})
}

// Three peers in a row claim the shard and copy nothing. A fourth that joins before them must not give the first two another turn.
func TestPeersThatHaveRunOutOfTimeGetNoMoreForANewcomer(t *testing.T) {
	t.Parallel()
	each(t, 4, options{peers: 60, shardBits: 4, bundleSize: 20_000}, func(t *testing.T, w *world) {
		const timeout = 45 * time.Second
		var shard item.Shard
		var seventh uint64 // its distance, in the shard whose holders are most spread out
		for s := range item.Shard(w.shardBits.Count()) {
			point := w.shardBits.Point(s)
			if d := point ^ uint64(closest(nil, w.table, point, 0, 7)[6].ID); d > seventh {
				shard, seventh = s, d
			}
		}
		point := w.shardBits.Point(shard)
		for _, n := range slices.Clone(w.shards[shard].holders) {
			if point^uint64(n.ID) > seventh {
				n.die()
			}
		}
		squatter := func(behind uint64) {
			s := w.draw()
			s.id, s.behaviour = transport.ID(point^(seventh+behind)), squat
			w.join(s)
		}
		for i := range uint64(3) {
			squatter(2 + i)
		}
		w.run(5 * timeout / 2)
		squatter(1)
		if w.run(3 * timeout); w.shards[shard].copies < item.Copies {
			t.Errorf("the shard has %d copies", w.shards[shard].copies)
		}
	})
}
