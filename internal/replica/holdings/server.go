package holdings

import (
	"context"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/store"
)

// maxLists bounds the lists, and requests for blobs, that read the disk at once, and maxShows the showings.
const maxLists, maxShows = 4, 2

// Types lists the requests that a [Server] serves.
var Types = []wire.Type{TypeList, TypePull, TypeShow, wire.TypeBlobs}

// A Planner is the part of repair that a [Server] consults. No method may block.
type Planner interface {
	// Demand adds to a pull what is known of its shard and its sender.
	Demand(Pull, netip.AddrPort) Demand
	// Rescuing is told each new [Uplink.Rescues].
	Rescuing(Rescues)
}

// A Server answers requests from a store.
type Server struct {
	store        *store.Store
	log          *history.Log
	line         *transport.Endpoint
	planner      Planner
	lists, shows chan struct{}
	turn         chan struct{} // is held by the pull that is being read

	mu     sync.Mutex // guards uplink
	uplink Uplink
	// rescueUntil is when the line will have sent the last copies that it is booked for, in Unix nanoseconds.
	rescueUntil atomic.Int64
}

// NewServer returns a server of a store, whose stubs the log completes. It answers on line.
func NewServer(s *store.Store, log *history.Log, line *transport.Endpoint, planner Planner) *Server {
	return &Server{
		store: s, log: log, line: line, planner: planner,
		lists: make(chan struct{}, maxLists), shows: make(chan struct{}, maxShows), turn: make(chan struct{}, 1),
	}
}

// Serve implements [transport.Handler].
func (s *Server) Serve(ctx context.Context, req transport.Request) transport.Response {
	if !req.Proved {
		return transport.Response{NeedProof: true} // a forged source must not cost reads of the disk
	}
	if section, grain, err := parseList(req.Body); err == nil {
		return inTurn(ctx, s.lists, func() transport.Response { return s.list(section, grain, req.From) })
	}
	if pull, err := ParsePull(req.Body); err == nil {
		return inTurn(ctx, s.turn, func() transport.Response { return s.pull(pull, req.From) })
	}
	if c, err := parseChallenge(req.Body); err == nil && c.nonce.isFor(s.line.ID()) {
		return inTurn(ctx, s.shows, func() transport.Response { return s.show(c) })
	}
	if blobs, err := wire.DecodeBlobs(req.Body); err == nil {
		// The asker can check nothing of its batch without them, so they must not wait behind it.
		return inTurn(ctx, s.lists, func() transport.Response { return s.code(blobs, req) })
	}
	return transport.Response{}
}

func (s *Server) code(q wire.Blobs, req transport.Request) transport.Response {
	read := 0
	reply := q.Reply(func(hash item.BlobHash) (item.PackedBlob, error) {
		read++
		return s.store.Blob(hash)
	})
	s.mu.Lock()
	defer s.mu.Unlock()
	class := s.topClass()
	if demand, ok := s.uplink.SendCode(time.Now(), req.Speed, req.From, len(reply), read < len(q) || len(q) == wire.MaxBlobsAsked); ok {
		class = max(class, classOf(demand, s.line.Queued()))
	}
	return transport.Response{Body: reply, Class: class}
}

// classOf returns that of the reply to a pull. Its listings and its code go no lower.
func classOf(d Demand, queue transport.Queue) transport.Class {
	switch {
	case d.Mirror:
		return transport.Mirror
	// A scarce shard's pull meets a client as often as clients fill the line. So it gives
	// way to the usual few, and goes ahead of a flood that would starve it.
	case d.Copies <= 1, d.Copies < item.Quorum && queue.In(transport.Client) > 0:
		return transport.LastCopy
	case d.Copies < item.Quorum:
		return transport.Urgent
	}
	return transport.Background
}

// queuedAhead returns the bytes that a reply of a class must wait for. Audits pile up behind a flood, and a rescue passes both.
func queuedAhead(class transport.Class, queue transport.Queue) int {
	if class == transport.LastCopy && queue.In(transport.Client) > 0 {
		return queue.In(class)
	}
	return queue.Upkeep()
}

// topClass returns that of the small replies on which pulls wait. It is the highest that a pull is being sent in.
func (s *Server) topClass() transport.Class {
	if time.Now().UnixNano() < s.rescueUntil.Load() {
		return transport.LastCopy
	}
	return transport.Urgent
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

func (s *Server) list(section Section, grain item.Grain, from netip.AddrPort) transport.Response {
	groups, ok := s.groups(grain)
	if !ok {
		return transport.Response{}
	}
	l, err := list(groups, section)
	if err != nil {
		return transport.Response{}
	}
	demand := s.planner.Demand(Pull{Shard: section.Shard, Grain: grain}, from)
	return transport.Response{Body: l.append(nil, section), Class: max(s.topClass(), classOf(demand, s.line.Queued()))}
}

func (s *Server) pull(p Pull, from netip.AddrPort) transport.Response {
	groups, ok := s.groups(p.Grain)
	if !ok {
		return transport.Response{}
	}
	speed, _ := s.line.Load()
	demand := s.planner.Demand(p, from)
	queue := s.line.Queued()
	class := classOf(demand, queue)
	s.mu.Lock()
	if puller, ok := s.uplink.Displaced(time.Now(), speed, s.line.QueuedFor(s.uplink.pullers()).Upkeep(), demand); ok && demand.distrusts(puller) {
		s.line.Withdraw(puller, transport.LastCopy)
	} else if ok {
		s.line.Withdraw(puller, transport.Background)
	}
	// Others' audits must not pass for a reply that has broken off.
	queued := min(queuedAhead(class, queue), s.line.QueuedFor(s.uplink.pullers()).Upkeep())
	admitted := s.uplink.Admit(time.Now(), speed, queued, demand)
	s.mu.Unlock()
	if !admitted {
		return transport.Response{}
	}
	w := s.items(groups, p)
	reply, blobBytes := w.Bytes(), w.NamedSize()
	s.mu.Lock()
	defer s.mu.Unlock()
	if demand.Bookmarks = w.Resumed; len(w.Resumed) < len(p.Bookmarks) { // only a true one earns a rank
		admitted = s.uplink.Admit(time.Now(), speed, queued, demand)
	}
	if !admitted || !s.uplink.Affords(time.Now(), speed, demand, len(reply)+blobBytes) {
		return transport.Response{}
	}
	s.uplink.Book(time.Now(), speed, demand, len(reply)+blobBytes)
	if s.uplink.NameCode(blobBytes); class == transport.LastCopy {
		s.rescueUntil.Store(s.uplink.drained(speed).Add(backlog).UnixNano())
	}
	s.planner.Rescuing(s.uplink.Rescues())
	return transport.Response{Body: reply, Class: class}
}

// codeRead has the blobs that a reply has read and checked. Most bundles name the same
// ones, and once is enough for a shard. Each shard of a group may have a copy of its own.
type codeRead map[shardBlob]bool

type shardBlob struct {
	shard item.Shard
	hash  item.BlobHash
}

// of returns whether a blob has been read for a shard.
func (c codeRead) of(shard item.Shard) func(item.BlobHash) bool {
	return func(hash item.BlobHash) bool { return c[shardBlob{shard, hash}] }
}

func (c codeRead) note(shard item.Shard, rec *item.Record) {
	for _, part := range rec.Parts {
		for _, blob := range part.Blobs {
			c[shardBlob{shard, blob.Hash}] = true
		}
	}
}

// items writes the reply to a pull.
// It leaves out what it cannot read or prove, so a bad disk makes a reply short and never wrong.
func (s *Server) items(groups store.Groups, p Pull) *wire.ItemWriter {
	const minItem = 64 // bytes in the store
	w := wire.NewItemWriter()
	w.Bookmarks = p.Bookmarks
	named, sharding := codeRead{}, s.store.Sharding()
	add := func(rec *item.Record, _ []int) {
		if stub, err := s.log.Complete(rec.Block, rec.Stub); err == nil {
			w.Add(rec, stub)
			named.note(sharding.Of(rec.Key), rec)
		}
	}
	size, full := 0, false
	for _, blocks := range p.Blocks {
		err := groups.ViewList(p.Shard, p.Kind, blocks, (replySize-size)/minItem, func(entries []store.Listed) {
			for _, e := range entries[min(p.Skip, len(entries)):] {
				size += e.Size
				if full = w.Size() > 0 && size > replySize; full {
					return
				}
				_ = e.View(named.of(sharding.Of(e.Key)), add)
			}
		})
		if err != nil || full {
			break
		}
	}
	return w
}
