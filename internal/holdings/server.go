package holdings

import (
	"context"
	"net/netip"
	"time"

	"github.com/larchain/tracewell/internal/history"
	"github.com/larchain/tracewell/internal/item"
	"github.com/larchain/tracewell/internal/store"
	"github.com/larchain/tracewell/internal/transport"
	"github.com/larchain/tracewell/internal/wire"
)

const (
	// maxLists bounds the lists, and requests for blobs, that read the disk at once.
	maxLists = 4
	// fewCopies is the most copies at which a pull ranks with clients.
	fewCopies = 4
	// A faster link gets no longer a backlog than one of backlogSpeed bytes a second.
	backlogSpeed = 3 << 20
	// rescueTime is how long the link is kept for last copies after a pull of one.
	rescueTime = 3 * time.Second
)

// backlog returns how much of the link's time may be booked for a pull to be
// answered. A holder that is the last of some shards thus spends its link on
// those, and askers take the rest from others.
func (p Pull) backlog() time.Duration {
	return 200*time.Millisecond + 1600*time.Millisecond/time.Duration(max(p.Copies, 1))
}

// A Keeper looks after the shards in a [Server]'s store.
type Keeper interface {
	// IsLast reports whether the store seems to have a shard's last copy.
	IsLast(item.Shard) bool
	// Pulled is told the address of each pull.
	Pulled(netip.AddrPort)
}

// A Server answers requests of [TypeList], [TypePull] and [wire.TypeBlobs] from a store.
type Server struct {
	store  *store.Store
	log    *history.Log
	load   func() (speed int, wait time.Duration)
	keeper Keeper
	lists  chan struct{}
	// turn is held by the pull that is being read, and guards owed: the bytes
	// of earlier replies that the link had yet to send at owedAt. It also guards rescueUntil.
	turn        chan struct{}
	owed        float64
	owedAt      time.Time
	rescueUntil time.Time
}

// NewServer returns a server of a store, whose stubs the log completes. load
// is [transport.Endpoint.Load].
func NewServer(s *store.Store, log *history.Log, load func() (int, time.Duration), keeper Keeper) *Server {
	return &Server{store: s, log: log, load: load, keeper: keeper, lists: make(chan struct{}, maxLists), turn: make(chan struct{}, 1)}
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
		s.keeper.Pulled(req.From)
		return inTurn(ctx, s.turn, func() transport.Response { return s.pull(pull) })
	}
	if blobs, err := wire.DecodeBlobs(req.Body); err == nil {
		// The asker can check nothing of its batch without them, so they pass it on the link.
		return inTurn(ctx, s.lists, func() transport.Response {
			return transport.Response{Body: blobs.Reply(s.store.Blob), Class: transport.Urgent}
		})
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

func (s *Server) pull(p Pull) transport.Response {
	// What is owed is kept in bytes, so that it stays right when the speed turns out lower.
	speed, _ := s.load()
	now := time.Now()
	s.owed, s.owedAt = max(s.owed-now.Sub(s.owedAt).Seconds()*float64(speed), 0), now
	if s.keeper.IsLast(p.Shard) {
		s.rescueUntil = now.Add(rescueTime)
	} else if now.Before(s.rescueUntil) && p.Copies > 1 {
		return transport.Response{Body: []byte{}}
	}
	if s.owed > p.backlog().Seconds()*float64(min(speed, backlogSpeed)) {
		return transport.Response{Body: []byte{}}
	}
	resp := transport.Response{Body: s.items(p), Class: transport.Background}
	if p.Copies <= fewCopies {
		resp.Class = transport.Urgent
	}
	s.owed += float64(len(resp.Body))
	return resp
}

// items returns the reply to a pull. It leaves out what it cannot read or
// prove, so a bad disk makes a reply short and never wrong.
func (s *Server) items(p Pull) []byte {
	const leastItem = 64 // bytes in the store
	w := wire.NewNamingWriter()
	size := 0
	for _, blocks := range p.Blocks {
		entries, err := s.store.List(p.Shard, p.Kind, blocks, (2*PullSize-size)/leastItem)
		if err != nil {
			break
		}
		for _, e := range entries {
			if size += e.Size; w.Size() > 0 && size > 2*PullSize {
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
