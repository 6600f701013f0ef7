// Coreshape compares shapes for a shard's core, by the places that each costs and the shards at which it has no honest peer.
// The networks are those of internal/replica/placement/sybil_test.go: 20,000 honest hosts, and 400 IDs of one owner that count.
//
//	go run ./coreshape
package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/larchain/tracewell/internal/proof/item"
)

const (
	peers, sybils = 20_000, 400
	sharding      = item.Sharding(16)
	seeds         = 200
)

// A shape says whether an ID lies in the core around a point. A step is the space in which one peer is expected.
type shape func(point, id uint64, step float64) bool

func ball(steps float64) shape {
	return func(point, id uint64, step float64) bool { return float64(point^id) <= steps*step }
}

// interval goes by the difference of the numbers, so neighbouring cores overlap and are never the same.
func interval(steps float64) shape {
	return func(point, id uint64, step float64) bool { return float64(min(id-point, point-id)) <= steps*step/2 }
}

// scattered is a ball, and half of the peers in a shell past it, drawn anew for each shard.
func scattered(inner, steps float64) shape {
	return func(point, id uint64, step float64) bool {
		d := float64(point^id) / step
		return d <= inner || d <= 2*steps-inner && rand.NewPCG(point, id).Uint64()&1 == 0
	}
}

// measure returns the mean places with no attacker, on every 16th shard, and the shards that one can take.
func measure(inCore shape, seed uint64) (places float64, exposed int) {
	random, ids := rand.New(rand.NewPCG(seed, 9)), make([]uint64, peers)
	for i := range ids {
		ids[i] = random.Uint64()
	}
	slices.Sort(ids)
	for shard := range item.Shard(sharding.Count()) {
		point := sharding.Point(shard)
		at, _ := slices.BinarySearch(ids, point)
		var near [128]uint64
		for i := range near {
			near[i] = ids[(at+peers+(i+1)/2*(1-i%2*2))%peers]
		}
		if !slices.ContainsFunc(near[:], func(id uint64) bool { return inCore(point, id, math.MaxUint64/(peers+sybils)) }) {
			exposed++
		}
		if seed >= 10 || shard%16 != 0 {
			continue
		}
		for i := range near {
			near[i] ^= point
		}
		slices.Sort(near[:])
		for i, d := range near {
			if i < item.Copies || inCore(point, d^point, math.MaxUint64/peers) {
				places += 16 / float64(sharding.Count())
			}
		}
	}
	return places, exposed
}

func main() {
	var all sync.WaitGroup
	for name, inCore := range map[string]shape{
		"ball 10.6": ball(10.6), "ball 10.63": ball(10.63), "ball 11": ball(11),
		"interval 9": interval(9), "interval 9.5": interval(9.5), "interval 10.6": interval(10.6),
		"6, scattered to 10": scattered(6, 10), "6, scattered to 10.3": scattered(6, 10.3), "8, scattered to 10.4": scattered(8, 10.4),
	} {
		all.Go(func() {
			var tens [seeds / 10]float64
			places, mean, missed := 0.0, 0.0, 0
			for seed := range uint64(seeds) {
				p, exposed := measure(inCore, seed)
				places, mean = places+p/10, mean+float64(exposed)/seeds
				if tens[seed/10] += float64(exposed) / 10; seed%10 == 9 && tens[seed/10] > 5 {
					missed++
				}
			}
			fmt.Printf("%-22s %.2f places; shards: %.1f in the first ten seeds, %.1f in all; over 5 in %d tens of %d\n", name, places, tens[0], mean, missed, len(tens))
		})
	}
	all.Wait()
}
