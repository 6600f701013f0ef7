package serve

import (
	"math/rand/v2"
	"net/netip"

	"github.com/larchain/tracewell/internal/item"
	"github.com/larchain/tracewell/internal/placement"
	"github.com/larchain/tracewell/internal/routing"
	"github.com/larchain/tracewell/internal/transport"
	"github.com/larchain/tracewell/internal/wire"
)

// notes is how many holders of a bundle each holder of a locator tells. Together they still reach all.
const notes = item.Copies / 2

// introduction passes a locator's reader on to some likely holders of its block.
func (s *Server) introduction(ticket transport.Ticket, block uint64) transport.Introduction {
	q := wire.Introduced(block)
	nearest := s.cfg.Table.Nearest(s.point(q.Key), 2*item.Copies)
	holders := placement.Choose(nearest, item.Copies, s.cfg.Table.Host, func(transport.Contact) bool { return true })
	rand.Shuffle(len(holders), func(i, j int) { holders[i], holders[j] = holders[j], holders[i] })
	return transport.Introduction{Ticket: ticket, Body: q.Encode(), To: holders[:min(len(holders), notes)]}
}

// mayIntroduce reports whether to heed a peer that passes a client on.
func (s *Server) mayIntroduce(via transport.Contact, client netip.AddrPort) bool {
	return s.cfg.Table.Has(via) && routing.MayName(via.Addr, client) && !s.Loaded()
}

// introduced returns an offer for a client that another peer has passed on, or
// nil. It counts no demand and names no caches: the client's own probe follows.
func (s *Server) introduced(q wire.Read, rec *item.Record) []byte {
	if rec == nil {
		return nil
	}
	offer := wire.Offer{}
	offer.Speed, offer.Wait = s.cfg.Load()
	for _, part := range q.Wanted(rec) {
		offer.Sizes = append(offer.Sizes, len(part.Data)) // a client that is introduced has most blobs
	}
	return wire.Answer{Status: wire.StatusOffer, Offer: offer}.Encode()
}
