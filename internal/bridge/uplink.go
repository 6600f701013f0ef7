package bridge

import (
	"time"

	"github.com/larchain/tracewell/internal/replica/admit"
)

const (
	// uplinkQueue is how much of its own line's time a bridge promises to peers at once:
	// enough to cover their round trips and writes, and well within their timeout.
	uplinkQueue = 2 * time.Second
	// Under thinLine, in bytes a second, the least that a backfill otherwise has on offer would outlast a peer's timeout.
	// Above it, fewer offers would only leave the line idle between them.
	thinLine = slowLine / 2
	// slowFor is how long a line that has proved slow is taken to be so. It proves it again while it is kept full.
	slowFor = time.Minute
)

// An uplink finds out whether the bridge's own line is slower than [thinLine], by what it
// carries while peers wait for it. Neither a slow peer nor an idle time can make it seem so.
type uplink struct {
	// These are of the time for which it has been full, or zero.
	since time.Time
	sent  uint64
	seen  time.Time // when it was last observed

	speed      int // in bytes a second
	measuredAt time.Time
	// slack is the bytes that a backfill may have on offer since the line has had room for them. Busy peers take long over an offer, whatever the line could do.
	slack    int
	adjusted uint64 // the bytes that had been sent when that last changed
}

// maxSlack is two batches for each of a slice's peers.
const maxSlack = 96 * admit.BatchBytes

// adjust takes whether peers wait for the line, whether offers wait for the budget, and all the bytes that have been sent.
// The slack grows only by what the line has carried, so a slow one is never promised much.
func (u *uplink) adjust(full, wanted bool, sent uint64) {
	if full {
		u.slack /= 2
	} else if wanted {
		u.slack = min(u.slack+int(min(sent-u.adjusted, 2*admit.BatchBytes)), maxSlack)
	}
	u.adjusted = sent
}

// observe takes whether peers are waiting for the line, and all the bytes that it has sent.
func (u *uplink) observe(full bool, sent uint64, now time.Time) {
	switch took := now.Sub(u.since); {
	case !full:
		u.since = time.Time{}
	case u.since.IsZero(), now.Sub(u.seen) > uplinkQueue/2: // nothing is known of the time between
		u.since, u.sent = now, sent
	case took >= uplinkQueue:
		u.since, u.sent, u.speed, u.measuredAt = now, sent, int(float64(sent-u.sent)/took.Seconds()), now
	}
	u.seen = now
}

// budget returns how many bytes each priority's open offers may have the bridge send. It takes the
// transport's guess at the line's speed, which is worth nothing until some have been sent.
func (u *uplink) budget(guess int, sent uint64, now time.Time) [priorities]int {
	const least = offersPerPeer * admit.BatchBytes
	if now.Sub(u.measuredAt) >= slowFor || u.speed >= thinLine {
		if sent < least/2 {
			return wideBudget(least)
		}
		return wideBudget(max(min(int(float64(guess)*uplinkQueue.Seconds()), 2*minWave), least, u.slack))
	}
	most := max(int(float64(u.speed)*uplinkQueue.Seconds()), 1)
	if !u.since.IsZero() { // offers that are late take it up too
		return [priorities]int{urgent: most}
	}
	return [priorities]int{urgent: most, backfill: most}
}

// wideBudget is that of a line on which new blocks need wait for nothing.
func wideBudget(old int) [priorities]int { return [priorities]int{urgent: laneData, backfill: old} }
