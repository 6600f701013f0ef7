package planner

import (
	"time"

	"github.com/larchain/tracewell/internal/overlay/routing"
)

// A Time is a moment on the caller's clock. Zero means never, and must lie
// further back than any duration here: [Start] is a good first moment.
type Time time.Duration

// Start is a time at which a planner may begin.
const Start = Time(24 * time.Hour)

// Add returns the time a while later.
func (t Time) Add(d time.Duration) Time { return t + Time(d) }

// Sub returns how long after u it is.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t - u) }

// The planner's main durations. A last copy must have five again within 45 s,
// and any shard eight within five minutes. Pings find a death in 5 to 15 s.
const (
	// step is the least gap between two polls or nudges of one peer, and the first step of a backoff.
	step = routing.ShortWait
	// noticeTime is how far apart the silences of peers that fail together can be noticed: a round of pings.
	noticeTime = 10 * time.Second
	// checkTime lets a nudged peer ping, poll and audit those nearer than itself.
	checkTime = 3 * time.Second
	// urgentTimeout is how long a peer has to show progress with a scarce shard. One
	// round of liars can then be replaced inside the 45 s.
	urgentTimeout = 10 * time.Second
	// usualTimeout is how long a peer may be silent, or idle, unless the shard is scarce.
	// It outlasts a restart or a short partition, and four rounds fit five minutes.
	usualTimeout = 45 * time.Second
	// partitionWait replaces it for the third to fifth copy when the silence may be a
	// partition. With the pings that have failed before it begins, it outlasts one of 30 s.
	partitionWait = 27 * time.Second
	// lease is how long a nudge holds a peer's attention, and a salvage its slot.
	// While a peer is cut off it also makes one more copy in each.
	lease = time.Minute
	// longestPause bounds how late a change is seen that nothing signals, such
	// as a far newcomer in the table. Routine audits are no rarer.
	longestPause = 90 * time.Second
	// recordLife is how long a peer's record outlasts the need for it, and the longest backoff.
	recordLife = 10 * time.Minute
	// proofLife is how old a proof may be when a copy goes, beyond the time that it would take to make them all again.
	proofLife = 5 * time.Minute
	// censusTime is how long a peer that starts with items and no count of hosts gives those to come back.
	censusTime = 5 * time.Minute
	// hostMemory is how long a retiring peer takes hosts that have fallen silent to be behind a line that is down.
	hostMemory = 24 * time.Hour
)

// backoff returns the wait after so many tries in vain, which doubles from first.
func backoff(first time.Duration, tries int) time.Duration {
	const maxDoublings = 12 // enough to pass recordLife from a quarter of a step
	return min(first<<min(max(tries-1, 0), maxDoublings), recordLife)
}
