package pointer

import (
	"math/rand/v2"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
)

const (
	// renewal is how soon a keeper that has restarted learns of a pointer again, at the latest.
	renewal = 5 * time.Minute
	// renewalSpacing stretches that for a holder with thousands of keepers, to about 11 calls a second.
	renewalSpacing = 100 * time.Millisecond
	// A pointer lasts for so many renewals, so that it survives an outage of two.
	renewalsToLive = 3
	// Keepers restart together. So each that has forgotten brings forward the renewals of so many others, but to no less than minRenewal after their last.
	hastened   = 4
	minRenewal = time.Minute
)

// A schedule decides when each keeper is told. It reads no clock, sends
// nothing, and takes no lock.
type schedule struct {
	rand    *rand.Rand
	keepers map[transport.Contact]*duty
}

// A duty is what one keeper should know, and how far it has been told.
type duty struct {
	shards Runs
	// sent is what the latest call said, whether or not that has ended.
	sent    Runs
	calling bool
	// due is when to call next, and kept when a call last succeeded.
	due, kept time.Time
	// forgot is set if that call found the pointer gone.
	forgot bool
	// backoff is the wait that followed the latest call, if that failed. It starts at what a call may take, and doubles.
	backoff time.Duration
}

// follow takes up a new plan. Keepers that it leaves out are left to forget.
func (s *schedule) follow(p plan) {
	keepers := make(map[transport.Contact]*duty, len(p))
	for c, shards := range p {
		d := s.keepers[c]
		if d == nil {
			d = &duty{}
		}
		d.shards, keepers[c] = shards, d
	}
	s.keepers = keepers
}

// startOver makes news of everything, as if no keeper had been told.
func (s *schedule) startOver() {
	for _, d := range s.keepers {
		d.sent, d.backoff = nil, 0
	}
}

func (s *schedule) period() time.Duration {
	return min(max(renewal, time.Duration(len(s.keepers))*renewalSpacing), MaxLifetime/renewalsToLive)
}

// A call is one announcement to make.
type call struct {
	to       transport.Contact
	shards   Runs
	lifetime time.Duration
}

// next returns up to limit calls that are due, each of which must be reported to ended.
// News comes before renewals and retries. Otherwise the order is random, so
// that a Sybil cluster cannot put itself ahead of the honest keepers.
func (s *schedule) next(now time.Time, limit int) []call {
	var news, others []transport.Contact
	for c, d := range s.keepers {
		switch {
		case d.calling:
		case d.backoff == 0 && !d.sent.covers(d.shards):
			news = append(news, c)
		case !now.Before(d.due):
			others = append(others, c)
		}
	}
	var calls []call
	for _, due := range [...][]transport.Contact{news, others} {
		for len(due) > 0 && len(calls) < limit {
			i := s.rand.IntN(len(due))
			d := s.keepers[due[i]]
			d.sent, d.calling = d.shards, true
			calls = append(calls, call{due[i], d.shards, renewalsToLive * s.period()})
			due[i] = due[len(due)-1]
			due = due[:len(due)-1]
		}
	}
	return calls
}

// An outcome is what became of a call.
type outcome uint8

const (
	notKept outcome = iota
	renewed
	keptAnew // the keeper had no pointer of the holder's
)

// ended records whether a keeper has taken what it was told.
func (s *schedule) ended(c call, result outcome, now time.Time) {
	d := s.keepers[c.to]
	if d == nil {
		return
	}
	d.calling = false
	period := c.lifetime / renewalsToLive
	if result == notKept {
		d.backoff = min(max(2*d.backoff, transport.MaxSilence), period)
		d.due = now.Add(d.backoff)
		return
	}
	// Renewals that began together are spread out, so that one soon follows any restart.
	first, early := d.kept.IsZero(), period/4
	if first {
		early = period
	}
	d.backoff, d.kept, d.due = 0, now, now.Add(period-time.Duration(s.rand.Int64N(int64(early))))
	if d.forgot = result == keptAnew && !first; d.forgot {
		s.hasten(now)
	}
}

// hasten brings forward the renewals of a few keepers that may have forgotten too.
func (s *schedule) hasten(now time.Time) {
	left := hastened
	for _, d := range s.keepers {
		soonest := d.kept.Add(max(minRenewal, now.Sub(d.kept)))
		if !d.calling && !d.forgot && d.backoff == 0 && d.due.After(soonest) {
			if d.due, left = soonest, left-1; left == 0 {
				return
			}
		}
	}
}
