//go:build open

package sim

import (
	"testing"
	"time"
)

// It leaves the difference to the bridge until the backfill is over.
func TestABusyLastHolderIsCopiedFromInTime(t *testing.T) {
	rescuesOnReturn(t, func(n *node, away time.Duration) {
		n.restart(away)
		n.strained = true
	})
}

// The shard's other holders come back without it.
func TestALastCopyIsRescuedInTimeAfterARestartOfEveryPeer(t *testing.T) {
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
