package placement_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/placement"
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

// The estimate of a small network's size takes in a loose crowd.
func TestACrowdSeldomHidesByShrinkingTheRadius(t *testing.T) {
	const crowd, points = 20, 2000
	for peers, most := range map[int]int{48: points / 15, 160: 0} {
		random, hidden := rand.New(rand.NewPCG(3, 3)), 0
		for range points {
			all, ground := surrounded(random, peers, crowd, placement.Radius(peers, item.Copies))
			if len(slices.DeleteFunc(ground, placement.FindCrowds(all, placement.Radius(len(all), item.Copies)).Has)) >= item.Copies {
				hidden++
			}
		}
		if t.Logf("%d peers: hidden at %d points of %d", peers, hidden, points); hidden > most {
			t.Fail()
		}
	}
}

func TestChanceSeldomMakesACrowd(t *testing.T) {
	const points = 10_000
	random := rand.New(rand.NewPCG(2, 2))
	for _, peers := range []int{12, 24, 48, 200} {
		radius, alarms := placement.Radius(peers, item.Copies), 0
		for range points {
			all, _ := surrounded(random, peers, 0, 1)
			if slices.ContainsFunc(all[:item.Copies], placement.FindCrowds(all, radius).Has) {
				alarms++
			}
		}
		if t.Logf("%d peers: %d false alarms at %d points", peers, alarms, points); alarms > points/200 {
			t.Fail()
		}
	}
}
