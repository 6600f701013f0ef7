package admit

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchain/tracewell/internal/codec"
	"github.com/larchain/tracewell/internal/fetch"
	"github.com/larchain/tracewell/internal/history"
	"github.com/larchain/tracewell/internal/item"
	"github.com/larchain/tracewell/internal/logsync"
	"github.com/larchain/tracewell/internal/recent"
	"github.com/larchain/tracewell/internal/routing"
	"github.com/larchain/tracewell/internal/transport"
	"github.com/larchain/tracewell/internal/wire"
)

const (
	// A peer has one batch in hand from each of up to maxHosts hosts, and
	// maxFurther more from all of them together. So fewer hosts cannot keep another out.
	maxHosts   = 8
	maxFurther = 3
	// parallelReplies is how many pulls are answered from the disk at once. The
	// rest wait their turn, and hold nothing meanwhile.
	parallelReplies = 3
	// blobCache bytes hold the contracts that make up most of the code in bundles.
	blobCache = 384 << 10
	// shunFor is how long a sender is told "busy" after it has sent junk.
	shunFor = 30 * time.Second
	// fullFor is how long a peer that ran out of room refuses without trying.
	fullFor = 5 * time.Second
	// prefaceTimeout bounds the fetching of the manifest and of history.
	prefaceTimeout = 20 * time.Second
)

// Types lists the requests that a [Server] serves.
var Types = []wire.Type{TypeOffer, TypePull}

// A Store is where a peer keeps items.
type Store interface {
	// Get returns an item only if it is sound.
	Get(item.Key) (*item.Record, error)
	// Put returns once the items, perhaps none, and all that Get has returned
	// are durable. An error for lack of room matches disk.ErrFull.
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
	// Takes reports whether the peer should hold a shard.
	Takes func(item.Shard) bool
	// Logger, if not nil, is told of junk and of failed writes.
	Logger *slog.Logger
}

// A Server takes batches into one peer's store, and hands their items on to
// other peers. Route [Types] to it, and call Attach.
type Server struct {
	cfg      Config
	endpoint atomic.Pointer[transport.Endpoint]
	large    chan struct{}    // a lock, held to pull a reply past pullBytes
	storing  chan struct{}    // a lock, taken before large is let go, and held until that reply's item is stored
	spare    chan struct{}    // has a value for each pull beyond its batch's first
	blobs    *fetch.BlobCache // that pulls name
	checking chan struct{}    // has a value for each item that is being verified
	replying chan struct{}    // has a value for each reply to a pull that is being made

	mu        sync.Mutex
	inHand    map[netip.Prefix]int // batches, by the sender's host
	batches   int                  // their sum
	shunned   *recent.Map[netip.AddrPort, time.Time]
	fullUntil time.Time
}

// New returns a server, which is busy until it is attached.
func New(cfg Config) *Server {
	cfg.Logger = cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler))
	return &Server{
		cfg: cfg, large: make(chan struct{}, 1), storing: make(chan struct{}, 1), spare: make(chan struct{}, sparePulls),
		checking: make(chan struct{}, parallelChecks), replying: make(chan struct{}, parallelReplies),
		blobs: fetch.NewBlobCache(blobCache), inHand: map[netip.Prefix]int{}, shunned: recent.New[netip.AddrPort, time.Time](64),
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
			return transport.Response{Body: s.answer(ctx, req.From, o), Class: transport.Urgent}
		}
	case TypePull:
		if p, err := decodePull(r); err == nil {
			return s.handOn(ctx, p)
		}
	}
	return transport.Response{}
}

// handOn answers another peer's pull, unless that peer gives up before its turn.
func (s *Server) handOn(ctx context.Context, p pull) transport.Response {
	select {
	case s.replying <- struct{}{}:
		defer func() { <-s.replying }()
		return transport.Response{Body: encodeItems(p, s.held)}
	case <-ctx.Done():
		return transport.Response{}
	}
}

// held returns an item that this peer can serve, with its stub completed.
func (s *Server) held(key item.Key) (*item.Record, history.Stub) {
	rec, err := s.cfg.Store.Get(key)
	if err != nil {
		return nil, nil
	}
	stub, err := s.cfg.Log.Complete(rec.Block, rec.Stub)
	if err != nil {
		return nil, nil
	}
	return rec, stub
}

func (s *Server) answer(ctx context.Context, from netip.AddrPort, o offer) []byte {
	var a answer
	err := ErrBusy
	if s.enter(from) {
		a, err = s.take(ctx, transport.Contact{Addr: from}, o)
		s.leave(from, err)
	}
	switch {
	case err == nil:
		return a.encode()
	case errors.Is(err, ErrRejected), errors.Is(err, ErrFailing):
		s.cfg.Logger.Warn("refused a batch", "from", from, "err", err)
	}
	return []byte{byte(slices.IndexFunc(refusals[:], func(refusal error) bool { return errors.Is(err, refusal) }))}
}

func (s *Server) enter(from netip.AddrPort) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	host := s.cfg.Root.Hosts.Of(from.Addr())
	room := len(s.inHand) < maxHosts
	if s.inHand[host] > 0 {
		room = s.batches-len(s.inHand) < maxFurther
	}
	if until, _ := s.shunned.Get(from); s.endpoint.Load() == nil || !room || time.Now().Before(until) {
		return false
	}
	s.inHand[host]++
	s.batches++
	return true
}

func (s *Server) leave(from netip.AddrPort, outcome error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	host := s.cfg.Root.Hosts.Of(from.Addr())
	s.batches--
	if s.inHand[host]--; s.inHand[host] == 0 {
		delete(s.inHand, host)
	}
	switch now := time.Now(); {
	case errors.Is(outcome, ErrRejected):
		s.shunned.Put(from, now.Add(shunFor))
	case errors.Is(outcome, ErrFull) && now.After(s.fullUntil):
		s.fullUntil = now.Add(fullFor)
	}
}

func (s *Server) full() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Now().Before(s.fullUntil)
}

// take does all that an offer asks. Every error matches one of the refusals.
func (s *Server) take(ctx context.Context, sender transport.Contact, o offer) (answer, error) {
	m, enclosed, err := s.preface(ctx, sender, o)
	if err != nil {
		return answer{}, blame(err)
	}
	var (
		a        = answer{held: newBitmap(len(m.entries))}
		keys     []item.Key
		lacking  []entry
		seen     = make(map[item.Key]bool, len(m.entries))
		takes    = map[item.Shard]bool{}
		sharding = item.Sharding(s.cfg.Root.ShardBits)
	)
	for i, e := range m.entries {
		shard := sharding.Of(e.key)
		if _, asked := takes[shard]; !asked {
			takes[shard] = s.cfg.Takes(shard)
		}
		if !takes[shard] {
			continue
		}
		a.held.set(i)
		keys = append(keys, e.key)
		if seen[e.key] {
			continue
		}
		seen[e.key] = true
		if rec, _ := s.held(e.key); rec == nil {
			if s.full() {
				return answer{}, ErrFull
			}
			lacking = append(lacking, e)
		}
	}
	in := &intake{Server: s, sources: m.sources, poor: newBitmap(len(m.sources))}
	if err := in.run(ctx, in.unwrap(enclosed, lacking)); err != nil {
		return answer{}, err
	}
	// Without its history the peer could not prove the items after a power loss.
	if err := s.cfg.Log.Sync(); err != nil {
		return answer{}, diskRefusal(err)
	}
	a.poor, a.signature = in.poor, [ed25519.SignatureSize]byte(ed25519.Sign(s.cfg.Key, statement(s.cfg.Root.ChainID, keys)))
	return a, nil
}

// preface fetches the history that a batch needs, its manifest, and the items that come with that.
func (s *Server) preface(ctx context.Context, sender transport.Contact, o offer) (m manifest, enclosed []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, prefaceTimeout)
	defer cancel()
	e := s.endpoint.Load()
	e.Accept(sender.Addr, o.invitation)
	if s.cfg.Log.Size() < o.size {
		if err := logsync.Pull(ctx, e, sender, s.cfg.Log); err != nil {
			return m, nil, err
		}
	}
	var reply transport.Reply
	err = whileBusy(ctx, senderPatience, func() (err error) {
		reply, err = e.Do(ctx, sender, transport.Ask{Body: append([]byte{byte(TypeManifest)}, o.id[:]...), Key: o.invitation.Key(), Limit: maxManifest + maxEnclosed})
		return err
	})
	if err != nil {
		return m, nil, err
	}
	r := codec.NewReader(reply.Body)
	encoded := r.Bytes()
	if sha256.Sum256(encoded) != o.id {
		return m, nil, fmt.Errorf("%w: not the manifest that was offered", codec.ErrMalformed)
	}
	m, err = decodeManifest(encoded, sender)
	return m, r.Take(r.Len()), err
}

// blame turns a failure to fetch from a sender into a refusal.
func blame(err error) error {
	for _, junk := range []error{item.ErrInvalid, item.ErrUnsupported, history.ErrInvalid, history.ErrConflict, codec.ErrMalformed} {
		if errors.Is(err, junk) {
			return fmt.Errorf("%w: %w", ErrRejected, err)
		}
	}
	return fmt.Errorf("%w: %w", ErrUnreachable, err)
}
