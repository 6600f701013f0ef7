//go:build open

package placement_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/placement"
)

func TestALooseCrowdNeverHidesInEveryPlace(t *testing.T) {
	const peers, crowd, points = 48, 20, 2000
	random, taken := rand.New(rand.NewPCG(3, 3)), 0
	for range points {
		all, ground := surrounded(random, peers, crowd, routing.Radius(peers, item.Copies))
		crowds := placement.FindCrowds(all, routing.Radius(len(all), item.Copies))
		if !slices.ContainsFunc(all[:item.Copies], func(d uint64) bool { return crowds.Has(d) || !slices.Contains(ground, d) }) {
			taken++
		}
	}
	if taken > 0 {
		t.Errorf("at %d points of %d, the eight nearest are all of one crowd, and none is seen to be", taken, points)
	}
}
