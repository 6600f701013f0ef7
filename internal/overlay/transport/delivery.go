package transport

import "time"

const (
	// deliverySpan is too long for a router's burst to pass for a link's speed.
	deliverySpan = time.Second
	// deliveryMemory is how long a link is taken to be as fast as it has shown. It shows it again while it is in use.
	deliveryMemory = 30 * time.Second
)

// A delivery is the best speed at which whole replies have lately reached their callers. A slow caller loses
// most of each first flight, and tells of that for seconds. Up to this speed, such losses are not the link's.
type delivery struct {
	speed   int
	shownAt time.Time

	// These are of the present span. Only replies that lie within it count.
	start      time.Time
	sentBefore int
	pieces     int
}

// ended takes a transfer whose caller is done, and the pieces that all have sent.
func (d *delivery) ended(t *transfer, sent int, now time.Time) {
	if t.sentBefore >= d.sentBefore && t.fresh == t.total && t.repeated*8 < t.total {
		d.pieces += t.total
	}
	age := now.Sub(d.start)
	if age < deliverySpan {
		return
	}
	if speed := int(float64(d.pieces*dataPayload) / age.Seconds()); speed >= minSpeed && !d.covers(2*speed, now) {
		d.speed, d.shownAt = speed, now
	}
	d.start, d.sentBefore, d.pieces = now, sent, 0
}

// covers reports whether the link is known to carry a speed.
func (d *delivery) covers(speed int, now time.Time) bool {
	return speed <= d.speed && now.Sub(d.shownAt) < deliveryMemory
}

// blamesCaller reports whether a transfer's trouble at some speed is its caller's own. Only a
// backfill's can be: it alone goes on calling on slow peers, and a wrong guess costs no client an answer.
func (d *delivery) blamesCaller(t *transfer, speed int, now time.Time) bool {
	return t.class == Backfill && d.covers(speed, now)
}
