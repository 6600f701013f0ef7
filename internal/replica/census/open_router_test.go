//go:build open

package census_test

import "testing"

// About one run in 100 fails, since a seed does not fix the order of goroutines.
func TestAPeerBehindARouterIsNoCopyEvenFromBesideAPeer(t *testing.T) {
	for range 150 {
		countPastRouters(t, false)
	}
}
