package sim

import (
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
)

func (n *node) wouldDeny() bool { return n.notice.CaughtUp(0, n.w.shardBits.Point(0)^uint64(n.ID), 0) }

// mustNotDeny gives an owner of shard 0 a moment to compare, and then watches it for as long as it lacks old items.
func (w *world) mustNotDeny(t *testing.T, n *node) {
	t.Helper()
	w.run(5 * time.Second)
	for began := w.now; n.has(0)&firstItems != firstItems && w.now-began < 2*time.Minute; w.run(time.Second) {
		if n.wouldDeny() {
			t.Fatalf("after %v, %v denies old items%s", w.now-began, n, w.describe(0))
		}
	}
}

func TestAnOwnerDeniesNoOldItemDuringABackfill(t *testing.T) {
	for name, lacking := range map[string]func(*world) *node{
		"a newcomer": func(w *world) *node {
			s := w.draw()
			s.id = transport.ID(w.shardBits.Point(0)) ^ 1<<56
			n := w.join(s)
			w.run(time.Second)
			n.store(0, oldItem<<1, true)
			return n
		},
		"a busy peer on an old disk": func(w *world) *node {
			n := w.owners(0)[0]
			n.restart(time.Second)
			n.set(0, firstItems&^1)
			n.strained = true
			return n
		},
		"a damaged disk": func(w *world) *node {
			n := w.owners(0)[0]
			n.damage(0, firstItems&^1)
			return n
		},
	} {
		t.Run(name, func(t *testing.T) {
			each(t, 4, calmBackfill, func(t *testing.T, w *world) {
				w.unevenBackfill()
				w.mustNotDeny(t, lacking(w))
			})
		})
	}
}

// Or no unknown hash would be refused for as long as a load lasts.
func TestOwnersThatOnlyLagABridgeStillDeny(t *testing.T) {
	each(t, 4, calmBackfill, func(t *testing.T, w *world) {
		owners := w.owners(0)
		w.unevenBackfill()
		for range 120 {
			w.run(time.Second)
			for _, n := range owners {
				if !n.wouldDeny() {
					t.Fatalf("at %v, %v is unsure", w.now, n)
				}
			}
		}
	})
}
