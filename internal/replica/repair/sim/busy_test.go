package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/proof/item"
)

// busyWorld returns a network that has just been loaded, on cores that clients wait for. A third of its peers have half of the shards.
func busyWorld(o options) *world {
	w := emptyWorld(o)
	for i := range w.peers {
		s := w.draw()
		if s.id &^= 1 << 63; i%3 > 0 {
			s.id |= 1 << 63
		}
		w.join(s).waits = true
	}
	w.run(time.Minute)
	for shard := range w.shards {
		w.publish(item.Shard(shard), firstItems, item.Copies)
	}
	return w
}

// A peer is filling if its partners say that they are. Each once waited for the others to say that they had finished.
func TestOnBusyCoresABackfillEnds(t *testing.T) {
	t.Parallel()
	w := busyWorld(options{seed: 1, peers: 40, shardBits: 6, bundleSize: 100_000})
	w.run(3 * time.Minute)
	if i := slices.IndexFunc(w.nodes, func(n *node) bool { return n.notice.Loading }); i >= 0 || w.violation != nil {
		t.Errorf("peer %d is still loading; %v", i, w.violation)
	}
}

// The holders have many lagging partners to poll, and must nudge strangers beyond the full ones.
func TestOnBusyCoresRecruitsAreFoundPastFullPeers(t *testing.T) {
	t.Parallel()
	w := busyWorld(options{seed: 1, peers: 66, shardBits: 8, bundleSize: 260_000, capacity: 140e6, planPause: 2 * time.Second, spread: true})
	w.run(8 * time.Minute)
	for _, n := range slices.Clone(w.nodes[48:]) {
		n.die()
	}
	if w.await(t, item.Copies, repairTime/2); w.violation != nil {
		t.Error(w.violation)
	}
}
