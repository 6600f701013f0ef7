package runner

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/larchain/tracewell/internal/lab/catalog"
	"github.com/larchain/tracewell/internal/lab/fleet"
	"github.com/larchain/tracewell/internal/overlay/routing"
)

func TestVictimsSpareTheLastCopyOfAnotherItem(t *testing.T) {
	// Item 0 is aimed at. Peer 3 alone has item 1, and peer 9 has only a cache.
	census := &fleet.Census{Hosts: make([]int, 3), Held: map[int][]catalog.ID{1: {0, 2}, 2: {0}, 3: {0, 1}, 4: {2}}}
	for seed := range uint64(20) {
		for keep, want := range []int{3, 3, 2} {
			victims := chooseVictims(census, 0, []int{1, 2, 3, 9}, keep, rand.New(rand.NewPCG(seed, 0)))
			if len(victims) != want || !slices.Contains(victims, 9) || slices.Contains(victims, 3) || slices.Contains(victims, 4) {
				t.Fatalf("seed %d, keeping %d: killed %v", seed, keep, victims)
			}
		}
	}
}

func TestGroundKeysLieNearTheirPoint(t *testing.T) {
	const point, distance = 0xabcdef << 40, 1 << 58
	keys := grind(3, point, distance, rand.New(rand.NewPCG(1, 0)))
	for _, key := range keys {
		if id := routing.IDOf(key); uint64(id)^point >= distance {
			t.Errorf("%v is far from %x", id, uint64(point))
		}
	}
	if len(keys) != 3 || keys[0].Equal(keys[1]) {
		t.Errorf("ground %x", keys)
	}
}
