// Package serve answers reads, and spreads the items that many clients want.
//
// Nobody is recruited by message. A holder whose link cannot keep up names
// the next nearest peers in its answers: as many as the crowd needs, and more
// while the load stays too high. Any peer that is often asked for an item which it
// lacks fetches and verifies the parts asked for, and keeps them in memory while
// they are wanted. So a cache trusts nobody, and shrinks by itself.
package serve

import (
	"context"
	"errors"
	"net/netip"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/pointer"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/store"
)

// Config sets up a [Server].
type Config struct {
	Root *history.Root
	Log  *history.Log
	// View reads the peer's disk. Any error counts as not holding the item.
	View    View
	Table   *routing.Table
	Fetcher *fetch.Fetcher
	Keeper  *pointer.Keeper
	// Self returns the peer's own hint.
	Self func() hint.Hint
	// Load is the endpoint's method of that name.
	Load func() (speed int, wait time.Duration)
}

const (
	// maxInline is the longest reply with parts that a probe gets.
	maxInline = 3300
	// Past eagerWait of queue, a read that has seen no offer gets one instead of its parts:
	// in about that time its asker can turn to another holder.
	eagerWait = 40 * time.Millisecond
	// Past loadedWait of queue, answers name caches. Past shedWait, new reads are turned away.
	loadedWait = 60 * time.Millisecond
	shedWait   = 400 * time.Millisecond
	// While an item is being spread, its clients are turned away sooner. That leaves
	// the link to the caches, each of which will serve many.
	spreadWait = 120 * time.Millisecond
	// parallelReads is how many bundles from the disk are in hand at once.
	parallelReads = 3
)

// A Server is the handler for wire.TypeRead. It is safe for concurrent use.
type Server struct {
	cfg      Config
	sharding item.Sharding
	cache    *cache
	demand   *demand
	ring     ring
	reading  chan struct{} // has a value for each bundle in hand

	ctx   context.Context
	stop  context.CancelFunc
	tasks sync.WaitGroup
}

// New returns a server. Close it after the endpoint.
func New(cfg Config) *Server {
	s := &Server{cfg: cfg, sharding: item.Sharding(cfg.Root.ShardBits), cache: newCache(), demand: newDemand()}
	s.reading = make(chan struct{}, parallelReads)
	s.ctx, s.stop = context.WithCancel(context.Background())
	return s
}

// Close waits for the copies that are being fetched, and empties the cache.
func (s *Server) Close() {
	s.stop()
	s.tasks.Wait()
	s.cache.close()
}

// Loaded reports whether clients are waiting for the peer's link.
func (s *Server) Loaded() bool {
	_, wait := s.cfg.Load()
	return wait > loadedWait
}

// Serve implements [transport.Handler].
func (s *Server) Serve(ctx context.Context, req transport.Request) transport.Response {
	q, err := wire.DecodeRead(req.Body)
	if err != nil {
		return transport.Response{}
	}
	var resp transport.Response
	if view, done := s.source(ctx, q); view != nil {
		defer done()
		resp = s.answer(q, req, view)
	}
	resp.Class, resp.NoSpares = classOf(q), q.Bulk
	return resp
}

func classOf(q wire.Read) transport.Class {
	if q.Upkeep {
		return transport.Urgent // an audit that waits fails an honest peer
	}
	return transport.Client
}

func (s *Server) answer(q wire.Read, req transport.Request, view View) (resp transport.Response) {
	parts := store.Want{From: q.From, To: q.To, Skip: q.Has}
	first := parts
	first.Sized = max(q.To, q.Describe)
	// A read that is likely to get an offer or "busy" costs the disk only the sizes.
	_, wait := s.cfg.Load()
	likely := q.Key.Kind != item.Bundle || !q.Probe && wait <= eagerWait
	if !likely {
		first.From, first.To = 0, 0
	}
	held := false
	_ = view(q.Key, first, func(rec *item.Record, sizes []int) {
		var proof []byte
		var err error
		if q.From == 0 {
			proof, err = s.cfg.Log.Prove(rec.Block, rec.Stub, q.Known)
		}
		a := s.directions(q, rec)
		if held = true; errors.Is(err, history.ErrBehind) {
			a.Status = wire.StatusBehind
		} else if err != nil {
			a.Status, a.Contacts = wire.StatusNotHere, s.pointers(q)
			// Peers that have nothing to do with a key are how a client tells overload from a crowd's pretence of it.
			if speed, wait := s.cfg.Load(); wait > loadedWait && !q.Upkeep {
				a.Offer = wire.Offer{Speed: speed, Wait: wait}
			}
		} else {
			s.admit(q, req, wire.Framed(rec.Parts, sizes), len(proof), &a)
		}
		send := func(rec *item.Record, _ []int) {
			resp = transport.Response{Body: q.AppendParts(a.Encode(), proof, q.Wanted(rec)), Ahead: q.ForCache && len(a.Contacts) > 0}
		}
		switch {
		case a.Status != wire.StatusParts:
			resp.Body = a.Encode()
		case likely:
			send(rec, nil)
		default:
			held = view(q.Key, parts, send) == nil
		}
	})
	if !held {
		s.missed(q, req.From.Addr())
		a := s.directions(q, nil)
		a.Status, a.Contacts = wire.StatusNotHere, s.pointers(q)
		// Peers that have nothing to do with a key are how a client tells overload from a crowd's pretence of it.
		if speed, wait := s.cfg.Load(); wait > loadedWait && !q.Upkeep {
			a.Offer = wire.Offer{Speed: speed, Wait: wait}
		}
		resp.Body = a.Encode()
	}
	return resp
}

func sum(sizes []int) (total int) {
	for _, size := range sizes {
		total += size
	}
	return total
}

// admit decides whether a read of an item that the peer holds gets the parts, an
// offer or "busy". sizes are those of the parts that an offer would describe.
func (s *Server) admit(q wire.Read, req transport.Request, sizes []int, proofSize int, a *wire.Answer) {
	size := proofSize + sum(sizes[min(q.From, len(sizes)):min(q.To, len(sizes))])
	speed, wait := s.cfg.Load()
	short := size < maxInline || q.Key.Kind == item.Locator
	if a.Status = wire.StatusParts; !short && (q.Probe || q.Describe > 0 && wait > eagerWait) {
		a.Status = wire.StatusOffer
	}
	cost, wanted := size, 0
	if a.Status == wire.StatusOffer {
		cost = 0
	}
	if !short && q.Probe || q.Describe > 0 {
		a.Offer, wanted = wire.Offer{Speed: speed, Wait: wait, Sizes: sizes}, sum(sizes)
	}
	refused := false
	if !q.Upkeep {
		if short && q.Probe {
			wanted = size
		}
		if q.ForCache {
			wanted = 0
		}
		load := s.demand.serving(q.Key, wanted, cost, speed, wait > loadedWait)
		a.Contacts = s.ring.draw(s.cfg.Table, s.cfg.Self, s.point(q.Key), load.radius)
		patience := shedWait
		if load.radius > 0 && !q.ForCache {
			patience = spreadWait
		}
		// A short reply skips the queue, so only its own item's share of the link can rule it out.
		refused = short && load.overShare && !q.ForCache || !short && wait > patience
	}
	if refused || !short && cost > 0 && !req.Claim(cost, classOf(q)) {
		if a.Status, a.Offer = wire.StatusBusy, (wire.Offer{}); !q.Upkeep {
			s.demand.refund(q.Key, cost)
		}
	}
}

// source returns where a read is answered from, and what to call afterwards; or
// nil if ctx ends first. Only a client's read is answered from the cache.
func (s *Server) source(ctx context.Context, q wire.Read) (view View, done func()) {
	if !q.Upkeep {
		if rec := s.cache.get(q.Key, q.To); rec != nil {
			return ViewOf(func(item.Key) (*item.Record, error) { return rec, nil }), func() {}
		}
	}
	if q.Key.Kind != item.Bundle {
		return s.cfg.View, func() {}
	}
	select {
	case s.reading <- struct{}{}:
		return s.cfg.View, func() { <-s.reading }
	case <-ctx.Done():
		return nil, nil
	}
}

// missed counts a client's read of an item that the peer lacks, and fetches one that many want.
func (s *Server) missed(q wire.Read, asker netip.Addr) {
	if q.Upkeep || q.ForCache { // or each search for a cache would set off more
		return
	}
	if parts := s.demand.missed(q.Key, q.To, asker); parts > 0 {
		s.tasks.Go(func() { s.fill(q.Key, parts) })
	}
}

// fillTimeout bounds the fetch of a copy for the cache.
const fillTimeout = 4 * time.Second

func (s *Server) fill(key item.Key, parts int) {
	ctx, cancel := context.WithTimeout(s.ctx, fillTimeout)
	defer cancel()
	result, err := s.cfg.Fetcher.Get(ctx, fetch.Want{Key: key, Parts: parts, ForCache: true})
	if err == nil {
		it := item.Item{Key: key, Block: result.Header.Number(), Parts: result.Parts}
		if len(it.Parts) == result.Check.Parts() {
			parts = item.MaxParts
		}
		s.cache.put(it.Pack(result.Header.Stub(), item.Blob.Pack), parts)
	}
	s.demand.filled(key, err == nil || errors.Is(err, context.DeadlineExceeded))
}

func (s *Server) point(key item.Key) uint64 { return s.sharding.Point(s.sharding.Of(key)) }
