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
	// climbing is set while replies arrive as fast as they are paced.
	climbing bool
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
	u.climbing = speed >= u.pace()-u.pace()/8
	u.speed = min(max(best, leastSpeed), u.limit)
}

// pace runs above the estimate, or a faster link would never show: by a
// quarter, or by as much again until the link's limit has been met.
func (u *uplink) pace() int {
	extra := u.speed / 4
	if u.climbing {
		extra = u.speed
	}
	return u.speed + min(extra, u.limit-u.speed)
}
