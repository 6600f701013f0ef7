// Package longtest marks the tests that 'go test -short' leaves out.
package longtest

import "testing"

// Skip skips a test under -short. It is for tests that take over about a second of one core, or start real processes.
func Skip(tb testing.TB) {
	tb.Helper()
	if testing.Short() {
		tb.Skip("a long test: run it without -short")
	}
}
