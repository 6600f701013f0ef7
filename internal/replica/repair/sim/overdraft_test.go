package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/proof/item"
)

// Two slow hosts of a shard pass for dead again and again, which overdraws its holders' shares. Then some of an item's signers die.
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
