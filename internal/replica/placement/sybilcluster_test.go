package placement_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/placement"
)

// surrounded returns the distances of a network's honest peers from a point, and of a Sybil cluster within some width of it.
func surrounded(random *rand.Rand, peers, sybilCluster int, width uint64) (all, ground []uint64) {
	for range sybilCluster {
		ground = append(ground, random.Uint64N(width))
	}
	for range peers {
		all = append(all, random.Uint64())
	}
	all = append(all, ground...)
	slices.Sort(all)
	return all, ground
}

func TestASybilClusterNeverHasAllEightPlaces(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, peers := range []int{48, 500} {
		radius := routing.Radius(peers, item.Copies)
		for _, sybilCluster := range []int{20, 40, 300} {
			for _, width := range []uint64{radius >> 20, radius / 4, radius} {
				for range 200 {
					all, ground := surrounded(random, peers, sybilCluster, width)
					sybilClusters := placement.FindSybilClusters(placement.Sample{Distances: all}, radius)
					if slices.ContainsFunc(ground, func(d uint64) bool { return !sybilClusters.Has(d) }) {
						t.Fatalf("%d identities in %.2f of the radius of %d peers are not all in a crowd", sybilCluster, float64(width)/float64(radius), peers)
					}
				}
			}
		}
	}
}

// The estimate of a small network's size takes in a loose Sybil cluster.
func TestASybilClusterSeldomHidesByShrinkingTheRadius(t *testing.T) {
	const sybilCluster, points = 20, 2000
	for peers, most := range map[int]int{48: points / 15, 160: 0} {
		random, hidden := rand.New(rand.NewPCG(3, 3)), 0
		for range points {
			all, ground := surrounded(random, peers, sybilCluster, routing.Radius(peers, item.Copies))
			if len(slices.DeleteFunc(ground, placement.FindSybilClusters(placement.Sample{Distances: all}, routing.Radius(len(all), item.Copies)).Has)) >= item.Copies {
				hidden++
			}
		}
		if t.Logf("%d peers: hidden at %d points of %d", peers, hidden, points); hidden > most {
			t.Fail()
		}
	}
}

func TestChanceSeldomMakesASybilCluster(t *testing.T) {
	const points = 10_000
	random := rand.New(rand.NewPCG(2, 2))
	for _, peers := range []int{12, 24, 48, 200} {
		radius, alarms := routing.Radius(peers, item.Copies), 0
		for range points {
			all, _ := surrounded(random, peers, 0, 1)
			if slices.ContainsFunc(all[:item.Copies], placement.FindSybilClusters(placement.Sample{Distances: all}, radius).Has) {
				alarms++
			}
		}
		if t.Logf("%d peers: %d false alarms at %d points", peers, alarms, points); alarms > points/200 {
			t.Fail()
		}
	}
}

// No shell of such a Sybil cluster need be dense beside the size that it has swollen. The rest of the space shows it.
func TestASybilClusterThatOutnumbersASmallNetworkGetsNoMajority(t *testing.T) {
	const points = 1000
	random := rand.New(rand.NewPCG(4, 4))
	for _, peers := range []int{16, 24, 48} {
		for _, sybilCluster := range []int{peers + 8, 2 * peers} {
			for _, parts := range []uint64{3, 4, 8} {
				hidden := 0
				for range points {
					all, ground := surrounded(random, peers, sybilCluster, math.MaxUint64/parts)
					outside := slices.DeleteFunc(all, placement.FindSybilClusters(placement.Sample{Distances: all}, routing.Radius(len(all), item.Copies)).Has)
					if len(slices.DeleteFunc(outside[:min(len(outside), item.Copies)], func(d uint64) bool { return !slices.Contains(ground, d) })) > item.Copies/2 {
						hidden++
					}
				}
				if t.Logf("%d round a point of %d peers, in 1/%d of the space: most places at %d points of %d", sybilCluster, peers, parts, hidden, points); hidden > points/50 {
					t.Fail()
				}
			}
		}
	}
}

func TestATightSybilClusterElsewhereSeldomTakesTheNearestPeersPlaces(t *testing.T) {
	const peers, points = 48, 1000
	random, radius := rand.New(rand.NewPCG(5, 5)), routing.Radius(peers, item.Copies)
	for _, sybilCluster := range []int{20, 300} {
		alarms := 0
		for range points {
			all, _ := surrounded(random, peers, 0, 1)
			all = append(all, slices.Repeat([]uint64{2*radius + random.Uint64N(3*radius)}, sybilCluster)...)
			if slices.Sort(all); placement.FindSybilClusters(placement.Sample{Distances: all}, radius).Has(all[0]) {
				alarms++
			}
		}
		if t.Logf("beside a crowd of %d: %d false alarms at %d points", sybilCluster, alarms, points); alarms > points/20 {
			t.Fail()
		}
	}
}

// Holders still list a twelfth more peers than are alive. They give places outside the Sybil clusters that they see.
func TestAnOutsiderSeldomSeesASybilClusterWhereHoldersGivePlaces(t *testing.T) {
	const points = 2000
	for _, peers := range []int{125, 160, 500} {
		random, disputed, plain := rand.New(rand.NewPCG(5, 5)), 0, 0
		radius := routing.Radius(peers, item.Copies)
		for range points {
			live, _ := surrounded(random, peers, 0, 1)
			for at := random.Uint64N(4 * radius); len(live) < peers+40; {
				live = append(live, at+random.Uint64N(radius/16))
			}
			slices.Sort(live)
			listed, _ := surrounded(random, peers/12, 0, 1)
			listed = slices.Sorted(slices.Values(append(listed, live...)))
			seen := placement.FindSybilClusters(placement.Sample{Distances: listed[:min(len(listed), placement.SmallNetwork+1)]}, routing.Radius(peers+peers/12, item.Copies))
			places := slices.DeleteFunc(slices.Clone(live), seen.Has)[:item.Copies]
			if slices.ContainsFunc(places, placement.FindSybilClusters(placement.Sample{Distances: live}, radius).Has) {
				disputed++
			}
			if slices.ContainsFunc(places, placement.FindPlainSybilClusters(placement.Sample{Distances: live}, peers).Has) {
				plain++
			}
		}
		if t.Logf("%d peers: %d of %d points by one view, and %d by all", peers, disputed, points, plain); plain > points/50 {
			t.Fail()
		}
	}
}

func TestAnOutsiderSeesASybilClusterThatCouldHoldEveryCopy(t *testing.T) {
	const points = 500
	random := rand.New(rand.NewPCG(6, 6))
	for _, peers := range []int{48, 160, 500} {
		radius := routing.Radius(peers, item.Copies)
		for _, sybilCluster := range []int{20, 300} {
			for _, width := range []uint64{radius >> 20, radius} {
				hidden := 0
				for range points {
					all, ground := surrounded(random, peers, sybilCluster, width)
					if len(slices.DeleteFunc(ground, placement.FindPlainSybilClusters(placement.Sample{Distances: all}, peers).Has)) >= item.Copies {
						hidden++
					}
				}
				if hidden > points/100 {
					t.Errorf("%d identities in %.2f of the radius of %d peers hide at %d points of %d", sybilCluster, float64(width)/float64(radius), peers, hidden, points)
				}
			}
		}
	}
}
