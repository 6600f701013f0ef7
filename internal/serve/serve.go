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

	"github.com/larchain/tracewell/internal/fetch"
	"github.com/larchain/tracewell/internal/history"
	"github.com/larchain/tracewell/internal/item"
	"github.com/larchain/tracewell/internal/pointer"
	"github.com/larchain/tracewell/internal/routing"
	"github.com/larchain/tracewell/internal/transport"
	"github.com/larchain/tracewell/internal/wire"
)

// Config sets up a [Server].
type Config struct {
	Root *history.Root
	Log  *history.Log
	// Get returns a sound record from the peer's disk. Any error counts as not holding it.
	Get     func(item.Key) (*item.Record, error)
	Table   *routing.Table
	Fetcher *fetch.Fetcher
	Keeper  *pointer.Keeper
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
	s.withRecord(ctx, q, func(rec *item.Record) { resp = s.answer(q, req, rec) })
	resp.Class, resp.NoSpares = classOf(q), q.Bulk
	return resp
}

func classOf(q wire.Read) transport.Class {
	if q.Upkeep {
		return transport.Urgent // an audit that waits fails an honest peer
	}
	return transport.Client
}

func (s *Server) answer(q wire.Read, req transport.Request, rec *item.Record) transport.Response {
	a := s.directions(q, rec)
	var proof []byte
	var err error
	if rec == nil {
		s.missed(q, req.From.Addr())
	} else if q.From == 0 {
		proof, err = s.cfg.Log.Prove(rec.Block, rec.Stub, q.Known)
	}
	switch {
	case errors.Is(err, history.ErrBehind):
		a.Status = wire.StatusBehind
	case rec == nil || err != nil:
		a.Status, a.Contacts = wire.StatusNotHere, s.pointers(q)
	default:
		if s.admit(q, req, rec, len(proof), &a); a.Status == wire.StatusParts {
			return transport.Response{Body: q.AppendParts(a.Encode(), proof, q.Wanted(rec)), Ahead: q.ForCache && len(a.Contacts) > 0}
		}
	}
	return transport.Response{Body: a.Encode()}
}

// admit decides whether a read of an item that the peer holds gets the parts, an offer or "busy".
func (s *Server) admit(q wire.Read, req transport.Request, rec *item.Record, proofSize int, a *wire.Answer) {
	_, size := q.Sizes(q.Wanted(rec))
	size += proofSize
	speed, wait := s.cfg.Load()
	short := size < maxInline
	if a.Status = wire.StatusParts; !short && (q.Probe || q.Describe > 0 && wait > eagerWait) {
		a.Status = wire.StatusOffer
	}
	cost, wanted := size, 0
	if a.Status == wire.StatusOffer {
		cost = 0
	}
	if !short && q.Probe || q.Describe > 0 {
		a.Offer = wire.Offer{Speed: speed, Wait: wait}
		a.Offer.Sizes, wanted = q.Sizes(q.Described(rec))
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
		a.Contacts = s.ring.draw(s.cfg.Table, s.point(q.Key), load.radius)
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

// withRecord calls use with the item, or with nil, unless ctx ends first. Only a
// client's read is answered from the cache, or fills it.
func (s *Server) withRecord(ctx context.Context, q wire.Read, use func(*item.Record)) {
	rec := s.cached(q)
	if rec == nil && q.Key.Kind == item.Bundle {
		select {
		case s.reading <- struct{}{}:
			defer func() { <-s.reading }()
		case <-ctx.Done():
			return
		}
		rec = s.cached(q) // another of a crowd may have read it meanwhile
	}
	if rec == nil {
		rec = s.read(q)
	}
	use(rec)
}

func (s *Server) cached(q wire.Read) *item.Record {
	if q.Upkeep {
		return nil
	}
	return s.cache.get(q.Key, q.To)
}

func (s *Server) read(q wire.Read) *item.Record {
	rec, err := s.cfg.Get(q.Key)
	if err != nil {
		return nil
	}
	if !q.Upkeep && q.Key.Kind == item.Bundle {
		s.cache.put(rec, item.MaxParts, keepForRead)
	}
	return rec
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
		s.cache.put(it.Pack(result.Header.Stub(), item.Blob.Pack), parts, keepWhileAsked)
	}
	s.demand.filled(key, err == nil || errors.Is(err, context.DeadlineExceeded))
}

func (s *Server) point(key item.Key) uint64 { return s.sharding.Point(s.sharding.Of(key)) }
