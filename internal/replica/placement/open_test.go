//go:build open

package placement_test

import (
	"testing"

	"github.com/larchain/tracewell/internal/replica/placement"
)

func TestAnOwnerOfAHundredHostsTakesAtMostFiveShardsOverTenSeeds(t *testing.T) {
	large.check(t, 10, placement.Core)
}

// A peer with under a quarter of its room free yields the shards for which it lies past the inner core.
func TestAnOwnerOfFewHostsGainsNothingByFullDisks(t *testing.T) {
	small.check(t, 10, placement.Crowds{}.InnerCore)
	large.check(t, 10, placement.Crowds{}.InnerCore)
}
