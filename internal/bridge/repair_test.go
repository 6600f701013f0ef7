package bridge_test

import (
	"errors"
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/peer"
)

var longSeed = flag.Uint64("long", 0, "a seed for TestALoadThatOutlastsRepairsTimeout, which takes minutes")

// Peers and bridges are real, and every processor is full for longer than repair leaves a gap to a bridge. See journal/overdue-copies.md.
func TestALoadThatOutlastsRepairsTimeout(t *testing.T) {
	if *longSeed == 0 {
		t.Skip("it needs -long")
	}
	const hosts, perHost, count = 14, 1, 4
	random, processors := rand.New(rand.NewPCG(*longSeed, 0)), make([]processor, hosts)
	simulate(t, layout{
		peers: hosts * perHost, perHost: perHost, blocks: 1200, shardBits: 4, age: time.Minute, tick: 20 * time.Millisecond,
		behaviours: slices.Repeat([]workload.Behaviour{workload.Forget}, 1),
		configure: func(i int, cfg *peer.Config) {
			if i%perHost == 0 {
				processors[i/perHost] = processor{cfg.Verifier, make(chan struct{}, 1), time.Duration((1 + random.Float64()) * 600e6)}
			}
			cfg.Verifier, cfg.NoMirrors = processors[i/perHost], true
		},
	}, func(t *testing.T, n *network) {
		began, runs := time.Now(), n.slices(count, setup{})
		for time.Since(began) < time.Hour && slices.ContainsFunc(runs, func(r *run) bool { return errors.Is(r.wait(time.Minute), errRunning) }) {
			var stored, held, pulled uint64
			for _, r := range runs {
				stored += r.Status().Bundles
			}
			for _, p := range n.peers {
				s := p.Stats()
				held, pulled = held+uint64(s.Store.Bundles.Count+s.Store.Locators.Count), pulled+s.Repair.ItemsPulled
			}
			t.Logf("%v: %d bundles are stored; repair has pulled %d of %d copies", time.Since(began).Round(time.Second), stored, pulled, held)
		}
		n.await(runs, time.Second)
		t.Logf("stored in %v, ended in %v", lastStored(runs).Sub(began).Round(time.Second), time.Since(began).Round(time.Second))
	})
}
