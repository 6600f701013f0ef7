package plan

import (
	"net/netip"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
)

// Behind takes a holder whose proof stops short of the pin for one that has said that it is behind: the search
// goes on to others, and asks it again later. It returns the calls to stop.
func (p *Planner) Behind(addr netip.AddrPort, now time.Time) []CallID {
	q := p.learn(Peer{Contact: transport.Contact{Addr: addr}})
	p.rest(q, busy, now)
	p.search.widen()
	return p.drop(func(c *call) bool { return c.peer == q })
}
