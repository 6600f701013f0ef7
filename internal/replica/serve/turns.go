package serve

import (
	"net/netip"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/base/recent"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

const (
	// A host has a turn once it has been turned away for turnWait, which outlasts any one
	// request of a client's. It begins again if it stays away for turnMemory.
	turnWait, turnMemory = 20 * time.Second, 2 * time.Minute
	// Turns take one part in turnShare of the link, and there are none past longestWait of queue.
	turnShare   = 8
	longestWait = 2 * time.Second
	maxWaiting  = 512
)

// turns decides who joins the link's queue. On a full link each gap goes to whoever asks most
// often, so a host that asks seldom would never be served, and could not tell this peer from a liar.
type turns struct {
	mu      sync.Mutex
	waiting *recent.Map[netip.Prefix, refusals]
	// paidAt is when their share of the link will have carried the turns that were given.
	paidAt time.Time
}

// refusals are the first and last that a host has had since it was served.
type refusals struct{ first, last time.Time }

func newTurns() *turns { return &turns{waiting: recent.New[netip.Prefix, refusals](maxWaiting)} }

// admits reports whether a client gets a long reply of so many bytes, or the offer of one if that is zero.
// A host may run further ahead of the share the longer it has waited, so in the end it comes before all others.
func (t *turns) admits(req transport.Request, bytes int) bool {
	full := req.Wait > shedWait
	if !req.Proved {
		return !full
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	host := transport.HostOf(req.From.Addr())
	if full {
		now := time.Now()
		owed := max(t.paidAt.Sub(now), 0)
		if t.waited(host, now) < turnWait+owed || req.Wait > longestWait {
			return false
		}
		t.paidAt = now.Add(owed + time.Duration(bytes)*turnShare*time.Second/time.Duration(max(req.Speed, 1)))
	}
	if bytes > 0 {
		t.waiting.Delete(host)
	}
	return true
}

// waited notes that a host has met a full link, and returns for how long it has.
func (t *turns) waited(host netip.Prefix, now time.Time) time.Duration {
	r, _ := t.waiting.Get(host)
	if now.Sub(r.last) > turnMemory {
		r.first = now
	}
	r.last = now
	t.waiting.Put(host, r)
	return now.Sub(r.first)
}
