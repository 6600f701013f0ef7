package bridge

import "time"

const (
	// The backfill has from leastOffers to maxOffers open.
	leastOffers, firstOffers = 4, 8
	// tolerableQueue is how much slower than at their best peers may react.
	tolerableQueue = 80 * time.Millisecond
	// A reaction counts for no more than slowestReaction, and for one part in
	// reactionSamples of the mean. So a few slow peers cannot hold the bridge back.
	slowestReaction = 600 * time.Millisecond
	reactionSamples = 32
)

// A throttle sets how many offers the backfill has open, by the queues that they
// meet. Peers do seven eighths of the work among themselves, so the bridge's own
// link says nothing of whether they keep up, least of all with other bridges.
type throttle struct {
	offers     float64
	mean, best time.Duration // of reactions
	samples    int
}

func (t *throttle) limit() int { return int(t.offers) }

func (t *throttle) observe(reaction time.Duration) {
	t.samples = min(t.samples+1, reactionSamples)
	t.mean += (min(reaction, slowestReaction) - t.mean) / time.Duration(t.samples)
	switch {
	case t.samples <= firstOffers:
		t.best = t.mean
	case t.mean < t.best+tolerableQueue:
		t.best, t.offers = min(t.best, t.mean), min(t.offers+0.25, maxOffers)
	case t.offers > leastOffers:
		t.offers = max(t.offers*0.97, leastOffers)
	default: // the delay is not of this bridge's making
		t.best += (t.mean - t.best) / (8 * reactionSamples)
	}
}
