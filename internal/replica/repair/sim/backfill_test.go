package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/replica/repair/planner"
)

// backfill has a bridge write a block to a shard's holders every few seconds. It reaches each at a time of its own.
func (w *world) backfill(shard item.Shard, holders []*node, blocks items, gap, skew time.Duration) {
	for at := time.Duration(0); blocks != 0; at, blocks = at+gap, blocks&(blocks-1) {
		block := blocks & -blocks * (1<<32 + 1)
		for _, n := range holders {
			n.later(at+w.between(0, skew), func() { n.store(shard, block, true) })
		}
	}
}

// laterBlocks are bundles that no shard has at first, and oldItem is another.
const laterBlocks, oldItem items = 0x7ffffe00, 1 << 8

// The items in flight outnumber the one that is scarce, and its holder may have the fewest.
func TestAnItemThatFewHoldIsRescuedDuringABackfill(t *testing.T) {
	t.Parallel()
	for _, holder := range []string{"an owner", "surplus", "surplus that the bridge fills too"} {
		t.Run(holder, func(t *testing.T) {
			each(t, 8, options{peers: 60, shardBits: 7, bundleSize: 170_000}, func(t *testing.T, w *world) {
				shard := w.anyShard()
				filled := w.owners(shard)
				lone := filled[0]
				if holder != "an owner" {
					lone = w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return n.has(shard) == 0 })]
					lone.set(shard, firstItems)
					w.run(3 * time.Minute)
				}
				if holder == "surplus that the bridge fills too" {
					filled = append(filled, lone)
				}
				w.backfill(shard, filled, laterBlocks, 5*time.Second, holdings.ShortestPause/2)
				w.run(40 * time.Second)
				// Its four other holders are the next that a bridge would try, so no place falls vacant.
				near := closest(nil, w.table, w.shardBits.Point(shard), 0, w.peers)
				others := slices.DeleteFunc(near, func(c transport.Contact) bool { return slices.Contains(filled, w.byID[c.ID]) || c.ID == lone.ID })
				lone.store(shard, oldItem, true)
				for _, c := range others[:item.Quorum-1] {
					w.byID[c.ID].store(shard, oldItem, true)
					w.after(time.Second, w.byID[c.ID].die)
				}
				w.run(time.Second)
				w.run(rescueTime)
				if have := slices.DeleteFunc(w.owners(shard), func(n *node) bool { return n.has(shard)&oldItem == 0 }); len(have) < item.Quorum {
					t.Errorf("%d owners have the item%s", len(have), w.describe(shard))
				}
			})
		})
	}
}

// A bridge may write five copies of everything first, and the rest much later.
func TestAGapInABackfillIsFilledAfterADeathOrItsEnd(t *testing.T) {
	t.Parallel()
	for name, wait := range map[string]func(*world){
		"a death": func(w *world) { w.owners(0)[0].die() },
		"its end": func(w *world) { w.run(6 * time.Minute) },
	} {
		t.Run(name, func(t *testing.T) {
			each(t, 2, options{peers: 40, shardBits: 3, bundleSize: 170_000}, func(t *testing.T, w *world) {
				owners := w.owners(0)
				w.backfill(0, owners, laterBlocks&0x1fff, 5*time.Second, time.Second)
				w.backfill(0, owners, laterBlocks, 20*time.Second, holdings.ShortestPause/2)
				w.run(time.Minute)
				for _, n := range owners[:item.Quorum] {
					n.store(0, oldItem, true)
				}
				wait(w)
				w.shards[0].published |= oldItem
				w.disturb(0, 0)
				w.check()
				w.await(t, item.Copies, repairTime/2)
			})
		})
	}
}

// A bridge has a minute to bring each holder what the others have.
func TestRepairDoesNotRaceABackfill(t *testing.T) {
	t.Parallel()
	for name, skew := range map[string]time.Duration{"a brisk one": time.Second, "after a death": holdings.ShortestPause / 2} {
		t.Run(name, func(t *testing.T) {
			each(t, 4, options{peers: 40, shardBits: 3, bundleSize: 170_000}, func(t *testing.T, w *world) {
				if name == "after a death" {
					w.any().die()
					w.run(tableGrace + 30*time.Second) // in which it is replaced, as a spare copy too
				}
				var written int64
				for shard := range item.Shard(len(w.shards)) {
					const brisk = 0xffff // so that a pause no longer seems to be its end
					owners := w.owners(shard)
					written += int64(len(owners)) * w.bytes(laterBlocks)
					w.backfill(shard, owners, laterBlocks&brisk, 5*time.Second, time.Second)
					w.after(30*time.Second, func() { w.backfill(shard, owners, laterBlocks&^brisk, 20*time.Second, skew) })
				}
				w.pulled = 0
				if w.run(6 * time.Minute); w.pulled > written/50 {
					t.Errorf("repair pulled %d bytes of %d", w.pulled, written)
				}
			})
		})
	}
}

// keepsToItsShare does something, and fails if a peer pulls more meanwhile than its least share, with ten seconds' savings and one pull.
func (w *world) keepsToItsShare(t *testing.T, do func()) {
	t.Helper()
	began := w.now
	for _, n := range w.nodes {
		n.pulled = 0
	}
	do()
	for _, n := range w.nodes {
		if most := int64((w.now-began+10*time.Second).Seconds()*planner.MinShare) + holdings.PullSize; n.pulled > most {
			t.Errorf("%v pulled %d bytes, with a share of %d", n, n.pulled, most)
		}
	}
}

// fillCores has every peer queue for its processor, until it has found that out.
func (w *world) fillCores() {
	for _, n := range w.nodes {
		n.strained = true
	}
	for range 15 {
		for _, n := range w.nodes {
			n.planSoon(0)
		}
		w.run(time.Second)
	}
}

// Pings fail, and some holders lag by minutes.
func TestOverloadedPeersKeepToTheirShareInABackfill(t *testing.T) {
	t.Parallel()
	each(t, 2, options{peers: 30, shardBits: 5, bundleSize: 170_000}, func(t *testing.T, w *world) {
		w.fillCores()
		for shard := range item.Shard(len(w.shards)) {
			if owners := w.owners(shard); shard%4 == 0 {
				w.backfill(shard, owners[:item.Quorum], oldItem, 0, time.Second)
			} else {
				w.backfill(shard, owners, laterBlocks, 20*time.Second, 10*time.Second)
			}
		}
		w.keepsToItsShare(t, func() {
			for range 6 {
				w.run(30 * time.Second)
				n := w.any()
				n.paused = true
				n.changed()
				w.run(30 * time.Second)
				n.paused = false
				n.changed()
			}
		})
		w.strand(1)
		w.await(t, item.Quorum, rescueTime+w.lineTime())
	})
}

func TestAnItemThatOnlySurplusHasIsHandedOnDuringABackfill(t *testing.T) {
	t.Parallel()
	each(t, 8, options{peers: 100, shardBits: 5, bundleSize: 170_000}, func(t *testing.T, w *world) {
		shard := w.anyShard()
		owners := w.owners(shard)
		far := w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return n.has(shard) == 0 })]
		far.set(shard, firstItems)
		w.run(3 * time.Minute)
		w.backfill(shard, owners, laterBlocks, 5*time.Second, time.Second)
		w.run(20 * time.Second)
		far.set(shard, far.has(shard)|oldItem)
		w.run(rescueTime)
		if have := slices.DeleteFunc(slices.Clone(owners), func(n *node) bool { return n.has(shard)&oldItem == 0 }); len(have) < item.Quorum {
			t.Errorf("%d owners have the item%s", len(have), w.describe(shard))
		}
	})
}

// overload strains every peer, and has a bridge fill every shard for seven minutes, passing some peers over.
func (w *world) overload(passed ...*node) {
	w.fillCores()
	for shard := range item.Shard(len(w.shards)) {
		owners := slices.DeleteFunc(w.owners(shard), func(n *node) bool { return slices.Contains(passed, n) })
		w.backfill(shard, owners, laterBlocks&0xffff, 5*time.Second, time.Second)
		w.after(30*time.Second, func() { w.backfill(shard, owners, laterBlocks&^0xffff, 25*time.Second, 20*time.Second) })
	}
}

// having counts the hosts from which some items of a shard can be read.
func (w *world) having(shard item.Shard, some items) int {
	return len(slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return !n.counts(shard) || n.has(shard)&some != some }))
}

// A bridge stops writing to a peer that has failed a spot check.
func TestPeersThatABridgePassesOverKeepToTheirShare(t *testing.T) {
	t.Parallel()
	each(t, 4, options{peers: 40, shardBits: 5, bundleSize: 170_000}, func(t *testing.T, w *world) {
		w.overload(w.nodes[:4]...)
		w.keepsToItsShare(t, func() { w.run(6 * time.Minute) })
	})
}

func TestAnOverloadedBackfillPutsOffNoRescue(t *testing.T) {
	t.Parallel()
	each(t, 4, options{peers: 40, shardBits: 5, bundleSize: 170_000}, func(t *testing.T, w *world) {
		shard := w.anyShard()
		signers := w.owners(shard)[:item.Quorum]
		w.overload()
		w.run(time.Minute)
		for _, n := range signers {
			n.store(shard, oldItem, true)
		}
		signers[0].die()
		signers[1].die()
		if w.run(rescueTime); w.having(shard, oldItem) < item.Quorum {
			t.Errorf("%d hosts have the item%s", w.having(shard, oldItem), w.describe(shard))
		}
	})
}

func TestADeadHolderIsReplacedDuringAnOverloadedBackfill(t *testing.T) {
	t.Parallel()
	each(t, 4, options{peers: 40, shardBits: 5, bundleSize: 170_000}, func(t *testing.T, w *world) {
		w.overload()
		w.run(time.Minute)
		w.any().die()
		w.run(2 * time.Minute)
		for shard := range item.Shard(len(w.shards)) {
			if w.having(shard, firstItems) < item.Copies {
				t.Errorf("%d hosts have shard %d%s", w.having(shard, firstItems), shard, w.describe(shard))
			}
		}
	})
}

// The first recruits take the shard, and stall whoever reads it. A bridge is writing to them, which makes honest peers slow too.
func TestFillingRecruitsThatServeNothingDoNotHoldUpARescue(t *testing.T) {
	t.Parallel()
	each(t, 8, options{peers: 60, shardBits: 5, bundleSize: 20_000}, func(t *testing.T, w *world) {
		shard := w.anyShard()
		survivor, _ := w.strand(shard)
		for i := range item.Quorum - 1 {
			s := w.draw()
			s.id, s.behaviour = survivor.ID^transport.ID(1+i), stall
			w.backfill(shard^item.Shard(len(w.shards)/2), []*node{w.join(s)}, laterBlocks, 5*time.Second, time.Second)
		}
		w.await(t, item.Quorum, rescueTime+w.lineTime())
	})
}

func TestAGapIsFilledDuringABackfillThoughNobodyDies(t *testing.T) {
	t.Parallel()
	each(t, 2, options{peers: 40, shardBits: 3, bundleSize: 170_000}, func(t *testing.T, w *world) {
		owners := w.owners(0)
		w.backfill(0, owners, laterBlocks, 20*time.Second, holdings.ShortestPause/2)
		w.run(time.Minute)
		for _, n := range owners[:item.Quorum] {
			n.store(0, oldItem, true)
		}
		w.shards[0].published |= oldItem
		w.disturb(0, 0)
		w.await(t, item.Copies, repairTime)
	})
}
