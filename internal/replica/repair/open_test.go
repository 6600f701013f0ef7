//go:build open

package repair_test

import (
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/peer/peertest"
)

func TestAPartitionOfHalfAMinuteCopiesNothing(t *testing.T) {
	simulate(t, heavy(51), func(t *testing.T, n *peertest.Network) {
		awaitMirrors(t, n)
		before := n.Total(stored)
		n.Partition(n.Some(14))
		time.Sleep(30 * time.Second)
		n.Sim.Heal()
		time.Sleep(2 * time.Minute)
		if after := n.Total(stored); after > before {
			t.Errorf("from %d items to %d", before, after)
		}
	})
}
