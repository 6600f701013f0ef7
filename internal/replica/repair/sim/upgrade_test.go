package sim

import (
	"testing"
	"time"
)

// An earlier release has left no count of hosts. The leaver and one other are the first to be back.
func TestARetirementWaitsForTheRestOfAnUpgrade(t *testing.T) {
	t.Parallel()
	each(t, 2, options{peers: 12, shardBits: 2, bundleSize: 170_000}, func(t *testing.T, w *world) {
		leaver := w.nodes[0]
		leaver.retiring = true
		for i, n := range w.nodes {
			if n.hosts = nil; i < 2 {
				n.restart(2 * tableGrace)
			} else {
				n.restart(2*tableGrace + 100*time.Second)
			}
		}
		if w.run(3 * repairTime); !leaver.gone {
			t.Errorf("it has not retired: %v", leaver.notice.Counts.Obstacle)
		}
	})
}
