// Hostdraw counts the shards that an owner of many keys can take if a shard's last places go by a draw among all hosts,
// which no choice of keys can sway. The networks are those of coreshape.
//
//	go run ./hostdraw
package main

import (
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

const (
	sharding = item.Sharding(16)
	seeds    = 200
)

type attack struct{ honest, owned int }

// taken returns the shards with no honest holder, for each number of drawn places.
func (a attack) taken(steps float64, seed uint64) (shards [4]float64) {
	random, ids := rand.New(rand.NewPCG(seed, 9)), make([]uint64, a.honest)
	for i := range ids {
		ids[i] = random.Uint64()
	}
	slices.Sort(ids)
	core := uint64(steps * math.MaxUint64 / float64(a.honest+a.owned*history.DefaultPeersPerHost))
	low := uint64(1)<<bits.Len64(core) - 1
	for shard := range item.Shard(sharding.Count()) {
		point := sharding.Point(shard)
		from, _ := slices.BinarySearch(ids, point&^low)
		to, _ := slices.BinarySearch(ids, point|low)
		if slices.ContainsFunc(ids[from:to], func(id uint64) bool { return id^point <= core }) {
			continue
		}
		for drawn := range shards {
			if shards[drawn]++; random.IntN(a.honest+a.owned-drawn) < a.honest {
				break
			}
		}
	}
	return shards
}

func main() {
	for _, a := range []attack{{200, 8}, {20_000, 100}} {
		for _, steps := range []float64{6, 8, 10.6, 11, 12} {
			var ten, all [4]float64
			for seed := range uint64(seeds) {
				for drawn, shards := range a.taken(steps, seed) {
					if all[drawn] += shards / seeds; seed < 10 {
						ten[drawn] += shards / 10
					}
				}
			}
			fmt.Printf("%d among %d, core %.1f, 0 to 3 drawn: %.2f in ten seeds, %.2f in all\n", a.owned, a.honest, steps, ten, all)
		}
	}
}
