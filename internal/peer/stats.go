package peer

import (
	"cmp"
	"net/netip"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/repair"
	"github.com/larchain/tracewell/internal/storage/store"
)

// Stats describes a peer at one moment.
type Stats struct {
	Contact transport.Contact
	Started time.Time
	// Reach says whether strangers can call the peer at Outside, the address that it last tried.
	Reach   wire.Reach
	Outside netip.AddrPort
	// Advertised is the address that it has been told to use, if any.
	Advertised netip.AddrPort
	// Twin is the address of another peer that runs with the same identity, if one does.
	Twin netip.AddrPort
	// Unanchored says that the peer does not count, since its key does not yet fit its address.
	Unanchored bool
	// Rival is the address of a peer that counts for its host in its stead, if one does.
	Rival netip.AddrPort
	// CheckAt is the earliest that it checks, if it was unreachable when it last ran.
	CheckAt time.Time
	// Peers counts those in the table, and Neighbours those that answer its pings.
	Peers, Neighbours int
	// LogSize is the number of blocks that it can prove, or 0 until it has caught up.
	LogSize uint64
	// ReadableBelow is under LogSize if the root file lacks the rules for the blocks from there on.
	ReadableBelow uint64
	// LogFault is why its history cannot be saved, or nil.
	LogFault error
	// Unprovable counts the blocks of items that it has failed to prove, since its history has lost their hashes.
	Unprovable uint64
	// Loaded says that clients are waiting for its link.
	Loaded bool

	Store     store.Stats
	Repair    repair.Stats
	Transport transport.Stats
}

// Stats returns how the peer stands, without reading its disk.
func (p *Peer) Stats() Stats {
	s := p.now()
	var rival netip.AddrPort
	if rivals := s.table.Rivals(); len(rivals) > 0 {
		rival = rivals[0].Addr
	}
	addr := s.reachableAddr()
	return Stats{
		Unanchored:    addr.IsValid() && p.root.Hosts.Enforced() && !fits(p.root, s.key, addr),
		Rival:         rival,
		Contact:       s.contact,
		Started:       p.started,
		Reach:         s.member.Reach(),
		Outside:       s.member.Addr(),
		Advertised:    p.advertised(),
		Twin:          *cmp.Or(s.twin.Load(), &netip.AddrPort{}),
		CheckAt:       p.checkAt,
		Peers:         s.table.Len(),
		Neighbours:    len(s.member.Neighbours()),
		LogSize:       p.log.Size(),
		ReadableBelow: item.ReadableBelow(p.verifier),
		LogFault:      p.log.Fault(),
		Unprovable:    p.log.Unprovable().Len(),
		Loaded:        s.reads.Loaded(),
		Store:         p.store.Stats(),
		Repair:        s.service.Stats(),
		Transport:     s.traffic(),
	}
}

// traffic counts from the peer's start, so that it never falls.
func (s *session) traffic() transport.Stats {
	t := s.endpoint.Stats()
	return transport.Stats{Sent: t.Sent + s.earlier.Sent, Received: t.Received + s.earlier.Received, SentToClients: t.SentToClients + s.earlier.SentToClients}
}
