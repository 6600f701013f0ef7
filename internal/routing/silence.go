package routing

import (
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/beat"
	"github.com/larchain/tracewell/internal/recent"
	"github.com/larchain/tracewell/internal/transport"
)

const (
	// grace is how long a peer that has fallen silent stays in the table. Others
	// copy that table, so a restart or a short partition must leave no hole in it.
	grace = 90 * time.Second
	// silentFor is how long hearsay cannot have a silent peer pinged again.
	silentFor = 2 * time.Minute
	// maxLost bounds the peers that are tried again, in case a partition hid them.
	maxLost = 32
)

// A silence is a run of failed pings.
type silence struct {
	first, last time.Time
	// heard says that the peer lived until then, and final that it has been dropped.
	heard, final bool
	key          transport.PublicKey // if heard
}

func newSilent() *recent.Map[transport.Contact, silence] {
	return recent.New[transport.Contact, silence](512)
}

// Silent reports whether a peer has failed its latest ping, and when that run of failures began.
func (m *Member) Silent(c transport.Contact) (since time.Time, silent bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	s, silent := m.silent.Get(c)
	return s.first, silent
}

// Lost reports whether a peer is silent, and had answered until then.
func (m *Member) Lost(c transport.Contact) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	s, _ := m.silent.Get(c)
	return s.heard
}

// The methods below run with m.mu held.

// givenUp reports whether a peer has been dropped so lately that others still name it.
func (m *Member) givenUp(c transport.Contact) bool {
	s, _ := m.silent.Get(c)
	return s.final && time.Since(s.last) < silentFor
}

// drop forgets a peer that has itself said that it is not to be found at an address.
func (m *Member) drop(c transport.Contact) {
	s, again := m.silent.Get(c)
	if s.last, s.final = time.Now(), true; !again {
		s.first = s.last
		beat.Signal(m.changed)
	}
	m.silent.Put(c, s)
	m.table.Remove(c)
	if m.isLive(c) {
		delete(m.live, c.ID)
	}
	m.lost = slices.DeleteFunc(m.lost, func(l transport.Contact) bool { return l == c })
}

func (m *Member) failed(c transport.Contact) {
	s, again := m.silent.Get(c)
	if s.last = time.Now(); !again {
		if s.first, s.heard = s.last, m.isLive(c); s.heard {
			s.key = m.live[c.ID].Key
		}
		beat.Signal(m.changed)
	}
	// One that never answered is probably a liar's invention, unless neighbours are falling silent too.
	invented := again && !s.heard && time.Since(m.lostAt) > grace
	s.final = s.final || invented || s.last.Sub(s.first) >= grace
	if m.silent.Put(c, s); s.final {
		m.table.Remove(c)
	}
	switch {
	case m.isLive(c):
		delete(m.live, c.ID)
		m.lostAt = s.last
		m.lost = append(m.lost[max(0, len(m.lost)+1-maxLost):], c)
	case !again && !m.crowded():
		// The first packets on a path can take seconds, so a stranger gets a second ping.
		m.suggest([]transport.Contact{c}, true)
	}
}

// found ends a peer's silence. If a partition has healed, the others are back too.
func (m *Member) found(c transport.Contact) {
	s, _ := m.silent.Get(c)
	m.silent.Delete(c)
	i := slices.Index(m.lost, c)
	if i < 0 {
		return
	}
	if m.lost = slices.Delete(m.lost, i, i+1); m.crowded() {
		return
	}
	if s.final {
		m.silent = newSilent()
	}
	m.suggest(m.lost, true)
}
