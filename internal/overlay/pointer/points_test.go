package pointer

import (
	"math/rand/v2"
	"testing"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
)

// BenchmarkPoints compares the points that are used with points hashed from the
// shard, by what a holder must say. journal/pointers.md has the figures.
func BenchmarkPoints(b *testing.B) {
	for name, size := range map[string]struct{ peers, shards int }{"26-shards": {20_000, 26}, "780-shards": {20_000, 780}, "all-shards": {240, 1 << 16}} {
		table := tableOf(0, somePeers(rand.New(rand.NewPCG(1, 3)), size.peers, 1))
		radius := table.Radius(told.expected)
		for design, pointOf := range map[string]func(item.Shard, int) uint64{
			"quarters": func(s item.Shard, i int) uint64 { return inQuarter(sharding.Point(s), i) },
			"hashed": func(s item.Shard, i int) uint64 {
				if i == 0 {
					return sharding.Point(s)
				}
				return rand.NewPCG(uint64(s), uint64(i)).Uint64()
			},
		} {
			b.Run(name+"/"+design, func(b *testing.B) {
				var keepers map[transport.Contact][]Run
				for b.Loop() {
					keepers = map[transport.Contact][]Run{}
					for _, s := range allShards(sharding)[:size.shards] {
						for i := range quarters {
							for _, c := range told.within(table, radius, pointOf(s, i)) {
								keepers[c] = append(keepers[c], Run{s, s})
							}
						}
					}
				}
				runs := 0
				for _, list := range keepers {
					runs += len(mergeRuns(list, 0))
				}
				b.ReportMetric(float64(len(keepers)), "keepers")
				b.ReportMetric(float64(runs)/float64(len(keepers)), "runs/keeper")
			})
		}
	}
}
