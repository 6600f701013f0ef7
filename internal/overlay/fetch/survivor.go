package fetch

import (
	"net/netip"
	"sync"
	"time"
)

const (
	// A holder is a survivor if it has answered a question that took over fewCalls, and over shortSearch. It counts as one for survivorLife, about a read.
	fewCalls, shortSearch, survivorLife = 3, 500 * time.Millisecond, 3 * time.Second
	// Each of its answers is told to so many stuck searches. Their questions then grow only as fast as it answers them.
	toldOfSurvivor = 2
)

// A survivor is a holder that answers while others fail. A read of state is a chain of searches, and each would have to find it again.
type survivor struct {
	mu   sync.Mutex
	addr netip.AddrPort
	at   time.Time
	// answers is where searches that are stuck wait to hear of it.
	answers chan netip.AddrPort
}

// note takes the holder that has answered a question, after so many calls and so long.
func (s *survivor) note(holder netip.AddrPort, calls int, took time.Duration) {
	if calls > fewCalls && took > shortSearch {
		s.mu.Lock()
		s.addr, s.at = holder, time.Now()
		s.mu.Unlock()
	} else if holder != s.get() {
		return
	}
	for range toldOfSurvivor {
		select {
		case s.answers <- holder:
		default:
		}
	}
}

// get returns the survivor, or the zero address.
func (s *survivor) get() netip.AddrPort {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.at) > survivorLife {
		return netip.AddrPort{}
	}
	return s.addr
}
