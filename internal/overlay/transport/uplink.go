package transport

import (
	"cmp"
	"math"
	"net/netip"
	"slices"
	"time"
)

// Speeds, in bytes a second.
const (
	assumedSpeed = 40_000_000 / 8
	// minSpeed bounds what slow or lying callers can do to the estimate.
	// Only losses by several callers take it or the pace lower, to minCeiling.
	minSpeed   = 8_000_000 / 8
	minCeiling = 1_000_000 / 8
)

// Two reports in a row of under one in steepFall of the estimate show that it is of another
// line, or of callers next door. A caller that shares its line among senders sees a half or a third.
const steepFall = 4

// An uplink estimates the speed of the endpoint's own link, from the speeds at
// which callers say that replies arrived. Pacing near that speed keeps the queue
// here, where it can be ranked, and not in a router, where it is dropped.
type uplink struct {
	limit   int
	speed   int
	reports [6]int
	count   int
	// shown is the best speed that any caller has seen.
	shown int
	// arriving is like speed, but has no floor, and follows a steep fall at once.
	arriving int
	// probe is the pace to try while replies arrive as fast as they are sent.
	probe int

	// ceiling, if not zero, holds the pace down while pieces are being lost.
	ceiling int
	tally   tally
	losers  [2]netip.Addr // the last callers to lose much
	// cutTo is the ceiling that two callers' losses have last led to, or zero.
	cutTo int
	// cutAt is when it was last cut. Losses are told late, and those of pieces sent before then say nothing of the present pace.
	cutAt time.Time
	rises int // of the ceiling since it was cut
}

// newUplink takes a limit and an earlier measurement, either of which may be zero.
func newUplink(limit, measured int) uplink {
	if limit <= 0 {
		limit = math.MaxInt32
	}
	limit = max(limit-limit/8, 1) // the rest is for requests and short replies
	u := uplink{limit: limit, speed: min(limit, assumedSpeed), tally: tally{start: time.Now()}}
	if measured > 0 {
		u.shown = measured
		u.report(measured, false)
		u.report(measured, false)
	}
	return u
}

// report takes the second best of the last reports: a slow caller or a single
// boast changes little. keptUp means that the pieces arrived as fast as they
// were sent, which shows that the link is no slower, and perhaps faster. They may
// have been sent only as fast as they were paid for, so that never lowers the pace.
func (u *uplink) report(arrived int, keptUp bool) {
	speed, pace := arrived, u.pace()
	if u.probe = 0; keptUp {
		u.probe = max(pace, int(min(2*int64(min(arrived, pace)), int64(u.limit))))
	}
	switch {
	case u.count == 0:
		u.ceiling = 0
	case keptUp && arrived < u.speed/2:
		return // it does not bear the estimate out, and must not keep an old one alive
	case keptUp:
		speed = max(arrived, u.speed)
	}
	if last := u.reports[(u.count+len(u.reports)-1)%len(u.reports)]; u.count > 0 && max(speed, last) < u.speed/steepFall {
		for i := range u.reports {
			u.reports[i] = min(u.reports[i], max(speed, last))
		}
	}
	u.reports[u.count%len(u.reports)] = speed
	u.count++
	u.arriving = min(u.settle()/2, arrived) * 2
}

// overflowed takes the speed of a flight that has lost much. In a crowd, a second caller's losses are told only
// after seconds. So a link that nobody has ever seen to reach minSpeed then gets no benefit of the doubt.
func (u *uplink) overflowed(arrived int, crowded bool, now time.Time) {
	before := u.pace()
	if crowded && u.shown < minSpeed {
		for i := range u.reports {
			u.reports[i] = min(u.reports[i], u.shown)
		}
		u.speed = min(u.speed, max(u.shown, minCeiling))
	}
	if u.report(arrived, false); u.pace() < before/4*3 { // that is a cut, and the losses so far must not cause another
		u.cutAt, u.tally = now, tally{start: now}
	}
}

// settle sets the speed by the reports, of which there must be one. It returns the one that it went by.
func (u *uplink) settle() (best int) {
	sorted := u.reports
	slices.Sort(sorted[:])
	best = sorted[len(sorted)-min(2, u.count)]
	floor := minSpeed
	if u.losers[1].IsValid() && best < minSpeed/2 || u.speed < minSpeed {
		floor = minCeiling
	}
	u.speed = min(max(best, floor), u.limit)
	return best
}

// expected returns the speed at which replies will go. A passing cut is not the link's speed.
func (u *uplink) expected() int { return min(u.speed, max(u.pace(), u.arriving)) }

// floored reports whether losses have taken the pace as low as it goes.
func (u *uplink) floored() bool { return u.ceiling > 0 && u.ceiling <= minCeiling }

// falling reports whether several callers' losses have just cut the pace, and may cut it further.
func (u *uplink) falling(now time.Time) bool {
	longestTally := timeFor(tallyPieces*MaxDatagram, minCeiling)
	return u.losers[1].IsValid() && !u.floored() && now.Sub(u.cutAt) < 2*longestTally
}

// pace runs above the estimate, or a faster link would never show.
func (u *uplink) pace() int {
	pace := max(u.speed+min(u.speed/4, u.limit-u.speed), u.probe)
	if u.ceiling > 0 {
		return min(pace, u.ceiling)
	}
	return pace
}

// A tally counts the pieces that all transfers have sent since its start.
type tally struct {
	start         time.Time
	sent, repeats int
	before        int // what the tally before it sent
	// settling is set just after a cut, while losses at the old pace are still being reported.
	settling bool
	// queue is the least time that a piece has waited on its way, if timed is set.
	queue time.Duration
	timed bool
}

const (
	// A tally is judged once it has this many pieces and has run this long.
	tallyPieces = 128
	tallyTime   = 200 * time.Millisecond
	// A ceiling rises by a 48th in each tallyTime, but by maxRise of them at once at most.
	maxRise = 16
	// It rises twice as fast after slowRises that have shown no queue, since it was cut too far.
	slowRises = 10
	// heavyLoss is the number of repeats that mark a caller as having met congestion.
	heavyLoss = 16
)

// repeated counts a piece that a caller has pulled again, for the nth time in its transfer.
// One that was sent before the last cut still shows that its caller has met congestion.
func (u *uplink) repeated(caller netip.Addr, n int, sent time.Time) {
	if sent.After(u.cutAt) {
		u.tally.repeats++
	}
	if n == heavyLoss && caller != u.losers[0] {
		u.losers = [2]netip.Addr{caller, u.losers[0]}
		if u.count > 0 && u.speed == minSpeed { // it may only be held there by the floor
			u.settle()
		}
	}
}

// waited takes the time that a piece and its caller's pull have spent in queues.
func (u *uplink) waited(wait time.Duration) {
	if t := &u.tally; !t.timed || wait < t.queue {
		t.queue, t.timed = wait, true
	}
}

// sending counts pieces on their way out. The pace that probes for a faster
// link would overflow a router's queue if it were kept up, so once over 3% of
// all pieces are pulled again, the pace drops to just under what got through,
// and creeps up from there. From then on it drops as soon as every caller meets a queue, before anything is lost.
// A wait for a processor looks the same, so that takes it no lower than three quarters of where the losses did.
func (u *uplink) sending(now time.Time, pieces int) {
	t := &u.tally
	if t.sent += pieces; u.count == 0 && u.ceiling == 0 && t.sent >= maxFirstWindow {
		u.ceiling = min(assumedSpeed/3, u.limit) // a guess is good for one flight
	}
	age := now.Sub(t.start)
	// Losses are reported late: while the pace doubles they are a share of the
	// tally before, and the probe is too far above the link to wait for this one's end.
	lossy := t.repeats*100 > max(min(t.sent, cmp.Or(t.before, t.sent)), tallyPieces)*3
	if lossy {
		u.probe = 0
	}
	if t.sent < tallyPieces || age < tallyTime {
		return
	}
	carried := int(float64(t.sent*dataPayload) / age.Seconds())
	full := u.cutTo > 0 && carried > u.ceiling/4*3
	switch {
	case lossy:
		u.cutAt = now
		u.cut(max(t.sent-t.repeats, t.sent/2), t.sent)
	case full && t.queue > burst/4*3:
		drain := u.ceiling / int(2*tallyTime/min(t.queue, tallyTime/4))
		u.ceiling = min(max(u.ceiling-drain, u.cutTo/4*3, minCeiling), u.ceiling)
		u.probe, u.rises = 0, -slowRises // the link's speed is near
	default:
		if full && t.timed {
			u.rises++
		}
		steps := max(int(age/tallyTime), min(1+u.rises/slowRises, 2))
		if u.ceiling += u.ceiling / 48 * min(steps, maxRise); u.ceiling > 2*u.speed {
			u.ceiling, u.cutTo, u.losers = 0, 0, [2]netip.Addr{}
		}
	}
	// A link that is never idle tells its own speed: what it carries without loss.
	if !lossy && carried > min(u.speed, u.pace()/4*3) {
		u.report(carried, true)
	}
	*t = tally{start: now, before: t.sent}
}

// cut lowers the pace to just under the share of pieces that got through.
// Losses are reported late, so one overflow can cause several cuts; what is
// known to arrive bounds them. One caller alone may be slow, or lying,
// but losses by two are the link's, and lower the speed that admits requests too.
func (u *uplink) cut(through, sent int) {
	floor := min(minSpeed, u.speed)
	if u.losers[1].IsValid() {
		floor = minCeiling
	}
	ceiling := int(int64(u.pace()) * int64(through) / int64(sent) * 15 / 16)
	u.ceiling, u.probe, u.rises = min(max(ceiling, floor, u.arriving/4*3), u.limit), 0, 0
	if u.arriving = min(u.arriving, u.ceiling); u.losers[1].IsValid() {
		for i := range u.reports {
			u.reports[i] = min(u.reports[i], u.ceiling)
		}
		u.speed, u.cutTo = min(u.speed, u.ceiling), u.ceiling
	}
}
