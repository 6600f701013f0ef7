package bridge_test

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

var unevenSeed = flag.Uint64("uneven", 0, "a seed for TestALoadOnUnevenProcessors, which takes a minute")

// A processor is what a host's peers share. It takes its time over each bundle.
type processor struct {
	item.Verifier
	turn chan struct{}
	each time.Duration
}

func (p processor) Open(key item.Key, header history.Proven, head item.Part) (item.Check, error) {
	if key.Kind == item.Bundle {
		p.turn <- struct{}{}
		time.Sleep(p.each)
		<-p.turn
	}
	return p.Verifier.Open(key, header, head)
}

// The slowest host is three times as slow as the fastest. It should delay the settling of blocks, and hardly their storing.
func TestALoadOnUnevenProcessors(t *testing.T) {
	if *unevenSeed == 0 {
		t.Skip("it needs -uneven")
	}
	const hosts, perHost, count = 24, 2, 6
	random, processors := rand.New(rand.NewPCG(*unevenSeed, 0)), make([]processor, hosts)
	simulate(t, layout{
		peers: hosts * perHost, perHost: perHost, blocks: 480, blockScale: 1, shardBits: 7,
		behaviours: slices.Repeat([]workload.Behaviour{workload.Forget, workload.Stall, workload.Drip, workload.Junk, workload.Deny}, 1),
		configure: func(i int, cfg *peer.Config) {
			if i%perHost == 0 {
				processors[i/perHost] = processor{cfg.Verifier, make(chan struct{}, 1), time.Duration((1 + 2*random.Float64()) * 200e6)}
			}
			cfg.Verifier, cfg.NoMirrors = processors[i/perHost], true
		},
	}, func(t *testing.T, n *network) {
		began, runs := time.Now(), n.slices(count, setup{})
		n.await(runs, 6*time.Minute)
		ended, held := time.Since(began), 0
		for _, p := range n.peers[:n.layout.peers-len(n.behaviours)] {
			held += p.Stats().Store.Bundles.Count
		}
		stored := lastStored(runs).Sub(began)
		t.Logf("stored in %v, ended in %v; %.2f honest copies", stored.Round(time.Second), ended.Round(time.Second), float64(held)/float64(n.blocks))
		if stored > ended*4/5 {
			t.Error("storing waited for the slowest hosts")
		}
	})
}

func lastStored(runs []*run) (last time.Time) {
	for _, r := range runs {
		for _, at := range r.stored() {
			if at.After(last) {
				last = at
			}
		}
	}
	return last
}
