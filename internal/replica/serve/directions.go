package serve

import (
	"github.com/larchain/tracewell/internal/overlay/peerselect"
	"github.com/larchain/tracewell/internal/overlay/pointer"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
)

// directions returns an answer with the lists of peers that a read asks for. rec is the item, or nil.
func (s *Server) directions(q wire.Read, rec *item.Record) (a wire.Answer) {
	switch t := s.cfg.Table; {
	case q.Onward && rec != nil && q.Key.Kind == item.Locator:
		a.Shortlist = peerselect.Shortlist(t, s.point(item.BundleKey(rec.Block)))
	case q.Referral:
		point := s.point(q.Key)
		a.Shortlist, a.Members = peerselect.Shortlist(t, point), peerselect.Members(t, point, t.Size())
		a.Keepers = pointer.Keepers(t, s.sharding, s.sharding.Of(q.Key))
	}
	if len(a.Shortlist) > 0 {
		a.Place = s.cfg.Self().Place
	}
	return a
}

// pointers returns the far holders that have told this peer of an item's shard.
func (s *Server) pointers(q wire.Read) []transport.Contact {
	return s.cfg.Keeper.Lookup(pointer.Lookup{Shard: s.sharding.Of(q.Key), All: true}).Holders
}
