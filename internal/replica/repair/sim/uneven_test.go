package sim

import (
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/repair/custody"
)

// Neither a further peer, however slow, nor further items on other peers may make a rescue, a repair or a retirement late.

func (w *world) joinSlow(bitsPerSecond int) {
	s := w.draw()
	s.fetchSpeed = bitsPerSecond / 8
	w.join(s)
}

func TestALastHolderIsCopiedFromBeforeItHasCaughtUp(t *testing.T) {
	t.Parallel()
	for name, one := range oneOfEach {
		t.Run(name, func(t *testing.T) {
			each(t, 4, everyKind, func(t *testing.T, w *world) {
				last := w.owners(0)[0]
				w.leaveOn(one, []*node{last}, func() {
					last.stop()
					w.run(repairTime)
					for shard := range item.Shard(len(w.shards)) {
						w.publish(shard, laterBlocks*(1<<32+1), item.Copies)
					}
					w.run(repairTime)
					last.fetchSpeed = 500_000 / 8
					last.start()
				})
				w.mustRescue(t, one, rescueTime)
			})
		})
	}
}

func TestSlowNewcomersHoldUpNoRepair(t *testing.T) {
	t.Parallel()
	each(t, 8, options{peers: 24, shardBits: 5, bundleSize: 300_000, index: true, grained: true}, func(t *testing.T, w *world) {
		for range 7 {
			w.any().die()
		}
		for range 8 {
			w.joinSlow(300_000 + w.random.IntN(700_000))
		}
		w.await(t, item.Copies, repairTime)
	})
}

func TestASlowNewcomerHoldsUpNoRetirement(t *testing.T) {
	t.Parallel()
	each(t, 8, options{peers: 12, shardBits: 5, bundleSize: 300_000, index: true, grained: true}, func(t *testing.T, w *world) {
		leaver := w.any()
		w.joinSlow(1e6)
		w.run(10 * time.Second)
		leaver.retiring = true
		leaver.planSoon(0)
		if w.run(repairTime / 2); w.retired == 0 {
			t.Errorf("it has %d shards left", leaver.notice.Counts.Shards)
		}
	})
}

// Nobody can take the eighth host's place.
func TestARetirementWaitsForASlowEighthHost(t *testing.T) {
	t.Parallel()
	each(t, 4, options{peers: item.Copies, shardBits: 3, bundleSize: 100_000}, func(t *testing.T, w *world) {
		leaver := w.any()
		w.joinSlow(1e6)
		w.excuseAll(repairTime)
		leaver.retiring = true
		leaver.planSoon(0)
		for end := w.now + 3*repairTime; w.retired == 0; w.run(time.Second) {
			if w.now > end {
				t.Fatalf("it has %d shards left", leaver.notice.Counts.Shards)
			}
		}
		for shard, r := range w.shards {
			if r.copies < item.Copies {
				t.Errorf("it has left shard %d on %d hosts", shard, r.copies)
			}
		}
	})
}

func TestOneSilentHolderIsNotTakenForALineThatIsDown(t *testing.T) {
	t.Parallel()
	each(t, 4, options{peers: 24, shardBits: 6, bundleSize: 20_000}, func(t *testing.T, w *world) {
		owners := w.owners(0)
		for shard := range item.Shard(len(w.shards)) {
			if few := w.owners(shard); len(few) < len(owners) {
				owners = few
			}
		}
		leaver := owners[0]
		owners[1].die()
		w.run(15 * time.Second)
		leaver.retiring = true
		leaver.planSoon(0)
		for end := w.now + repairTime; w.retired == 0; w.run(time.Second) {
			if obstacle := leaver.notice.Counts.Obstacle; obstacle == custody.Silence || w.now > end {
				t.Fatalf("it waits, with obstacle %d", obstacle)
			}
		}
	})
}

// Whatever its line has not sent by then is lost if the holder dies.
func TestASlowLastHolderNeedsOnlyItsLinesTime(t *testing.T) { rescueFromASlowHolder(t, true) }

func rescueFromASlowHolder(t *testing.T, knowsItsSpeed bool) {
	each(t, 16, options{peers: 24, shardBits: 3, bundleSize: 170_000, liars: 0.2}, func(t *testing.T, w *world) {
		survivor, _ := w.strand(w.anyShard())
		if survivor == nil {
			t.Skip("these deaths would lose a shard")
		}
		survivor.speed, survivor.unmeasured = slowSpeed, !knowsItsSpeed
		w.excuseAll(survivor.slowLineTime())
		began, least := w.now, w.lineTime()+pingRound+pingTimeout
		if w.await(t, 2, time.Hour); w.now-began > least+least/10 {
			t.Errorf("second copies took %v, and the deaths' notice and the line need %v", w.now-began, least)
		}
	}, 24, 32, 38, 59)
}
