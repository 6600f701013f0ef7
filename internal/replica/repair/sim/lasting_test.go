package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/proof/item"
)

// overdueTime is how long an item that a bridge has left on five hosts may wait for the rest, on busy machines.
const overdueTime = 10 * time.Minute

// everyKind has one peer too few for a finer grain.
var everyKind = options{peers: 32, shardBits: 4, bundleSize: 50_000, codeSize: 50_000, index: true, grained: true}

// backfillForEver keeps every owner filling. Each shard gets a new block every so often, for as long as there are any.
func (w *world) backfillForEver() {
	const gap = time.Minute
	began, blocks := w.now, laterBlocks
	var write func()
	write = func() {
		var block items
		if (w.now-began)%gap == 0 {
			block, blocks = blocks&-blocks*(1<<32+1), blocks&(blocks-1)
		}
		for shard := range item.Shard(len(w.shards)) {
			for _, n := range w.owners(shard) {
				n.later(w.between(0, 10*time.Second), func() { n.store(shard, block, true) })
			}
		}
		w.after(5*time.Second, write)
	}
	write()
	w.run(time.Minute)
}

// failDisks has no disk take writes for a time.
func (w *world) failDisks(span time.Duration) {
	w.excuseAll(span)
	for _, faulty := range []bool{true, false} {
		for _, n := range w.nodes {
			n.faulty = faulty && n.has(0) == 0
			n.planSoon(time.Second)
		}
		if faulty {
			w.run(span)
		}
	}
}

func TestNothingEndsRepairWhileAShardIsShort(t *testing.T) {
	t.Parallel()
	for name, hinder := range map[string]func(*world){
		"no other disk takes writes": func(w *world) { w.failDisks(w.between(6*time.Minute, 15*time.Minute)) },
		"all regroup":                func(w *world) { w.recruit() },
		"all regroup later":          func(w *world) { w.after(w.between(0, time.Minute), w.recruit); w.failDisks(2 * time.Minute) },
		"all restart, and then no disk takes writes": func(w *world) {
			for _, n := range w.nodes {
				if n.up {
					n.restart(w.between(time.Second, time.Minute))
				}
			}
			w.failDisks(w.between(7*time.Minute, 15*time.Minute))
		},
	} {
		t.Run(name, func(t *testing.T) {
			each(t, 6, everyKind, func(t *testing.T, w *world) {
				w.backfillForEver()
				w.strand(0)
				hinder(w)
				w.await(t, item.Copies, repairTime)
			})
		})
	}
}

func TestARescuedCopyIsPassedOnDuringABackfill(t *testing.T) {
	t.Parallel()
	each(t, 8, options{peers: 8, shardBits: 2, bundleSize: 200_000, index: true}, func(t *testing.T, w *world) {
		w.backfillForEver()
		survivor, killed := w.strand(0)
		survivor.speed = 1e6 / 8
		for range killed {
			w.join(w.draw())
		}
		w.await(t, item.Quorum, rescueTime+w.lineTime())
	})
}

// oneOfEach has a bundle, a locator, a page and a tile that no bridge writes.
var oneOfEach = map[string]items{"a bundle": oldItem, "a locator": 1 << 32, "a page": 1 << 34, "a tile": 1 << 35}

// leaveOn makes some peers the only ones that have an item of shard 0, as if the others had never had it.
func (w *world) leaveOn(one items, holders []*node, meanwhile func()) {
	for _, n := range w.nodes {
		n.set(0, n.has(0)&^one)
	}
	w.run(repairTime)
	meanwhile()
	w.give(one, holders...)
}

func TestWhatABridgeLeavesOnFiveBusyHostsGetsEight(t *testing.T) {
	t.Parallel()
	for name, one := range oneOfEach {
		t.Run(name, func(t *testing.T) {
			each(t, 2, everyKind, func(t *testing.T, w *world) {
				w.leaveOn(one, w.owners(0)[:item.Quorum], func() {
					for _, n := range w.nodes {
						n.strained = true
					}
					w.backfillForEver()
					w.run(w.between(0, overdueTime))
				})
				w.excuseAll(overdueTime - repairTime)
				w.await(t, item.Copies, overdueTime)
			})
		})
	}
}

// The bridge makes five copies at once, and the rest three minutes later.
func TestRepairDoesLittleOfALongOverloadedBackfill(t *testing.T) {
	t.Parallel()
	each(t, 2, options{peers: 100, shardBits: 6, bundleSize: 170_000, index: true}, func(t *testing.T, w *world) {
		var written int64
		for shard := range item.Shard(len(w.shards)) {
			owners := w.owners(shard)
			written += int64(len(owners)) * w.bytes(laterBlocks)
			for at, blocks := w.between(0, time.Minute), laterBlocks; blocks != 0; at, blocks = at+time.Minute, blocks&(blocks-1) {
				order := slices.Clone(owners)
				w.random.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
				w.after(at, func() { w.backfill(shard, order[:item.Quorum], blocks&-blocks, 0, 20*time.Second) })
				w.after(at+3*time.Minute, func() { w.backfill(shard, order[item.Quorum:], blocks&-blocks, 0, 20*time.Second) })
			}
		}
		for _, n := range w.nodes {
			n.strained = true
		}
		plans, polls, audits := w.plans, w.polls, w.audits
		w.run(26 * time.Minute)
		t.Logf("repair pulled %d%% of what bridges wrote, with %d plans, %d polls and %d audits", 100*w.pulled/written, w.plans-plans, w.polls-polls, w.audits-audits)
		if w.pulled > written/3 {
			t.Error("that is over a third")
		}
	})
}
