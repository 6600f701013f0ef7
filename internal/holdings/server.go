package holdings

import (
	"context"

	"github.com/larchain/tracewell/internal/history"
	"github.com/larchain/tracewell/internal/item"
	"github.com/larchain/tracewell/internal/store"
	"github.com/larchain/tracewell/internal/transport"
	"github.com/larchain/tracewell/internal/wire"
)

// maxReading bounds the lists and pulls that read the disk at once.
const maxReading = 4

// A Server answers requests of [TypeList] and [TypePull] from a store.
type Server struct {
	store   *store.Store
	log     *history.Log
	reading chan struct{}
}

// NewServer returns a server of a store, whose stubs the log completes.
func NewServer(s *store.Store, log *history.Log) *Server {
	return &Server{store: s, log: log, reading: make(chan struct{}, maxReading)}
}

// Serve implements [transport.Handler].
func (s *Server) Serve(ctx context.Context, req transport.Request) transport.Response {
	if !req.Proved {
		return transport.Response{NeedProof: true} // a forged source must not cost reads of the disk
	}
	select {
	case s.reading <- struct{}{}:
		defer func() { <-s.reading }()
	case <-ctx.Done():
		return transport.Response{}
	}
	if slice, err := parseList(req.Body); err == nil {
		if l, err := list(s.store, slice); err == nil {
			return transport.Response{Body: l.append(nil, slice), Class: transport.Urgent}
		}
	} else if pull, err := ParsePull(req.Body); err == nil {
		resp := transport.Response{Body: s.items(pull), Class: transport.Background}
		if pull.Urgent {
			resp.Class = transport.Urgent
		}
		return resp
	}
	return transport.Response{}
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
