package membership

import (
	"context"
	"errors"
	"time"

	"github.com/larchain/tracewell/internal/overlay/reach"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

// maxChecks by dialers run at once, which gets through a holder's partners in about 10 s.
const maxChecks = 4

// Count says that a watched peer's copies are counted. Dialers try it from
// then on, and while they cannot reach it, it is among the [Member.Guests].
func (m *Member) Count(c transport.Contact) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if p := m.peers[c]; p != nil && !p.counted {
		p.counted = true
		m.pingUnlessStrained(c)
	}
}

// CheckReach is [reach.Dialers.Check], for a caller that cannot act before it knows.
func (m *Member) CheckReach(ctx context.Context, c routing.Caller, peer transport.Contact) error {
	return m.dialers.Check(ctx, c, peer)
}

// checkReachIfDue has dialers test a counted peer that has just answered a ping, unless they have lately.
func (m *Member) checkReachIfDue(ctx context.Context, c routing.Caller, p *peer) {
	m.mu.Lock()
	due := p.counted && p.state == live && !m.strained() && m.checks < maxChecks && time.Since(p.checked) > reach.LongestMemory
	if due {
		m.checks, p.checked = m.checks+1, time.Now()
	}
	if m.mu.Unlock(); !due {
		return
	}
	hidden := errors.Is(m.dialers.Check(ctx, c, p.Contact), reach.ErrHidden)
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.checks--; hidden != p.hidden {
		p.hidden = hidden
		m.changed()
	}
}
