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

// A backlog is the longest recent wait of a reply in the endpoint's own socket. It falls by a second in each backlogFade
// seconds, but not below a long wait of the latest reply: on a machine that has fallen far behind, no newer one comes
// until the caller has added to the load.
type backlog struct {
	fadesAt atomic.Pointer[time.Time]
	// latest is the wait of the latest reply, or nil if that was short.
	latest atomic.Pointer[longWait]
}

type longWait struct {
	waited time.Duration
	at     time.Time
}

const (
	backlogFade = 2
	// No wait counts for over backlogLife, which is also the usual time between a client's requests. A caller
	// that has been paused, and whose peers have left since, gets no prompt reply while it holds back.
	backlogLife = backlogFade * 2 * MaxSilence
)

func (b *backlog) add(waited time.Duration, now time.Time) {
	if waited >= AssumedRTT/2 {
		b.latest.Store(&longWait{waited, now})
	} else {
		b.latest.Store(nil)
	}
	if waited < maxBackoff && b.at(now) > maxBackoff { // the queue has drained
		b.fadesAt.Store(new(now.Add(backlogFade * maxBackoff)))
	} else {
		b.raise(waited, now)
	}
}

// raise may lose to a call from another goroutine, which costs only one sample.
func (b *backlog) raise(waited time.Duration, now time.Time) {
	if waited = min(waited, 2*MaxSilence); waited > timerSlack/4 && waited > b.at(now) {
		b.fadesAt.Store(new(now.Add(backlogFade * waited)))
	}
}

// Overslept counts the time by which a caller's timer was late toward [Endpoint.Backlog]. That shows a full processor while no reply comes.
func (e *Endpoint) Overslept(by time.Duration) { e.backlog.raise(min(by, maxBackoff), time.Now()) }

func (b *backlog) at(now time.Time) time.Duration {
	if end := b.fadesAt.Load(); end != nil {
		return max(end.Sub(now), 0) / backlogFade
	}
	return 0
}

// Backlog returns how long replies have lately waited in the socket for this process to read them, up to a second.
// No peer is to blame for that part of a call's time.
func (e *Endpoint) Backlog() time.Duration {
	wait := e.backlog.at(time.Now())
	if latest := e.backlog.latest.Load(); latest != nil && time.Since(latest.at) < backlogLife {
		wait = max(wait, latest.waited)
	}
	return min(wait, maxBackoff)
}
