package gateway

import (
	"sync"
	"time"
)

// longestHold bounds the refusals of callers that ask again at once to one a second for each connection.
// When letting them go has emptied the backlog, none is held for a respite, since each such trial costs connections.
const longestHold, respite = time.Second, 3 * time.Second

// A throttle holds an overload's refusals back until their connections are needed. Otherwise callers that ask again at once
// would fill the processor with them. Nothing in a request tells those from callers that come at their own pace, who need
// the connections, but the backlog does: prompt refusals shorten it only for the latter.
type throttle struct {
	mu       sync.Mutex
	released chan struct{} // closed, and replaced, to let all go
	// The backlog last began, shrank or was too long at easedAt, and had this length.
	backlog int
	easedAt time.Time
	// emptiedAt is when it last ended.
	emptiedAt time.Time
}

// rests reports whether no refusal is held now.
func (b *throttle) rests() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return time.Since(b.emptiedAt) < respite
}

// hold delays the refusal of a request, unless that has had to wait for long already.
func (b *throttle) hold(arrival time.Time, stop <-chan struct{}) {
	if b.rests() {
		return
	}
	b.mu.Lock()
	released := b.released
	b.mu.Unlock()
	select {
	case <-released:
	case <-stop:
	case <-time.After(min(longestHold, time.Until(arrival.Add(longestUnheard+longestHold)))):
	}
}

// ease is told how many callers wait for a connection, and whether they do for too long.
// It lets refusals go, unless that has been tried and has not made them fewer.
func (b *throttle) ease(backlog int, overrun bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if backlog == 0 && b.backlog > 0 {
		b.emptiedAt = time.Now()
	}
	if overrun || b.backlog == 0 || backlog <= b.backlog*7/8 {
		b.backlog, b.easedAt = backlog, time.Now()
	}
	if backlog > 0 && time.Since(b.easedAt) < longestHold {
		close(b.released)
		b.released = make(chan struct{})
	}
}
