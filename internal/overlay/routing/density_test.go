package routing_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
)

// scatter returns n contacts within radius of point, at the addresses from first on.
func scatter(rng *rand.Rand, n int, point, radius uint64, first int) []transport.Contact {
	contacts := make([]transport.Contact, n)
	for i := range contacts {
		contacts[i] = transport.Contact{ID: transport.ID(point ^ rng.Uint64N(radius)), Addr: addr(first + i)}
	}
	return contacts
}

func tableOf(contacts ...[]transport.Contact) *routing.Table {
	table := routing.NewTable(0, history.ByAddress)
	for _, some := range contacts {
		table.Merge(wire.Slice{}, some)
	}
	return table
}

func near(got, want int, tolerance float64) bool {
	return math.Abs(float64(got-want)) <= tolerance*float64(want)
}

func TestSizeIsExactWithoutASybilCluster(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for _, size := range []int{0, 1, 5, 8, 60, 500, 20_000} {
		for range 20 {
			if got := tableOf(scatter(rng, size, 0, math.MaxUint64, 0)).Size(); got != size {
				t.Errorf("%d peers were taken for %d", size, got)
			}
		}
	}
}

func TestSybilClustersDoNotInflateSize(t *testing.T) {
	rng := rand.New(rand.NewPCG(2, 2))
	for _, c := range []struct{ size, sybilClusters, tighter int }{
		{8, 1, 1 << 10}, {60, 1, 1}, {60, 1, 8}, {60, 1, 1 << 20}, {60, 20, 1 << 10}, {500, 5, 1}, {20_000, 30, 1},
	} {
		for range 10 {
			table := tableOf(scatter(rng, c.size, 0, math.MaxUint64, 0))
			for i := range c.sybilClusters {
				table.Merge(wire.Slice{}, scatter(rng, 300, rng.Uint64(), routing.Radius(c.size, 8)/uint64(c.tighter), 30_000+300*i))
			}
			if got := table.Size(); !near(got, c.size, 0.3) {
				t.Errorf("%+v: the size is %d", c, got)
			}
		}
	}
}

func TestASybilClusterPushesNobodyOut(t *testing.T) {
	rng := rand.New(rand.NewPCG(4, 4))
	for _, c := range []struct{ size, sybilCluster, tighter int }{{60, 300, 64}, {2000, 300, 64}, {20_000, 300, 1}, {20_000, 5000, 1 << 10}} {
		key, radius := rng.Uint64(), routing.Radius(c.size, 8)
		honest := scatter(rng, c.size, 0, math.MaxUint64, 0)
		table := tableOf(scatter(rng, c.sybilCluster, key, radius/uint64(c.tighter), 30_000), honest)
		region, around := table.Within(key, radius), routing.Contacts(table.EntriesAround(key, 32))
		for _, h := range tableOf(honest).Within(key, radius) {
			if !slices.Contains(region, h) {
				t.Errorf("%+v: the table lacks %v", c, h)
			}
			if c.tighter > 1 && uint64(h.ID)^key > radius/uint64(c.tighter) && !slices.Contains(around, h) {
				t.Errorf("%+v: a short list lacks %v", c, h)
			}
		}
	}
}

func TestAroundIsNearestWithoutASybilCluster(t *testing.T) {
	rng := rand.New(rand.NewPCG(5, 5))
	table := tableOf(scatter(rng, 3000, 0, math.MaxUint64, 0))
	for range 500 {
		if point, n := rng.Uint64(), rng.IntN(100); !slices.Equal(table.EntriesAround(point, n), table.Walk(point, n)) {
			t.Fatalf("the %d round %x differ", n, point)
		}
	}
}

func TestRadiusHoldsEightPeersOnAverage(t *testing.T) {
	const rounds = 200
	rng := rand.New(rand.NewPCG(1, 1))
	for _, peers := range []int{8, 50, 20_000} {
		inside := 0
		for range rounds * peers {
			if rng.Uint64() <= routing.Radius(peers, 8) {
				inside++
			}
		}
		if mean := float64(inside) / rounds; mean < 7.5 || mean > 8.5 {
			t.Errorf("%d peers: %.1f are inside", peers, mean)
		}
	}
}
