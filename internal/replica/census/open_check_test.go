//go:build open

package census_test

import "testing"

func TestALastHolderWhoseLineARescueFillsIsNotFailing(t *testing.T) {
	lookDuringARescue(t, 500_000, 128, 0)
}
