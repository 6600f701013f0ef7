package budget

import (
	"context"
	"slices"
	"time"
)

const (
	// idleTimeout is how long a caller may send or read nothing while others wait
	// for memory. It is half of the second in which a light request is to be answered.
	idleTimeout = 500 * time.Millisecond
	// heavyIdleTimeout takes its place while only heavy requests wait, and leaves them most of a usual timeout.
	// A caller's system shows that it has read only about every 128 KB.
	heavyIdleTimeout = 3 * time.Second
)

type flowKey struct{}

// WithFlow returns a context for a request, with a function that tells when the system last sent
// its caller any of the answer. On a slow line, one write lasts longer than a pause may.
func WithFlow(ctx context.Context, lastSent func() time.Time) context.Context {
	return context.WithValue(ctx, flowKey{}, lastSent)
}

// paused reports whether a task's caller has sent or read nothing for so long.
func (m *memory) paused(t *Task, now time.Time, limit time.Duration) bool {
	if !m.onCaller[t] || now.Sub(t.pausedAt) < limit {
		return false
	}
	if now.Sub(t.flowSeen) >= review {
		if lastSent, ok := t.caller.Value(flowKey{}).(func() time.Time); ok {
			t.pausedAt = slices.MaxFunc([]time.Time{t.pausedAt, lastSent()}, time.Time.Compare)
		}
		t.flowSeen = now
	}
	return now.Sub(t.pausedAt) >= limit
}

// dropPaused hangs up on the paused caller whose task holds the most, if such tasks hold more than their part.
func (m *memory) dropPaused(now time.Time) {
	limit := heavyIdleTimeout
	if m.memoryLine.len() > 0 {
		limit = idleTimeout
	}
	var largest *Task
	held := 0
	for t := range m.onCaller {
		if !m.paused(t, now, limit) {
			continue
		}
		if held += m.share(t); largest == nil || m.share(t) > m.share(largest) {
			largest = t
		}
	}
	if held > m.size/16 {
		m.dropped = largest
		largest.fail(ErrBusy)
		largest.hangUp()
	} else {
		m.noneToDrop = now.Add(review)
	}
}
