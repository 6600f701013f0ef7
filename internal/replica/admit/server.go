package admit

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/base/recent"
	"github.com/larchain/tracewell/internal/base/slab"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/logsync"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/store"
)

const (
	// parallelReplies is how many pulls are answered from the disk at once. The
	// rest wait their turn, and hold nothing meanwhile.
	parallelReplies = 3
	// shunFor is how long a sender is told "busy" after it has sent junk, which bounds the replays that it can waste.
	shunFor = 30 * time.Second
	// fullFor is how long a peer that ran out of room refuses without trying: about the time in which repair can free some.
	fullFor = 5 * time.Second
)

// Types lists the requests that a [Server] serves.
var Types = []wire.Type{TypeOffer, TypePull}

// A Store is where a peer keeps items.
type Store interface {
	// View shows what is wanted of an item, only if that is sound.
	View(key item.Key, want store.Want, use func(rec *item.Record, sizes []int)) error
	// Blob returns a blob only if it is sound.
	Blob(item.BlobHash) (item.PackedBlob, error)
	// Put returns once the items, perhaps none, and all that has been read
	// are durable. It keeps none of their data. An error for lack of room matches disk.ErrFull.
	Put([]item.Verified) error
}

// Config sets up a [Server].
type Config struct {
	Root *history.Root
	// Key is the peer's identity, with which it signs receipts.
	Key      ed25519.PrivateKey
	Log      *history.Log
	Verifier item.Verifier
	Store    Store
	// Table holds the only peers that a sender may direct this one to.
	Table *routing.Table
	// Large, if not nil, is that of the peer's other readers, who make way for a large write.
	Large *fetch.Large
	// Takes reports whether the peer should hold a shard.
	Takes func(item.Shard) bool
	// Keeps, if not nil, reports whether it signs for what it has already of a shard that it does not take.
	Keeps func(item.Shard) bool
	// Logger, if not nil, is told of junk.
	Logger *slog.Logger
}

// A Server takes batches into one peer's store, and hands their items on to
// other peers. Route [Types] to it, and call Attach.
type Server struct {
	cfg      Config
	endpoint atomic.Pointer[transport.Endpoint]
	puller   *puller
	replying chan struct{} // has a value for each reply to a pull that is being made

	places places

	mu        sync.Mutex
	shunned   *recent.Map[netip.AddrPort, time.Time]
	fullUntil time.Time
}

// New returns a server, which is busy until it is attached.
func New(cfg Config) *Server {
	cfg.Logger = cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler))
	return &Server{
		cfg: cfg, puller: newPuller(cfg.Log, cfg.Verifier, cfg.Store.Blob, cfg.Large, cfg.Table.Has), replying: make(chan struct{}, parallelReplies),
		shunned: recent.New[netip.AddrPort, time.Time](64),
	}
}

// Attach gives the server the endpoint through which it pulls.
func (s *Server) Attach(e *transport.Endpoint) { s.endpoint.Store(e) }

// Serve implements [transport.Handler].
func (s *Server) Serve(ctx context.Context, req transport.Request) transport.Response {
	if !req.Proved {
		return transport.Response{NeedProof: true}
	}
	r := codec.NewReader(req.Body)
	switch wire.Type(r.Byte()) {
	case TypeOffer:
		if o, err := decodeOffer(r); err == nil {
			return transport.Response{Body: s.answer(ctx, req, o), Class: transport.Urgent}
		}
	case TypePull:
		if keys, err := DecodePull(req.Body); err == nil {
			return s.handOn(ctx, req, keys)
		}
	}
	return transport.Response{}
}

// handOn answers another peer's pull, unless that peer gives up before its turn.
func (s *Server) handOn(ctx context.Context, req transport.Request, keys []item.Key) transport.Response {
	if !beat.Send(ctx, s.replying, struct{}{}) {
		return transport.Response{}
	}
	defer func() { <-s.replying }()
	w := wire.NewItemWriter()
	for _, key := range keys {
		room, before := BatchBytes, w.Size()
		if before > 0 {
			room = pullBytes - before
		}
		if key.Kind == item.Locator || s.fits(key, room) {
			s.view(key, store.Want{To: item.MaxParts, Skip: w.Name}, func(rec *item.Record, stub history.Stub) {
				if Size(rec) <= room {
					w.Add(rec, stub)
				}
			})
		}
		if w.Size() == before {
			break
		}
	}
	return transport.Response{Body: w.Append(req.Claim(w.Size(), classOf(req))), Class: classOf(req)}
}

// fits reports whether an item would take no more than some room in a reply. It reads only its list of parts.
func (s *Server) fits(key item.Key, room int) bool {
	return s.cfg.Store.View(key, store.Want{Sized: item.MaxParts, Skip: anyBlob}, func(rec *item.Record, sizes []int) {
		room -= itemOverhead
		for i, size := range sizes {
			room -= size + partOverhead(rec.Parts[i])
		}
	}) == nil && room >= 0
}

// view shows an item that this peer can serve, with its stub completed, and reports whether there is one.
func (s *Server) view(key item.Key, want store.Want, use func(*item.Record, history.Stub)) (shown bool) {
	return s.cfg.Store.View(key, want, func(rec *item.Record, _ []int) {
		if stub, err := s.cfg.Log.Complete(rec.Block, rec.Stub); err == nil {
			use(rec, stub)
			shown = true
		}
	}) == nil && shown
}

func anyBlob(item.BlobHash) bool { return true }

// has reports whether an item is held and sound. It reads one blob at a time, since they may come to megabytes.
func (s *Server) has(key item.Key) bool {
	var blobs []item.BlobHash
	return s.view(key, store.Want{To: item.MaxParts, Skip: anyBlob}, func(rec *item.Record, _ history.Stub) {
		for _, p := range rec.Parts {
			for _, blob := range p.Blobs {
				blobs = append(blobs, blob.Hash)
			}
		}
	}) && !slices.ContainsFunc(blobs, func(hash item.BlobHash) bool {
		_, err := s.cfg.Store.Blob(hash)
		return err != nil
	})
}

func (s *Server) answer(ctx context.Context, req transport.Request, o offer) []byte {
	if s.endpoint.Load() == nil || s.shuns(req.From) {
		return encodeRefusal(ErrBusy)
	}
	ctx, leave := s.places.take(ctx, s.cfg.Root.Hosts.Of(req.From.Addr()))
	if leave == nil {
		return encodeRefusal(ErrBusy)
	}
	defer leave()
	a, err := s.take(ctx, req, o)
	switch {
	case err == nil:
		return a.encode()
	case errors.Is(err, ErrRejected):
		s.cfg.Logger.Warn("refused a batch", "from", req.From, "err", err)
		s.mu.Lock()
		defer s.mu.Unlock()
		s.shunned.Put(req.From, time.Now().Add(shunFor))
	}
	return encodeRefusal(err)
}

func (s *Server) shuns(from netip.AddrPort) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	until, _ := s.shunned.Get(from)
	return time.Now().Before(until)
}

// noteFull returns err, and remembers if it is for lack of room.
func (s *Server) noteFull(err error) error {
	if errors.Is(err, ErrFull) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.fullUntil = time.Now().Add(fullFor)
	}
	return err
}

func (s *Server) full() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Now().Before(s.fullUntil)
}

// take does all that an offer asks. Every error matches one of the refusals.
func (s *Server) take(ctx context.Context, req transport.Request, o offer) (answer, error) {
	in, entries, err := s.puller.begin(ctx, s.endpoint.Load(), req.From, classOf(req), o, func(items []item.Verified, memory *slab.Bytes) error {
		defer memory.Release()
		return diskRefusal(s.cfg.Store.Put(items))
	})
	if err != nil {
		return answer{}, err
	}
	defer in.reassure(ctx)()
	var (
		lacking  = make([]entry, 0, len(entries))
		held     = make(map[item.Key]bool, len(entries))
		takes    = map[item.Shard]bool{}
		sharding = item.Sharding(s.cfg.Root.ShardBits)
	)
	for _, e := range entries {
		shard := sharding.Of(e.key)
		if _, asked := takes[shard]; !asked {
			takes[shard] = s.cfg.Takes(shard)
		}
		switch {
		case held[e.key]:
		case takes[shard]:
			if held[e.key] = true; !s.has(e.key) {
				lacking = append(lacking, e)
			}
		case s.cfg.Keeps != nil && s.has(e.key) && s.cfg.Keeps(shard):
			held[e.key] = true
		}
	}
	keepOnlyHeld := func() {
		for _, e := range lacking {
			if !s.has(e.key) {
				delete(held, e.key)
			}
		}
	}
	if err = ErrFull; len(lacking) == 0 || !s.full() {
		err = s.noteFull(in.run(ctx, lacking))
	}
	if errors.Is(err, ErrFull) { // what did fit has been paid for, and earns its receipt
		if keepOnlyHeld(); len(held) > 0 {
			err = diskRefusal(s.cfg.Store.Put(nil))
		}
	}
	if err != nil {
		return answer{}, err
	}
	// A copy that was here already keeps its stub, and may need hashes that the log has lost. The sender has them.
	if len(s.cfg.Log.Unprovable()) > 0 {
		pulling, cancel := context.WithTimeout(ctx, prefaceTimeout)
		defer cancel()
		_ = logsync.Pull(pulling, s.endpoint.Load(), transport.Contact{Addr: req.From}, s.cfg.Log) // what is still unproved is not signed for
		keepOnlyHeld()
	}
	a, keys := answer{held: newBitmap(len(entries))}, make([]item.Key, 0, len(held))
	for i, e := range entries {
		if held[e.key] {
			a.held.set(i)
			keys = append(keys, e.key)
		}
	}
	// Without its history the peer could not prove the items after a power loss.
	if err := s.cfg.Log.Sync(); err != nil {
		return answer{}, diskRefusal(err)
	}
	receipt := Receipt{Keys: keys}
	a.poor, a.signature = in.poor, [ed25519.SignatureSize]byte(ed25519.Sign(s.cfg.Key, receipt.statement(s.cfg.Root.ChainID)))
	return a, nil
}

func diskRefusal(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, disk.ErrFull):
		return fmt.Errorf("%w: %w", ErrFull, err)
	}
	return fmt.Errorf("%w: %w", ErrFailing, err)
}
