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

// choreInterval is the beat of work that seldom sends anything, and need not be punctual.
const choreInterval = 3 * time.Second

// Chore returns a wait that ends on the slower beat nearest to the end of another, which must be as long as that beat.
func Chore(wait time.Duration) time.Duration {
	return time.Until(time.Now().Add(wait).Round(choreInterval))
}

// Sweep has the runtime forget the earliest timers, if they have been stopped. It otherwise does so only when
// another is set, and an idle process would wake two threads for each: see journal/cost-of-rest.md.
func Sweep() { time.AfterFunc(time.Hour, func() {}).Stop() }
