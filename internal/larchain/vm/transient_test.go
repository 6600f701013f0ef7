package vm

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/holiman/uint256"
)

func TestTransientStorageIsAMapThatCanBeReverted(t *testing.T) {
	type point struct {
		mark   transientMark
		values map[slotKey]uint256.Int
	}
	var storage transient
	random, owners := rand.New(rand.NewPCG(1, 0)), []*account{{id: 0}, {id: 1}}
	want, points := map[slotKey]uint256.Int{}, []point{{values: map[slotKey]uint256.Int{}}}
	for step := range 200_000 {
		key := slotKey{owners[random.IntN(2)], uint256.Int{random.Uint64N(400)}}
		if got := storage.get(key); got != want[key] {
			t.Fatalf("step %d: got %v, want %v", step, got, want[key])
		}
		switch kind := random.IntN(500); {
		case kind == 0:
			points = points[:1+random.IntN(len(points))]
			storage.revert(points[len(points)-1].mark)
			want = maps.Clone(points[len(points)-1].values)
		case kind < 10:
			points = append(points, point{storage.mark(), maps.Clone(want)})
		default:
			want[key] = uint256.Int{random.Uint64N(4)}
			storage.set(key, new(want[key]))
		}
	}
}
