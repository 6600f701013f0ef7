//go:build open

package census_test

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/history/historytest"
	"github.com/larchain/tracewell/internal/replica/census"
)

func TestABridgeWithAnOldCheckpointVouchesForNoRestoredPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 1, Peers: 8, ShardBits: 2, Blocks: 8})
		restore := backUp(n)
		hashes, err := n.Chain.HeaderHashes(t.Context(), 0, 1)
		n.Chain.Grow(4)
		if err = errors.Join(err, n.Publish(t.Context(), 9, 12)); err != nil {
			t.Fatal(err)
		}
		n.Chain.Builder = historytest.NewBuilder(hashes[0])
		n.Chain.Grow(8)
		restore()
		if err := n.Publish(t.Context(), 1, 8); err != nil {
			t.Fatal(err)
		}
		if c, err := newTaker(t, n).Check(t.Context(), census.Limits{NoIndex: true}); err == nil && len(c.Problems) == 0 {
			t.Errorf("the check passes with blocks %v of 12", c.Stored)
		}
	})
}
