package membership

import (
	"time"

	"github.com/larchain/tracewell/internal/overlay/wire"
)

// CaughtUp reports whether this peer's table can stand for the network. After a start, that takes answers from
// three quarters as many peers as its address book has. Those that are still missing after the grace count as gone.
func (m *Member) CaughtUp() bool {
	if m.Reach() == wire.Unchecked {
		return false
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	wanted := max(3*len(m.cfg.Known)/4, 1)
	if time.Since(m.started) > grace {
		wanted = 1
	}
	for _, p := range m.peers {
		if p.state == live {
			if wanted--; wanted == 0 {
				return true
			}
		}
	}
	return false
}
