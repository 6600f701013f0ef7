package membership

import (
	"net/netip"
	"slices"

	"github.com/larchain/tracewell/internal/overlay/transport"
)

// Any host can ask for any peer to be pinged, and an invented one keeps its ping's place for seconds.
// So a host has pingsPerHost places, and up to waitingPerHost more of its peers wait for those.
const pingsPerHost, waitingPerHost = 4, 128

// An asker is a host that has asked for peers to be known.
type asker struct {
	host    netip.Prefix
	pings   int
	waiting []transport.Contact
}

// calledBy pings a peer that a host asks to be known, in that host's turn.
func (r *roster) calledBy(host netip.Prefix, c transport.Contact) {
	by := r.askers[host]
	if by == nil {
		by = &asker{host: host}
		r.askers[host] = by
	}
	if len(by.waiting) < waitingPerHost && !slices.Contains(by.waiting, c) {
		by.waiting = append(by.waiting, c)
	}
	r.pingFor(by)
}

// pingFor fills a host's places, and forgets the host if they stay empty.
func (r *roster) pingFor(by *asker) {
	for ; by.pings < pingsPerHost && len(by.waiting) > 0; by.waiting = by.waiting[1:] {
		c := by.waiting[0]
		if p := r.peers[c]; p != nil && p.busy {
			p.again, p.rumoured = by.host, false // that ping may have left before the peer was up, and it will not ask again for minutes
		} else if r.ping(c); r.peers[c] != nil && r.peers[c].busy {
			r.peers[c].askedBy, by.pings = by, by.pings+1
		}
	}
	if by.pings == 0 {
		delete(r.askers, by.host)
	}
}
