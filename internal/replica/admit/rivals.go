package admit

import (
	"net/netip"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/base/recent"
)

// laggedFor is as long as the largest item takes from a sender that keeps its turn.
const laggedFor = 4 * time.Minute

// Rivals are the senders that wait for a node's one turn at long items. A slow sender keeps the turn only while
// no other waits. One that has had to give way does not count for a while, or two slow ones would end each other's tries for ever.
type rivals struct {
	mu       sync.Mutex
	waiting  map[netip.AddrPort]int
	laggedAt *recent.Map[netip.AddrPort, time.Time]
}

func newRivals() *rivals {
	return &rivals{waiting: map[netip.AddrPort]int{}, laggedAt: recent.New[netip.AddrPort, time.Time](2 * maxHosts)}
}

// wait counts a sender as waiting, until done is called.
func (r *rivals) wait(sender netip.AddrPort) (done func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.waiting[sender]++
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.waiting[sender]--; r.waiting[sender] == 0 {
			delete(r.waiting, sender)
		}
	}
}

// press reports whether the sender that has the turn keeps another waiting.
func (r *rivals) press(holder netip.AddrPort) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	for sender := range r.waiting {
		if at, _ := r.laggedAt.Get(sender); sender != holder && time.Since(at) >= laggedFor {
			return true
		}
	}
	return false
}

// lagged notes that a sender has had to give way.
func (r *rivals) lagged(sender netip.AddrPort) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.laggedAt.Put(sender, time.Now())
}
