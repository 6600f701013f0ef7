package transport

import (
	"slices"
	"sync"
	"time"
)

const (
	// maxBacklog bounds what is made of any replies, however late.
	maxBacklog = 2 * time.Second
	// A path is warm for this long after a reply. On a cold one, a first packet
	// may wait for a tunnel or a radio, which is no queue and delays no other.
	warmPath = 20 * time.Second
	// backlogLife is how long a late reply says anything about the next.
	backlogLife = 3 * time.Second
)

// lateness follows how much longer than a round trip replies take to begin.
type lateness struct {
	mu    sync.Mutex
	mean  time.Duration
	last  [3]time.Duration // on warm paths
	count int
	at    time.Time // of the latest of those
}

func (l *lateness) add(late time.Duration, warm bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.mean += (min(late, maxBackoff) - l.mean) / 32; warm {
		now := time.Now()
		if now.Sub(l.at) > backlogLife {
			l.last, l.count = [3]time.Duration{}, 0
		}
		l.at = now
		l.last[l.count%len(l.last)] = min(late, maxBacklog)
		l.count++
	}
}

// Lateness returns a running mean of how much longer than a round trip replies
// take to begin. That is the queue on a crowded line or machine, here or there.
func (e *Endpoint) Lateness() time.Duration {
	e.late.mu.Lock()
	defer e.late.mu.Unlock()
	return e.late.mean
}

// Backlog returns the least lateness of the last three replies on warm paths. A loss or a
// slow peer delays one reply and a queue delays all, so this finds a queue within one
// fetch, where the mean would take many. One prompt reply clears it, as does a pause.
func (e *Endpoint) Backlog() time.Duration {
	e.late.mu.Lock()
	defer e.late.mu.Unlock()
	if time.Since(e.late.at) > backlogLife {
		return 0
	}
	return slices.Min(e.late.last[:min(max(e.late.count, 2), len(e.late.last))])
}
