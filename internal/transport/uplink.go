package transport

import (
	"math"
	"slices"
	"time"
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

	// ceiling, if not zero, holds the pace down while pieces are being lost.
	ceiling int
	tally   tally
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
	if u.count == 0 {
		u.ceiling = 0
	}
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
	pace := u.speed + min(extra, u.limit-u.speed)
	if u.ceiling > 0 {
		return min(pace, u.ceiling)
	}
	return pace
}

// A tally counts the pieces that all transfers have sent since its start.
type tally struct {
	start, last   time.Time
	sent, repeats int
	// settling is set just after a cut, while losses at the old pace are still being reported.
	settling bool
}

const (
	// A tally is judged once it has this many pieces and has run this long.
	tallyPieces = 128
	tallyTime   = 200 * time.Millisecond
	// A ceiling ends after a pause in sending.
	ceilingLife = 2 * time.Second
)

// sending counts pieces on their way out. The pace that probes for a faster
// link would overflow a router's queue if it were kept up, so once over 3% of
// all pieces are pulled again, the pace drops to just under what got through, and
// creeps up from there.
func (u *uplink) sending(now time.Time, pieces int) {
	t := &u.tally
	if now.Sub(t.last) > ceilingLife {
		u.ceiling, *t = 0, tally{start: now}
	}
	t.last, t.sent = now, t.sent+pieces
	if u.count == 0 && u.ceiling == 0 && t.sent >= maxFirstWindow {
		u.ceiling = min(leastSpeed, u.limit) // a guess is good for one flight
	}
	if t.sent < tallyPieces || now.Sub(t.start) < tallyTime {
		return
	}
	cut := !t.settling && t.repeats*100 > t.sent*3
	if through := int64(max(t.sent-t.repeats, t.sent/2)); cut {
		u.ceiling = max(int(int64(u.pace())*through/int64(t.sent)*15/16), min(leastSpeed, u.limit))
	} else if u.ceiling += u.ceiling / 48; u.ceiling > 2*u.speed {
		u.ceiling = 0
	}
	*t = tally{start: now, last: now, settling: cut}
}
