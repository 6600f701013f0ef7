package bridge

import (
	"net/netip"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
)

// lateness remembers, for a [rulingLife], the peers that have been late with this bridge's own share.
// That is the bridge's own finding, which no team can forge. It is safe for concurrent use.
type lateness struct {
	mu      sync.Mutex
	entries map[transport.ID]*lateEntry
}

type lateEntry struct {
	at    time.Time // when the peer was last late, or zero
	found chan struct{}
}

// noteLate takes the placer's open offers after each tick. Only a tick makes an offer late, so none is missed.
// It also takes the callers that wait for the bridge's line, and those that are losing pieces. Several do if that line is at fault.
// Those signs come and go while the transport searches for the line's speed, so an offer is judged by its whole life.
func (s *shuffler) noteLate(offers []*offer, waiting, congested map[netip.AddrPort]bool) {
	if len(congested) > 1 || s.lineIsSlow() {
		s.lineFailedAt = time.Now()
	}
	for _, o := range offers {
		if !o.late {
			continue
		}
		if s.late.note(o.peer.ID); o.began.After(s.lineFailedAt) && !waiting[o.peer.Addr] {
			s.lateOnClearLine.note(o.peer.ID)
		}
	}
}

func (l *lateness) note(id transport.ID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	e := l.entry(id)
	if e.at.IsZero() {
		close(e.found)
	}
	e.at = time.Now()
}

// found returns a channel that is closed once a peer has been late.
func (l *lateness) found(id transport.ID) <-chan struct{} {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.entry(id).found
}

func (l *lateness) has(id transport.ID) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return !l.entry(id).at.IsZero()
}

// amend corrects a ruling by the bridge's own dealings with the peer, which go on after the ruling is made.
func (l *lateness) amend(id transport.ID, r ruling) ruling {
	if r == worksWell && l.has(id) {
		return worksSlowly
	}
	return r
}

// entry runs with l.mu held.
func (l *lateness) entry(id transport.ID) *lateEntry {
	e := l.entries[id]
	if e == nil || !e.at.IsZero() && time.Since(e.at) >= rulingLife {
		if l.entries == nil {
			l.entries = map[transport.ID]*lateEntry{}
		}
		e = &lateEntry{found: make(chan struct{})}
		l.entries[id] = e
	}
	return e
}
