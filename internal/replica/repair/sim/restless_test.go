package sim

import (
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/repair/planner"
)

// In so small a network, nearly every peer holds one of any other's shards.
var restless = options{peers: 24, shardBits: 7, bundleSize: 20_000, liars: 0.15, loss: 0.002, planPause: time.Second}

// harass has a fault strike some other peer every 6 s, so that a few are away at all times. Every machine has a queue.
func (w *world) harass(spared *node) {
	w.every(6*time.Second, func() {
		for _, n := range w.nodes {
			n.strained = true
		}
		n, away := w.any(), w.between(time.Second, 8*time.Second)
		if w.random.IntN(3) == 0 {
			away = w.between(20*time.Second, 80*time.Second)
		}
		switch fault := w.random.IntN(5); {
		case n == spared:
		case fault == 0:
			w.replace(n)
		case fault < 3:
			n.restart(away)
		default:
			n.paused = true
			n.changed()
			w.after(away, func() { n.paused = false; n.changed() })
		}
	})
	w.run(3 * time.Minute)
}

func (w *world) anyHonest() *node {
	for {
		if n := w.any(); n.behaviour == honest {
			return n
		}
	}
}

// within lets time pass until something is done, and reports whether that took less than a limit.
func (w *world) within(t *testing.T, limit time.Duration, done func() bool) bool {
	began := w.now
	for !done() && w.now-began < limit {
		w.run(time.Second)
	}
	t.Logf("took %v", w.now-began)
	return done()
}

func TestAPeerRetiresAmidConstantFaults(t *testing.T) {
	t.Parallel()
	each(t, 1, restless, func(t *testing.T, w *world) {
		n := w.anyHonest()
		w.harass(n)
		n.retiring = true
		if n.planSoon(0); !w.within(t, repairTime, func() bool { return n.gone }) {
			t.Errorf("%d of %d shards are left: %v", n.notice.Counts.Shards, len(n.shards), n.notice.Counts.Obstacle)
		}
		w.await(t, item.Quorum, 0)
	}, 3)
}

func TestAPeerShrinksAmidConstantFaults(t *testing.T) {
	t.Parallel()
	each(t, 1, restless, func(t *testing.T, w *world) {
		n := w.anyHonest()
		w.harass(n)
		n.capacity = n.used * 2 / 3
		if n.restart(time.Second); !w.within(t, 3*time.Minute, func() bool { return n.used <= n.capacity }) {
			t.Errorf("it uses %d bytes, and offers %d", n.used, n.capacity)
		}
	}, 3)
}

// On a growing chain every shard gains items each 20 s, so a peer that took a plan for each would never catch up.
func TestAPeerCatchesUpOnManySmallShardsAtOnce(t *testing.T) {
	t.Parallel()
	for name, busy := range map[string]bool{"with time to spare": false, "busy": true} {
		t.Run(name, func(t *testing.T) {
			each(t, 2, options{peers: 12, shardBits: 7, bundleSize: 20_000, planPause: time.Second}, func(t *testing.T, w *world) {
				n := w.any()
				had, limit := n.used, 40*time.Second
				for _, shard := range n.stored() {
					n.damage(shard, 1)
				}
				if n.strained = busy; busy {
					limit = time.Duration(had-n.used) * time.Second / planner.MinShare
				}
				if !w.within(t, limit, func() bool { return n.used >= had }) {
					t.Errorf("it is behind on %d of %d shards", n.notice.Counts.Behind, len(n.shards))
				}
			})
		})
	}
}
