package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/proof/item"
)

// Two slow hosts of a shard pass for dead again and again, which uses up its holders' shares. Then some of an item's signers die.
func TestTrueDeathsAfterFalseOnesAreMendedInTime(t *testing.T) {
	t.Parallel()
	for _, dead := range []int{2, 4} {
		t.Run(fmt.Sprint(dead), func(t *testing.T) {
			each(t, 4, options{peers: 40, shardBits: 5, bundleSize: 170_000}, func(t *testing.T, w *world) {
				w.overload()
				owners := w.owners(0)
				for range 3 {
					for _, paused := range []bool{true, false} {
						for _, n := range owners[item.Quorum : item.Quorum+2] {
							n.paused = paused
							n.changed()
						}
						w.run(20 * time.Second)
					}
				}
				for _, n := range owners[:item.Quorum] {
					n.store(0, oldItem, true)
				}
				for _, n := range owners[:dead] {
					n.die()
				}
				began := w.now
				w.mustRescue(t, oldItem, rescueTime)
				t.Log(w.now - began)
			})
		})
	}
}

// outOfStep gives each owner of each shard a locator that only four others have, as a load leaves them.
func (w *world) outOfStep() {
	for shard := range item.Shard(len(w.shards)) {
		owners := w.owners(shard)
		for i := range min(len(owners), item.Copies) {
			for j := range item.Quorum + 1 {
				n := owners[(i+j)%len(owners)]
				n.set(shard, n.has(shard)|oldItem<<(32+i))
			}
		}
	}
}

// busiest lets some time pass, and returns the most calls that a peer has begun in it, and the mean.
func (w *world) busiest(span time.Duration) (most int, mean float64) {
	for _, n := range w.nodes {
		n.calls = 0
	}
	w.run(span)
	for _, n := range w.nodes {
		most, mean = max(most, n.calls), mean+float64(n.calls)/float64(len(w.nodes))
	}
	return most, mean
}

var fullCores = options{peers: 100, shardBits: 7, bundleSize: 20_000, noSpares: true}

// A peer has a call a second, and ten that it has saved.
func TestOnFullCoresFaultsRaiseNoStormOfCalls(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*world){
		"a partition": func(w *world) { w.partition(0.3, 30*time.Second) },
		"a tenth die": func(w *world) {
			for range w.peers / 10 {
				w.any().die()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			each(t, 1, fullCores, func(t *testing.T, w *world) {
				w.fillCores()
				w.outOfStep()
				w.run(20 * time.Second)
				fault(w)
				for range 3 {
					most, mean := w.busiest(20 * time.Second)
					if t.Logf("%.0f calls from a peer, and %d at most", mean, most); mean > 30 {
						t.Fail()
					}
				}
			})
		})
	}
}

func TestOnFullCoresALastCopyIsRescuedInTime(t *testing.T) {
	t.Parallel()
	each(t, 8, options{peers: 60, shardBits: 5, bundleSize: 170_000, liars: 0.2}, func(t *testing.T, w *world) {
		w.fillCores()
		w.outOfStep()
		w.run(20 * time.Second)
		w.strand(0)
		w.mustRescue(t, firstItems, rescueTime+w.lineTime())
	})
}

// A peer has about 10 MB to copy, for which its share would need ten minutes.
func TestOnFullCoresPlacesAreFilledInTime(t *testing.T) {
	t.Parallel()
	each(t, 2, options{peers: 32, shardBits: 5, bundleSize: 500_000, noSpares: true}, func(t *testing.T, w *world) {
		for _, n := range w.nodes {
			n.starved = true
		}
		w.run(time.Minute)
		for _, n := range slices.Clone(w.nodes[:w.peers/5]) {
			n.die()
		}
		w.await(t, item.Copies, repairTime)
	})
}

// The wait for a partition's end once ran from a shard's first silence.
func TestADeathBeforeAPartitionDoesNotShortenItsWait(t *testing.T) {
	t.Parallel()
	each(t, 4, hundredPeers, func(t *testing.T, w *world) {
		for range w.peers / 10 {
			w.any().die()
		}
		w.run(25 * time.Second)
		w.partition(0.3, 30*time.Second)
		before := w.pulled
		if w.run(19 * time.Second); w.pulled > before {
			t.Errorf("%d bytes were copied", w.pulled-before)
		}
	})
}

// By then the dead have been forgotten, and every peer has some of the shard.
func TestOnFullCoresARescueGoesOnWhenDisksHaveRoomAgain(t *testing.T) {
	t.Parallel()
	each(t, 4, everyKind, func(t *testing.T, w *world) {
		w.fillCores()
		w.backfillForEver()
		survivor, _ := w.strand(0)
		w.excuseAll(7 * time.Minute)
		for _, n := range w.nodes {
			if n.up && n != survivor {
				n.store(0, oldItem, true)
				n.faulty = true
				n.later(7*time.Minute, func() { n.faulty = false; n.planSoon(0) })
			}
		}
		w.run(7 * time.Minute)
		w.mustRescue(t, firstItems, rescueTime+w.lineTime())
	})
}
