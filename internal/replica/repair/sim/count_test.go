package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/proof/item"
)

// Two new blocks each get eight copies, but each passes over some owners. No copy but the watcher's is then whole.
func TestTheCountHoldsUpWhileHoldersLackDifferentNewBlocks(t *testing.T) {
	t.Parallel()
	each(t, 8, options{peers: 30, shardBits: 3, bundleSize: 170_000}, func(t *testing.T, w *world) {
		const first, second = firstItems << 8, firstItems << 16
		w.run(2 * time.Minute)
		owners := w.owners(0)
		for i, c := range closest(nil, w.table, w.shardBits.Point(0), 0, 2*item.Copies) {
			switch n := w.byID[c.ID]; {
			case n == owners[0]:
				n.store(0, first|second, false)
			case i%2 == 0:
				n.store(0, first, false)
			default:
				n.store(0, second, false)
			}
		}
		w.shards[0].published |= first | second
		w.disturb(0, 0)
		for range 1200 {
			if w.run(100 * time.Millisecond); owners[0].notice.Counts.FewestCopies < item.Copies {
				t.Fatalf("at %v the count is %d", w.now, owners[0].notice.Counts.FewestCopies)
			}
		}
	})
}

func TestTheCountFallsAtOnceForALoss(t *testing.T) {
	t.Parallel()
	each(t, 8, options{peers: 30, shardBits: 3, bundleSize: 170_000}, func(t *testing.T, w *world) {
		w.run(2 * time.Minute)
		watcher, fewest := w.owners(0)[0], item.Copies
		for _, n := range slices.Clone(w.shards[0].holders) {
			if n == watcher {
				continue
			}
			n.faulty = true // or it might be whole again before the watcher asks
			n.damage(0, firstItems&(firstItems>>1))
		}
		for range 150 {
			w.run(100 * time.Millisecond)
			fewest = min(fewest, watcher.notice.Counts.FewestCopies)
		}
		if fewest == item.Copies {
			t.Error("the count never fell")
		}
	})
}

// No disk takes writes, so nobody can copy from the holder, and it owns nothing.
func TestALastCopyIsReportedThoughItsHolderDoesNotOwnIt(t *testing.T) {
	t.Parallel()
	each(t, 4, options{peers: 24, shardBits: 1, bundleSize: 170_000}, func(t *testing.T, w *world) {
		for _, n := range w.nodes {
			n.faulty = true
		}
		owners := w.owners(0)
		last := owners[0]
		last.restart(time.Second)
		w.excuseAll(time.Hour)
		if w.run(2 * time.Minute); last.notice.Counts.Surplus == 0 || last.notice.Counts.Scarce > 0 {
			t.Fatalf("among other holders: %+v", last.notice.Counts)
		}
		for _, n := range slices.Clone(w.shards[0].holders) {
			if n != last {
				n.damage(0, firstItems)
			}
		}
		if w.run(time.Minute); last.notice.Counts.Scarce != 1 {
			t.Errorf("as the last holder: %+v", last.notice.Counts)
		}
	})
}

func TestARetiringPeerCountsTheCopiesOfWhatItHasLeft(t *testing.T) {
	t.Parallel()
	each(t, 4, options{peers: 24, shardBits: 3, bundleSize: 170_000}, func(t *testing.T, w *world) {
		n := w.owners(0)[0]
		n.retiring = true
		n.planSoon(0)
		if w.run(time.Millisecond); n.notice.Counts.Shards == 0 || n.notice.Counts.FewestCopies < item.Copies {
			t.Errorf("%+v", n.notice.Counts)
		}
	})
}
