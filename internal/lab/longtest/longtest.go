// Package longtest marks the long simulations and drills, which 'go test -short' leaves to .ci/run.
package longtest

import "testing"

// SkipIfShort is for a test that takes over about ten seconds of one core, or starts a network of real processes.
func SkipIfShort(t *testing.T) {
	t.Helper()
	if testing.Short() {
		t.Skip("a long test: run it without -short")
	}
}
