package main

import (
	"math"
	"math/rand/v2"

	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

// copying returns the Mbit/s that a peer spends on mirrors, at 1.35 GB of durable data and 15% churn an
// hour, if peers offer them from some age in hours. A peer never drops a shard, and a newcomer is like the one that left.
func (w *world) copying(r rule, shape, probation float64) float64 {
	const churn, step, warmUp, hours = 0.15, 0.1, 12, 36
	random := rand.New(rand.NewPCG(2, 2))
	lifetime := func() float64 { return math.Pow(random.ExpFloat64(), 1/shape) / math.Gamma(1+1/shape) / churn }
	type life struct{ born, dies float64 }
	type copyOf struct {
		peer  transport.ID
		shard int
	}
	entries, held := w.table.EntriesIn(wire.Slice{}), map[copyOf]bool{}
	lives, points := make([]life, len(entries)), make([]uint64, shards)
	for i := range lives {
		for lives[i].dies = -2000; lives[i].dies < 0; {
			lives[i] = life{lives[i].dies, lives[i].dies + lifetime()}
		}
	}
	for i := range points {
		points[i] = random.Uint64()
	}
	copied := 0.0
	for now := 0.0; now < warmUp+hours; now += step {
		for i := range lives {
			for lives[i].dies < now {
				lives[i], entries[i].ID = life{lives[i].dies, lives[i].dies + lifetime()}, transport.ID(random.Uint64())
			}
			entries[i].Level = levelIf(now-lives[i].born >= probation)
		}
		table := routing.NewTable(0, history.ByAddress)
		table.MergeEntries(wire.Slice{}, entries)
		for shard, point := range points {
			holders := r.holders(table.Walk(point, hint.Depth), table.Host)
			for i, e := range holders {
				if !held[copyOf{e.ID, shard}] && i >= item.Copies && now >= warmUp {
					copied++
				}
				held[copyOf{e.ID, shard}] = true
			}
		}
	}
	return copied / shards / hours * (1.35e9 * 8 / item.Copies) / 3600 / 1e6
}
