// Package beat helps loops to wait, and puts upkeep timers on a common beat.
//
// A peer's timers that fall close together then cost one wake-up. In a
// simulation, where each distinct instant runs alone, peers share instants
// and so cores.
package beat

import "time"

const interval = 100 * time.Millisecond

// Align lengthens a wait that starts now, by less than a tenth of a second, so that it ends on a beat.
func Align(wait time.Duration) time.Duration {
	end := time.Duration(time.Now().Add(wait).UnixNano())
	return wait + (interval-end%interval)%interval
}
