package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/proof/item"
)

// Three holders are left, of which two go on claiming the shard and deliver nothing. The least share would need a minute for it.
func TestOnBusyCoresTwoLiarsAreNotTwoOfTheFive(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ mute, starved bool }{
		"they stall":                        {},
		"they stall, and others are prompt": {starved: true},
		"they answer only pings":            {mute: true},
	} {
		t.Run(name, func(t *testing.T) {
			each(t, 8, options{peers: 36, shardBits: 4, bundleSize: 500_000, noSpares: true}, func(t *testing.T, w *world) {
				if w.fillCores(); c.starved {
					for _, n := range w.nodes {
						n.strained, n.starved = false, true
					}
					w.run(time.Minute)
				}
				holders := slices.DeleteFunc(slices.Clone(w.shards[0].holders), func(n *node) bool { return n.has(0) == 0 })
				for _, n := range holders[1:3] {
					n.behaviour, n.mute = stall, c.mute
				}
				for _, n := range holders[3:] {
					n.die()
				}
				w.excuseAll(auditTime)
				if w.run(rescueTime); w.having(0, firstItems) < item.Quorum {
					t.Errorf("%d hosts have the shard%s", w.having(0, firstItems), w.describe(0))
				}
			})
		})
	}
}
