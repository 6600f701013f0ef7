//go:build open

package fetch_test

import "testing"

// Six times the usual cost of a packet leaves the machine time for clients that have their tables, but it does not get there.
func TestNewClientsOnAVerySlowMachineSettle(t *testing.T) { newClientsSettle(t, 5) }
