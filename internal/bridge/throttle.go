package bridge

import (
	"time"

	"github.com/larchain/tracewell/internal/admit"
)

const (
	minWindow, maxWindow = 4 << 20, 16 << 20
	windowDelay          = 3 * time.Second

	// offerCost is the bytes of items that are as much work as the calls, keys
	// and sync of one offer, with a margin for its round trips.
	offerCost = 256 << 10
	// The backfill has from leastOffers to maxOffers full offers open, or as many smaller ones as make the same load.
	leastOffers, firstOffers = 4, 8
	// tolerableQueue is how much slower than at their best peers may react.
	tolerableQueue = 80 * time.Millisecond
	// A reaction counts for no more than slowestReaction, and for one part in
	// reactionSamples of the mean. So a few slow peers cannot hold the bridge back.
	slowestReaction = 600 * time.Millisecond
	reactionSamples = 32
)

// A load is what some open offers ask of the network.
type load struct {
	offers int
	// size counts the bytes of their items, and direct those that the bridge sends itself.
	size, direct int
}

func (l *load) add(other load, times int) {
	l.offers, l.size, l.direct = l.offers+times*other.offers, l.size+times*other.size, l.direct+times*other.direct
}

// fullOffers returns the load as a number of offers of the largest size.
func (l load) fullOffers() int { return (l.size + l.offers*offerCost) / (admit.BatchBytes + offerCost) }

// A window bounds the bytes that the backfill has to send itself. It grows while
// they are taken within windowDelay, and else shrinks.
type window int

func (w *window) observe(direct int, took time.Duration) {
	if took > windowDelay {
		direct = -direct
	}
	*w = min(max(*w+window(direct/2), minWindow), maxWindow)
}

// delay returns what an offer shows of the queues that it met. A reaction shows
// those on the way. But a system lets a process that wakes go first, so a full
// processor shows only in the time of the work, of which a share is taken.
func delay(reaction, took time.Duration, size int) time.Duration {
	return max(reaction, took/time.Duration(4*(size+offerCost)/offerCost))
}

// A throttle sets how many full offers the backfill has open, by the queues that they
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
