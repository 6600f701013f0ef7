package bridge

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/item"
	"github.com/larchain/tracewell/internal/recent"
)

const (
	// leastLag keeps the quickest of several quick hosts from being named by all.
	leastLag = 20 * time.Millisecond
	// A sample counts for one part in lagSamples of its host's lag.
	lagSamples = 4
)

// Lags are running means of the [delay] of a backfill's offers, by host.
type lags struct {
	means *recent.Map[netip.Prefix, time.Duration]
}

func newLags() lags { return lags{recent.New[netip.Prefix, time.Duration](peersRemembered)} }

func (l lags) observe(host netip.Prefix, sample time.Duration) {
	if mean, known := l.means.Get(host); known {
		sample = mean + (sample-mean)/lagSamples
	}
	l.means.Put(host, sample)
}

// source picks a holder from which another peer can get a lot, or nil. For
// locators it prefers one that the batch names already, since that saves a call.
//
// A load ends when the slowest host has done its share, of which passing items on is
// the only part that others can take. So a host's chance is the inverse of its lag.
func (l lags) source(t *lot, named []*peer, now time.Time) (best *peer) {
	var least float64
	for _, p := range t.placings {
		if !t.fanOut || p.stage != sound || !p.peer.goodSource(now) {
			continue
		}
		if slices.Contains(named, p.peer) && t.records[0].Key.Kind == item.Locator {
			return p.peer
		}
		lag, _ := l.means.Get(p.peer.host)
		if draw := rand.ExpFloat64() * float64(leastLag+lag); best == nil || draw < least {
			best, least = p.peer, draw
		}
	}
	return best
}
