package transport

import (
	"sync/atomic"
	"time"
)

// latenessSpan is the calls over which lateness is averaged, so that one slow peer changes little.
const latenessSpan = 32

// lateness follows how much longer than a round trip replies take to begin.
// Only the goroutine that receives packets changes it.
type lateness struct{ mean atomic.Int64 }

func (l *lateness) add(late time.Duration) {
	l.mean.Add((int64(min(late, maxBackoff)) - l.mean.Load()) / latenessSpan)
}

// Lateness returns a running mean of how much longer than a round trip replies
// take to begin. That is the queue on a busy line or machine, here or there.
func (e *Endpoint) Lateness() time.Duration { return time.Duration(e.late.mean.Load()) }
