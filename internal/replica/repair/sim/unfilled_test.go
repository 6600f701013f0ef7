package sim

import (
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
)

// These gaps are in blocks that the running bridge will never write.

var calmBackfill = options{peers: 24, shardBits: 3, bundleSize: 170_000}

// briskBlocks are written first, and quickly, so that a pause no longer seems to be the backfill's end.
const briskBlocks = 0x1fff

// unevenBackfill writes to whoever owns shard 0, for seven minutes. Their differences never stand still.
func (w *world) unevenBackfill() {
	w.backfill(0, w.owners(0), laterBlocks&briskBlocks, 10*time.Second, time.Second)
	for at, blocks := 40*time.Second, laterBlocks&^briskBlocks; blocks != 0; at, blocks = at+22*time.Second, blocks&(blocks-1) {
		w.after(at, func() { w.backfill(0, w.owners(0), blocks&-blocks, 0, 40*time.Second) })
	}
	w.run(time.Minute)
}

func (w *world) mustRescue(t *testing.T, some items, limit time.Duration) {
	t.Helper()
	for began := w.now; w.having(0, some) < item.Quorum; w.run(time.Second) {
		if w.now-began >= limit {
			t.Fatalf("after %v, %d hosts have the items%s", limit, w.having(0, some), w.describe(0))
		}
	}
}

func TestWhatRolledBackDisksHaveLostIsRescuedDuringABackfill(t *testing.T) {
	t.Parallel()
	each(t, 4, calmBackfill, func(t *testing.T, w *world) {
		w.unevenBackfill()
		for _, n := range w.owners(0)[1:] {
			n.restart(time.Second)
			n.set(0, firstItems&^1)
		}
		w.mustRescue(t, 1, rescueTime)
	})
}

// A peer that has restarted first gives its partners a timeout to do the same.
func TestALastHolderThatReturnsDuringABackfillIsCopiedFrom(t *testing.T) {
	t.Parallel()
	each(t, 4, calmBackfill, func(t *testing.T, w *world) {
		const away, timeout = 200 * time.Second, 45 * time.Second
		last := w.owners(0)[0]
		last.restart(away)
		last.set(0, firstItems|oldItem)
		w.run(away - time.Minute)
		w.unevenBackfill()
		w.mustRescue(t, oldItem, timeout+rescueTime)
	})
}

// The bridge's writes reach the newcomer a minute after the others.
func TestANewcomerThatABridgeFillsGetsTheOldBlocksToo(t *testing.T) {
	t.Parallel()
	each(t, 4, calmBackfill, func(t *testing.T, w *world) {
		fill := func(nodes ...*node) {
			w.backfill(0, nodes, laterBlocks&briskBlocks, 10*time.Second, time.Second)
			w.after(40*time.Second, func() { w.backfill(0, nodes, laterBlocks&^briskBlocks, 22*time.Second, time.Second) })
		}
		fill(w.owners(0)...)
		w.run(time.Minute)
		s := w.draw()
		s.id = transport.ID(w.shardBits.Point(0)) ^ 1<<56
		newcomer := w.join(s)
		w.run(time.Second)
		fill(newcomer)
		if w.run(repairTime); newcomer.has(0)&firstItems != firstItems {
			t.Errorf("it lacks the old blocks%s", w.describe(0))
		}
	})
}

// rescuesOnReturn has the only holder of an item leave, and come back in a backfill.
func rescuesOnReturn(t *testing.T, leave func(n *node, away time.Duration)) {
	each(t, 4, calmBackfill, func(t *testing.T, w *world) {
		const away = 200 * time.Second
		last := w.owners(0)[0]
		leave(last, away)
		last.set(0, firstItems|oldItem)
		w.run(away - time.Minute)
		w.unevenBackfill()
		w.mustRescue(t, oldItem, rescueTime)
	}, 7, 9)
}

func TestAPausedLastHolderIsCopiedFromInTime(t *testing.T) {
	t.Parallel()
	rescuesOnReturn(t, func(n *node, away time.Duration) {
		n.paused = true
		n.changed()
		n.w.after(away, func() {
			n.paused = false
			n.changed()
		})
	})
}

func TestABusyLastHolderIsCopiedFromInTime(t *testing.T) {
	t.Parallel()
	rescuesOnReturn(t, func(n *node, away time.Duration) {
		n.restart(away)
		n.strained = true
	})
}

// The shard's other holders come back without it.
func TestALastCopyIsRescuedInTimeAfterARestartOfEveryPeer(t *testing.T) {
	t.Parallel()
	each(t, 4, calmBackfill, func(t *testing.T, w *world) {
		last := w.owners(0)[0]
		for _, n := range w.nodes {
			if n != last {
				n.set(0, 0)
			}
			n.restart(time.Second)
		}
		w.run(time.Second)
		w.mustRescue(t, firstItems, rescueTime)
	})
}

func TestARestartedLastHolderIsCopiedFromInTime(t *testing.T) { rescuesOnReturn(t, (*node).restart) }
