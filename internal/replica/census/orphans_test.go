package census_test

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/census"
)

// Blocks 1 to 3, 13 to 19 and 31 to 40 are never stored. The first, the last and some other stored blocks then lose their bundles.
func TestOrphansAreTheLostBlocksAndNoGap(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 1, Peers: 12, ShardBits: 6, Blocks: 1, Locators: 4})
		restartWithout(t, n, "bundles", "locators")
		n.Chain.Grow(39)
		if err := errors.Join(n.Publish(t.Context(), 4, 12), n.Publish(t.Context(), 20, 30)); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Minute)
		if orphans, err := newTaker(t, n).Orphans(t.Context(), 7); err != nil || len(orphans) > 0 {
			t.Errorf("a whole network has the orphans %v, %v", orphans, err)
		}
		gone := []string{"interim"} // which stands in for the journal
		for _, block := range []uint64{4, 12, 20, 25, 29, 30} {
			gone = append(gone, fmt.Sprintf("bundles-%06x.", n.Sharding.Of(item.BundleKey(block))))
		}
		restartWithout(t, n, gone...)
		if orphans, err := newTaker(t, n).Orphans(t.Context(), 7); err != nil || fmt.Sprint(orphans) != "4, 12, 20, 25, 29-30" {
			t.Errorf("the orphans are %v, %v", orphans, err)
		}
		n.Kill(n.Nodes[6:]...)
		if orphans, err := newTaker(t, n).Orphans(t.Context(), 7); !errors.Is(err, census.ErrUnclear) {
			t.Errorf("with half of the peers silent, the orphans are %v, %v", orphans, err)
		}
	})
}
