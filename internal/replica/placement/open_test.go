//go:build open

package placement_test

import "testing"

func TestALooseCrowdNeverHidesInEveryPlace(t *testing.T) {
	const points = 2000
	if taken := takenByALooseCrowd(points); taken > 0 {
		t.Errorf("at %d points of %d, one crowd has every place", taken, points)
	}
}
