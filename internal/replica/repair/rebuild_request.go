package repair

import (
	"context"
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
)

const (
	// A shard's rebuild request is repeated no sooner than after
	// requestInterval, plus a second for each peer that it went to.
	requestInterval = time.Minute
	// maxRebuildRequests bounds the shards for which other peers' requests are
	// queued.
	maxRebuildRequests = 64
)

// requestRebuild asks other peers to rebuild a lost locator that this peer
// cannot store. It goes outward from the shard until eight hosts agree. A lost
// shard has no owner, so otherwise only the nearest peers would look after it,
// and they may all be full.
func (b *rebuilder) requestRebuild(ctx context.Context, lost item.Item) {
	a, table := holdings.RebuildRequest{Block: lost.Block, Shard: b.cfg.Sharding.Of(lost.Key)}, b.cfg.Table
	maps.DeleteFunc(b.requestedUntil, func(_ item.Shard, until time.Time) bool { return time.Now().After(until) })
	if _, resting := b.requestedUntil[a.Shard]; resting {
		return
	}
	peers := slices.DeleteFunc(table.Walk(b.cfg.Sharding.Point(a.Shard), table.Len()), func(e hint.Entry) bool { return e.Failing })
	helpers, asked := map[netip.Prefix]bool{}, 0
	for group := range slices.Chunk(peers, item.Copies) {
		if len(helpers) >= item.Copies || ctx.Err() != nil {
			break
		}
		group = slices.DeleteFunc(group, func(e hint.Entry) bool { return helpers[table.Host(e.Contact)] })
		errs := make([]error, len(group))
		atOnce(len(group), func(i int) {
			ctx, cancel := context.WithTimeout(ctx, routing.PingTimeout)
			defer cancel()
			errs[i] = holdings.Remote{Endpoint: b.cfg.Endpoint, Peer: group[i].Contact}.RequestRebuild(ctx, a)
		})
		for i, err := range errs {
			if asked++; err == nil {
				helpers[table.Host(group[i].Contact)] = true
			}
		}
	}
	b.requestedUntil[a.Shard] = time.Now().Add(requestInterval + time.Duration(asked)*time.Second)
}

// Serve implements [transport.Handler] for [holdings.TypeRebuild]. It only
// queues the block for the locator scan to check.
func (r *Repairer) Serve(_ context.Context, req transport.Request) transport.Response {
	if !req.Proved {
		return transport.Response{NeedProof: true}
	}
	if a, err := holdings.ParseRebuildRequest(req.Body); err != nil || r.rebuilder == nil || !r.rebuilder.acceptRequest(a) {
		return transport.Response{}
	}
	return transport.Response{Body: []byte{0}, Class: transport.Urgent}
}

// acceptRequest queues another peer's rebuild request, if the request is valid
// and this peer could act on it, and reports whether it did.
func (b *rebuilder) acceptRequest(a holdings.RebuildRequest) bool {
	if a.Block == 0 || a.Block >= b.service.horizon() || uint32(a.Shard) >= b.cfg.Sharding.Count() || !b.mayRebuild() || b.cfg.Store.Writable(1) != nil {
		return false
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	i := slices.IndexFunc(b.requests, func(old holdings.RebuildRequest) bool { return old.Shard == a.Shard })
	switch {
	case b.writeFailed, i < 0 && len(b.requests) >= maxRebuildRequests:
		return false
	case i < 0:
		b.requests = append(b.requests, a)
	default:
		b.requests[i] = a
	}
	b.suspectLoss()
	return true
}

// takeRequests removes and returns up to most of the queued rebuild requests,
// oldest first.
func (b *rebuilder) takeRequests(most int) []holdings.RebuildRequest {
	b.mu.Lock()
	defer b.mu.Unlock()
	n := min(most, len(b.requests))
	taken := slices.Clone(b.requests[:n])
	b.requests = slices.Delete(b.requests, 0, n)
	return taken
}

// alsoLost checks all queued rebuild requests, and returns the shards whose
// locators nobody delivers. Shards are mostly lost together, and one pass can
// rebuild them all.
func (b *rebuilder) alsoLost(ctx context.Context) (shards []item.Shard) {
	requests := b.takeRequests(maxRebuildRequests)
	errs := make([]error, len(requests))
	atOnce(len(requests), func(i int) {
		if head, err := b.head(ctx, requests[i].Block); err == nil {
			_, errs[i] = b.findUnavailable(ctx, b.lackingIn(head, requests[i].Shard))
		}
	})
	for i, a := range requests {
		if errs[i] != nil {
			shards = append(shards, a.Shard)
		}
	}
	return shards
}
