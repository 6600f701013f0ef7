package placement_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/larchain/tracewell/internal/item"
	"github.com/larchain/tracewell/internal/placement"
)

// surrounded returns the distances of a network's honest peers from a point, and of a crowd within some width of it.
func surrounded(random *rand.Rand, peers, crowd int, width uint64) (all, ground []uint64) {
	for range crowd {
		ground = append(ground, random.Uint64N(width))
	}
	for range peers {
		all = append(all, random.Uint64())
	}
	all = append(all, ground...)
	slices.Sort(all)
	return all, ground
}

func TestACrowdNeverHasAllEightPlaces(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, peers := range []int{48, 500} {
		radius := placement.Radius(peers, item.Copies)
		for _, crowd := range []int{20, 40, 300} {
			for _, width := range []uint64{radius >> 20, radius / 4, radius} {
				for range 200 {
					all, ground := surrounded(random, peers, crowd, width)
					crowds := placement.FindCrowds(all, radius)
					if slices.ContainsFunc(ground, func(d uint64) bool { return !crowds.Has(d) }) {
						t.Fatalf("%d identities in %.2f of the radius of %d peers are not all in a crowd", crowd, float64(width)/float64(radius), peers)
					}
				}
			}
		}
	}
}

func TestChanceSeldomMakesACrowd(t *testing.T) {
	const peers, points = 200, 20_000
	random, radius, alarms := rand.New(rand.NewPCG(2, 2)), placement.Radius(peers, item.Copies), 0
	for range points {
		all, _ := surrounded(random, peers, 0, 1)
		if slices.ContainsFunc(all[:item.Copies], placement.FindCrowds(all, radius).Has) {
			alarms++
		}
	}
	if t.Logf("%d false alarms at %d points", alarms, points); alarms > points/300 {
		t.Fail()
	}
}
