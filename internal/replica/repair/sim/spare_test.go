package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/repair/planner"
)

// A bridge has left every shard's later blocks on five hosts, so every peer has a gap at once.
func TestOnFullCoresEveryGapShrinksAtHalfTheLeastShareOrMore(t *testing.T) {
	t.Parallel()
	each(t, 2, options{peers: 24, shardBits: 3, bundleSize: 170_000}, func(t *testing.T, w *world) {
		w.fillCores()
		lacking := map[*node]int64{}
		for shard := range item.Shard(len(w.shards)) {
			owners := w.owners(shard)
			w.backfill(shard, owners[:item.Quorum], laterBlocks, 0, time.Second)
			for _, n := range owners[item.Quorum:] {
				lacking[n] += w.bytes(laterBlocks)
			}
		}
		const noticing = 3 * time.Minute
		began := w.now
		w.keepsToItsShare(t, func() {
			for w.run(noticing); len(lacking) > 0 && !t.Failed(); w.run(time.Minute) {
				for n, gap := range lacking {
					if due := min(int64((w.now-began-noticing).Seconds()*planner.MinShare/2), gap); n.pulled < due {
						t.Errorf("after %v, %v has pulled %d bytes of %d", w.now-began, n, n.pulled, gap)
					} else if due == gap {
						delete(lacking, n)
					}
				}
			}
		})
	})
}

// Half of the peers die when a bridge has just brought a shard its first items, so no holder has yet heard from another.
func TestDeathsBeforeTheFirstPollLeaveNoCopyAlone(t *testing.T) {
	t.Parallel()
	each(t, 8, options{peers: 24, shardBits: 3, bundleSize: 20_000}, func(t *testing.T, w *world) {
		near := closest(nil, w.table, w.shardBits.Point(0), 0, w.peers)
		for _, n := range w.nodes {
			n.stop()
			clear(n.disk)
			n.used = 0
			n.start()
		}
		clear(w.shards)
		w.run(time.Minute)
		var holders []*node
		for _, c := range near[:item.Copies] {
			holders = append(holders, w.byID[c.ID])
			w.byID[c.ID].store(0, firstItems, true)
		}
		for _, n := range holders[1:] {
			n.die()
		}
		for _, n := range slices.Clone(w.nodes) { // the bridge goes on with other items
			if n.up {
				n.strained = true
				w.backfill(1, []*node{n}, laterBlocks, 5*time.Second, time.Second)
			}
		}
		w.mustRescue(t, firstItems, rescueTime)
	})
}
