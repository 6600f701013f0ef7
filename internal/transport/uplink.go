package transport

import (
	"math"
	"slices"
)

// Speeds, in bytes a second.
const (
	assumedSpeed = 40_000_000 / 8
	// leastSpeed bounds what slow or lying callers can do to the estimate. On
	// a slower link, the callers' congestion windows set the pace.
	leastSpeed = 8_000_000 / 8
)

// An uplink estimates the speed of the endpoint's own link, from the speeds at
// which callers say that replies arrived. Pacing near that speed keeps the queue
// here, where it can be ranked, and not in a router, where it is dropped.
type uplink struct {
	limit   int
	speed   int
	reports [6]int
	count   int
}

func newUplink(limit int) uplink {
	if limit <= 0 {
		limit = math.MaxInt32
	}
	limit = max(limit-limit/8, 1) // the rest is for requests and short replies
	return uplink{limit: limit, speed: min(limit, assumedSpeed)}
}

// report takes the second best of the last reports: a slow caller or a single
// boast changes nothing.
func (u *uplink) report(speed int) {
	u.reports[u.count%len(u.reports)] = speed
	u.count++
	sorted := u.reports
	slices.Sort(sorted[:])
	best := sorted[len(sorted)-min(2, u.count)]
	u.speed = min(max(best, leastSpeed), u.limit)
}

// pace runs a quarter above the estimate, or a faster link would never show.
func (u *uplink) pace() int { return u.speed + min(u.speed/4, u.limit-u.speed) }
