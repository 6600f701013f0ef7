package repair

import (
	"context"
	"net/netip"
	"slices"
	"sync"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/admit"
	"github.com/larchain/tracewell/internal/replica/holdings"
)

// An embargo keeps a group's items from a host while that proves that it has them. It has
// just listed them all, and could otherwise pass with the very copy that is about to go.
type embargo struct {
	host  netip.Prefix
	grain item.Grain
	group item.Shard
}

// embargoes are those of the proofs that are running. They are safe for concurrent use.
type embargoes struct {
	mu  sync.RWMutex
	all []embargo
}

func (es *embargoes) impose(e embargo) (lift func()) {
	es.mu.Lock()
	defer es.mu.Unlock()
	es.all = append(es.all, e)
	return func() {
		es.mu.Lock()
		defer es.mu.Unlock()
		i := slices.Index(es.all, e)
		es.all = slices.Delete(es.all, i, i+1)
	}
}

func (es *embargoes) any(applies func(embargo) bool) bool {
	es.mu.RLock()
	defer es.mu.RUnlock()
	return slices.ContainsFunc(es.all, applies)
}

// Guard returns a handler that says "not now" to a host which asks for what it is proving to this peer, and leaves the rest to h.
func (r *Repairer) Guard(h transport.Handler) transport.Handler {
	return transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
		switch {
		case !r.embargoes.any(func(e embargo) bool { return r.forbids(e, req) }):
			return h.Serve(ctx, req)
		case wire.Type(req.Body[0]) == wire.TypeRead:
			return transport.Response{Body: wire.Answer{Status: wire.StatusBusy}.Encode()}
		}
		return transport.Response{}
	})
}

func (r *Repairer) forbids(e embargo, req transport.Request) bool {
	if r.cfg.Table.Host(transport.Contact{Addr: req.From}) != e.host {
		return false
	}
	covers := func(key item.Key) bool { return e.grain.Group(r.cfg.Sharding.Of(key)) == e.group }
	if q, err := wire.DecodeRead(req.Body); err == nil {
		return covers(q.Key)
	}
	if pull, err := holdings.ParsePull(req.Body); err == nil {
		first, last := pull.Grain.Bounds(pull.Shard, e.grain)
		return first <= e.group && e.group <= last
	}
	keys, _ := admit.DecodePull(req.Body) // any other request names none
	return slices.ContainsFunc(keys, covers)
}
