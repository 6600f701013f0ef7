package holdings

import (
	"context"
	"time"

	"github.com/larchain/tracewell/internal/history"
	"github.com/larchain/tracewell/internal/item"
	"github.com/larchain/tracewell/internal/store"
	"github.com/larchain/tracewell/internal/transport"
	"github.com/larchain/tracewell/internal/wire"
)

const (
	// maxLists bounds the lists that read the disk at once.
	maxLists = 4
	// pullBacklog is how much of the link's time replies to pulls may have
	// booked when the next is read. More would only take memory, and hold up
	// the audits by which this peer keeps its place.
	pullBacklog = time.Second
)

// A Server answers requests of [TypeList] and [TypePull] from a store.
type Server struct {
	store *store.Store
	log   *history.Log
	load  func() (speed int, wait time.Duration)
	lists chan struct{}
	// turn is held by the pull that is next, and guards linkFree: when the
	// replies so far will have been sent.
	turn     chan struct{}
	linkFree time.Time
}

// NewServer returns a server of a store, whose stubs the log completes. load
// is [transport.Endpoint.Load].
func NewServer(s *store.Store, log *history.Log, load func() (int, time.Duration)) *Server {
	return &Server{store: s, log: log, load: load, lists: make(chan struct{}, maxLists), turn: make(chan struct{}, 1)}
}

// Serve implements [transport.Handler].
func (s *Server) Serve(ctx context.Context, req transport.Request) transport.Response {
	if !req.Proved {
		return transport.Response{NeedProof: true} // a forged source must not cost reads of the disk
	}
	if slice, err := parseList(req.Body); err == nil {
		return inTurn(ctx, s.lists, func() transport.Response { return s.list(slice) })
	}
	if pull, err := ParsePull(req.Body); err == nil {
		return inTurn(ctx, s.turn, func() transport.Response { return s.pull(ctx, pull) })
	}
	return transport.Response{}
}

func inTurn(ctx context.Context, slots chan struct{}, answer func() transport.Response) transport.Response {
	select {
	case slots <- struct{}{}:
		defer func() { <-slots }()
		return answer()
	case <-ctx.Done():
		return transport.Response{}
	}
}

func (s *Server) list(slice Slice) transport.Response {
	l, err := list(s.store, slice)
	if err != nil {
		return transport.Response{}
	}
	return transport.Response{Body: l.append(nil, slice), Class: transport.Urgent}
}

func (s *Server) pull(ctx context.Context, p Pull) transport.Response {
	select {
	case <-time.After(time.Until(s.linkFree.Add(-pullBacklog))):
	case <-ctx.Done():
		return transport.Response{}
	}
	resp := transport.Response{Body: s.items(p), Class: transport.Background}
	if p.Urgent {
		resp.Class = transport.Urgent
	}
	if now := time.Now(); s.linkFree.Before(now) {
		s.linkFree = now
	}
	speed, _ := s.load()
	s.linkFree = s.linkFree.Add(time.Duration(len(resp.Body)) * time.Second / time.Duration(speed))
	return resp
}

// items returns the reply to a pull. It leaves out what it cannot read or
// prove, so a bad disk makes a reply short and never wrong.
func (s *Server) items(p Pull) []byte {
	const leastItem = 64 // bytes in the store
	w := wire.NewItemWriter(p.Have)
	size := 0
	for _, blocks := range p.Blocks {
		entries, err := s.store.List(p.Shard, p.Kind, blocks, (2*PullSize-size)/leastItem)
		if err != nil {
			break
		}
		for _, e := range entries {
			if size += e.Size; len(w.Bytes()) > 0 && size > 2*PullSize {
				return w.Bytes()
			}
			s.add(w, e.Key)
		}
	}
	return w.Bytes()
}

func (s *Server) add(w *wire.ItemWriter, key item.Key) {
	rec, err := s.store.Get(key)
	if err != nil {
		return
	}
	if stub, err := s.log.Complete(rec.Block, rec.Stub); err == nil {
		w.Add(rec, stub)
	}
}
