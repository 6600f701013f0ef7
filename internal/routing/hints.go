package routing

import (
	"github.com/larchain/tracewell/internal/hint"
	"github.com/larchain/tracewell/internal/transport"
)

// Hint returns what this peer says of itself.
func (m *Member) Hint() hint.Hint {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.own
}

// SetStanding says whether this peer holds the shards that it should, and
// whether it keeps mirrors. Until it is called, the peer is settled and keeps none.
func (m *Member) SetStanding(settled, mirrors bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.own.Settled, m.own.Mirrors = settled, mirrors
}

// SetFailing says whether this peer has itself found that another does not deliver.
func (m *Member) SetFailing(c transport.Contact, failing bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.failing.Delete(c); failing {
		m.failing.Put(c, struct{}{})
	}
	m.described(c, m.table.Hint(c))
}

// described takes in a peer's word on itself. The caller holds m.mu.
func (m *Member) described(c transport.Contact, h hint.Hint) {
	_, h.Failing = m.failing.Get(c)
	m.table.SetHint(c, h)
}
