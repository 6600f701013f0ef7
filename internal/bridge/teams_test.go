package bridge

import (
	"maps"
	"math/bits"
	"slices"
	"testing"

	"github.com/larchain/tracewell/internal/proof/item"
)

// A stretch may end just past a high bit, so that one shard has peers of its own. A deputy that never placed it would know none of them.
func TestADeputyPlacesEveryShardThatItIsAskedAbout(t *testing.T) {
	for _, n := range []int{4, 6, 99, 100, 500, 1000} {
		sharding, shares := item.Sharding(bits.Len(uint(60*n))), make([]int, n)
		for shard := range item.Shard(sharding.Count()) {
			var primaries, deputies []int
			for i := range min(n, 12) {
				builder := i/2 + i%2*((n+1)/2)
				to := teamOf(sharding, sharding.Point(shard), n, builder, 0)
				if primaries, shares[to.primary] = append(primaries, to.primary), shares[to.primary]+1; n%2 == 0 {
					deputies = append(deputies, to.deputy)
				}
			}
			if i := slices.IndexFunc(deputies, func(d int) bool { return !slices.Contains(primaries, d) }); i >= 0 {
				t.Fatalf("of %d partners, %d places nothing of shard %d", n, deputies[i], shard)
			}
		}
		if least, most := slices.Min(shares), slices.Max(shares); most > least*3/2 {
			t.Errorf("the shares of %d partners are from %d to %d", n, least, most)
		}
	}
}

// Every builder moves a parcel from one team. A bridge has room for a fifth of one primary's.
func TestMovedParcelsAreSharedByAFewOtherTeams(t *testing.T) {
	const point = 1 << 62
	for _, n := range []int{99, 100, 500, 1000} {
		home, shares := teamOf(15, point, n, 0, 0), map[int]int{}
		for builder := range n {
			tried := []int{home.primary, home.deputy}
			for turn := range maxMoves * maxMoves {
				to := standInFor(point, n, builder, turn)
				if slices.Contains(tried, to.primary) || to.primary == to.deputy {
					t.Fatalf("of %d partners, %d goes from %v to %v", n, builder, tried, to)
				}
				tried = append(tried, to.primary, to.deputy)
			}
			shares[tried[2]]++
		}
		if most := slices.Max(slices.Collect(maps.Values(shares))); len(shares) != 2*standInTeams || most > n/5 {
			t.Errorf("of %d partners, the first stand-ins are %v", n, shares)
		}
	}
}
