package sim

import (
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/proof/item"
)

// On full cores partners are polled minutes apart, so no summary has shown what the holders lose.
func TestWhatIsLostBetweenTwoPollsIsRescued(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(w *world, last *node, others []*node){
		"they die": func(_ *world, _ *node, others []*node) {
			for _, n := range others {
				n.die()
			}
		},
		"they are rolled back": func(_ *world, _ *node, others []*node) {
			for _, n := range others {
				n.restart(time.Second)
				n.set(0, n.has(0)&^oldItem)
			}
		},
		"they are wiped": func(_ *world, _ *node, others []*node) {
			for _, n := range others {
				n.restart(time.Second)
				clear(n.disk)
				n.used = 0
			}
		},
		"they find damage": func(_ *world, _ *node, others []*node) {
			for _, n := range others {
				n.damage(0, oldItem)
			}
		},
		"they die while the last holder is cut off": func(w *world, last *node, others []*node) {
			last.apart = true
			last.changed()
			for _, n := range others {
				n.die()
			}
			w.run(90 * time.Second)
			last.apart = false
			last.changed()
		},
		"they die while the last holder restarts": func(_ *world, last *node, others []*node) {
			last.restart(time.Second)
			for _, n := range others {
				n.die()
			}
		},
	} {
		for network, fresh := range map[string]bool{"an old network": false, "a new one": true} {
			t.Run(name+" in "+network, func(t *testing.T) {
				each(t, 4, options{peers: 24, shardBits: 3, bundleSize: 20_000}, func(t *testing.T, w *world) {
					var owners []*node
					for _, c := range closest(nil, w.table, w.shardBits.Point(0), 0, w.peers)[:item.Copies] {
						owners = append(owners, w.byID[c.ID])
					}
					if fresh {
						for _, n := range w.nodes {
							n.stop()
							clear(n.disk)
							n.used = 0
							n.start()
						}
						clear(w.shards)
						w.run(time.Minute)
					}
					w.fillCores()
					w.backfill(1, w.nodes, laterBlocks, 10*time.Second, time.Second)
					w.run(70 * time.Second)
					w.backfill(0, owners, laterBlocks, 10*time.Second, 5*time.Second)
					w.run(w.between(0, 20*time.Second))
					for _, n := range owners[:item.Quorum] {
						n.store(0, oldItem, true)
					}
					w.run(time.Second)
					lose(w, owners[0], owners[1:item.Quorum])
					w.backfill(0, owners[item.Quorum:], laterBlocks, 10*time.Second, 5*time.Second)
					limit := rescueTime
					if name == "they are rolled back" { // only they can tell, and a peer that has restarted first waits a timeout
						limit += 45 * time.Second
					}
					w.mustRescue(t, oldItem, limit)
				})
			})
		}
	}
}
