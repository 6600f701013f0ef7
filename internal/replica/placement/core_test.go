package placement_test

import (
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/overlay/peerselect"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/placement"
)

// places returns the distances that have them, if all these peers serve and have ample room, and the size of the network takes all in.
func places(all []uint64) []uint64 {
	return placesBy(all, routing.Radius(len(all), item.Copies))
}

// regionRadius returns a region's, given the radius within which [item.Copies] peers are expected.
func regionRadius(radius uint64) uint64 {
	const times = peerselect.RegionSize / item.Copies
	return min(radius, math.MaxUint64/times) * times
}

// placesBy takes each peer to have a host of its own.
func placesBy(all []uint64, radius uint64) (places []uint64) {
	sybilClusters, outside := placement.FindSybilClusters(placement.Sample{Distances: all}, radius), 0
	inner, region := sybilClusters.InnerCore(radius), peerselect.NewRegion(peerselect.RegionSize, regionRadius(radius))
	for i, d := range all {
		placed := region.Admit(d, netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 0, byte(i >> 8), byte(i)}), 32))
		if !sybilClusters.Has(d) {
			outside++
			placed = placed || outside <= item.Copies || d <= inner
		}
		if placed {
			places = append(places, d)
		}
	}
	return places
}

func allAmong(some, ground []uint64) bool {
	return !slices.ContainsFunc(some, func(d uint64) bool { return !slices.Contains(ground, d) })
}

// takenByALooseSybilCluster returns at how many points 20 identities, spread over the radius of 48 peers, have every place.
func takenByALooseSybilCluster(points int) (taken int) {
	const peers, sybilCluster = 48, 20
	random := rand.New(rand.NewPCG(3, 3))
	for range points {
		if all, ground := surrounded(random, peers, sybilCluster, routing.Radius(peers, item.Copies)); allAmong(places(all), ground) {
			taken++
		}
	}
	return taken
}

func TestALooseSybilClusterSeldomHidesInEveryPlace(t *testing.T) {
	const points = 20_000
	taken := takenByALooseSybilCluster(points)
	if t.Logf("at %d points of %d, one crowd has every place", taken, points); taken > points/1000 {
		t.Fail()
	}
}

func TestALooseSybilClusterNeverHidesInEveryPlace(t *testing.T) {
	const points = 2000
	if taken := takenByALooseSybilCluster(points); taken > 0 {
		t.Errorf("at %d points of %d, one crowd has every place", taken, points)
	}
}

// The Sybil cluster knows where the honest peers are, and spreads evenly over the space before the first.
func TestEightNearestIdentitiesSeldomHaveEveryPlace(t *testing.T) {
	const points = 10_000
	for peers, most := range map[int]int{48: points / 2000, 500: points / 5000} {
		random, nearest, taken := rand.New(rand.NewPCG(7, 7)), 0, 0
		for range points {
			honest, ground := surrounded(random, peers, 0, 1)
			for i := range uint64(item.Copies) {
				ground = append(ground, (honest[0]-1)/item.Copies*(i+1))
			}
			given := places(slices.Concat(ground, honest))
			if allAmong(given[:item.Copies], ground) {
				nearest++
			}
			if allAmong(given, ground) {
				taken++
			}
		}
		if t.Logf("%d peers: the first eight places at %d points of %d, and all at %d", peers, nearest, points, taken); taken > most {
			t.Fail()
		}
	}
}

func TestAShardHasAtMostEighteenPlacesOnAverage(t *testing.T) {
	longtest.Skip(t)
	const points = 10_000
	for _, peers := range []int{12, 48, 100, 160, 500, 2000} {
		random, copies := rand.New(rand.NewPCG(8, 8)), 0
		for range points {
			all, _ := surrounded(random, peers, 0, 1)
			copies += len(places(all))
		}
		if t.Logf("%d peers: %.2f places", peers, float64(copies)/points); copies > points*18 {
			t.Fail()
		}
	}
}

// On tight disks only these are kept.
func TestInnerCoresCostUnderATwelfthMoreCopies(t *testing.T) {
	const points = 10_000
	for _, peers := range []int{12, 48, 100, 160, 500} {
		random, radius, copies := rand.New(rand.NewPCG(8, 8)), routing.Radius(peers, item.Copies), 0
		for range points {
			all, _ := surrounded(random, peers, 0, 1)
			sybilClusters := placement.FindSybilClusters(placement.Sample{Distances: all}, radius)
			outside := slices.DeleteFunc(all, sybilClusters.Has)
			inner, _ := slices.BinarySearch(outside, sybilClusters.InnerCore(radius))
			copies += min(max(inner, item.Copies), len(outside))
		}
		if t.Logf("%d peers: %.2f places", peers, float64(copies)/points); copies > points*item.Copies*13/12 {
			t.Fail()
		}
	}
}
