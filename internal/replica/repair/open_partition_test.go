//go:build open

package repair_test

import (
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/peer/peertest"
)

// The small side cannot tell a partition from the death of the rest, so it rescues all that it has.
func TestTheSmallSideOfALongPartitionAtMostDoubles(t *testing.T) {
	simulate(t, sixtyPeers, func(t *testing.T, n *peertest.Network) {
		small := n.Some(10)
		before := placedOn(small)
		n.Partition(small)
		time.Sleep(75 * time.Second)
		if after := placedOn(small); after > 2*before {
			t.Errorf("the small side went from %d items to %d", before, after)
		}
	})
}
