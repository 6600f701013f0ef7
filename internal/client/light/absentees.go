package light

import (
	"maps"
	"net/netip"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
)

// absence outlasts a batch, so that a dead peer delays it once. It is short, since the peer may be the only one that is not stale.
const absence = 10 * time.Second

// absentees are the peers that have just left a poll unanswered. They are still asked, but not waited for. The zero value is ready.
type absentees struct {
	mu    sync.Mutex
	noted map[netip.AddrPort]time.Time
}

// note takes a peer that has been silent since it was asked, if it has had time to answer.
func (a *absentees) note(peer netip.AddrPort, asked time.Time) {
	if time.Since(asked) < transport.RetryTime {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.noted == nil {
		a.noted = map[netip.AddrPort]time.Time{}
	}
	maps.DeleteFunc(a.noted, func(_ netip.AddrPort, at time.Time) bool { return time.Since(at) > absence })
	a.noted[peer] = time.Now()
}

func (a *absentees) has(peer netip.AddrPort) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return time.Since(a.noted[peer]) <= absence
}
