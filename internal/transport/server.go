package transport

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"net/netip"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/codec"
	"github.com/larchain/tracewell/internal/recent"
)

// A Request is what a [Handler] is asked. Nothing in it is authenticated.
type Request struct {
	From netip.AddrPort
	// Via is the sender of the [Introduction] in which the request came, or nil. From is
	// then only its word, and is sent nothing unless the response has a Body that fits Room.
	Via *Contact
	// Proved is true if the caller is known to receive what is sent to From.
	Proved bool
	// Room is the longest reply that can be sent without proving From first.
	Room int
	Body []byte

	sender *sender // nil if no long reply can follow
	id     transferID
}

// A Class says how a reply ranks against others that wait to be sent.
type Class uint8

const (
	// Background is upkeep that yields to the other classes, and to other programs on its link.
	Background Class = iota
	// Urgent is upkeep that ranks with clients.
	Urgent
	// Client is a reply to a light client.
	Client
)

// A Response is a [Handler]'s answer. The zero Response resets the call, which
// the caller sees as [ErrReset] and never as a lie.
type Response struct {
	// Body is the reply, and must not be changed afterwards. If it is longer
	// than the request's Room, the caller proves its address and asks again.
	Body  []byte
	Class Class
	// Ahead has a long reply pass those that have waited only briefly.
	Ahead bool
	// NoSpares has a long reply to a client go without spare pieces.
	NoSpares bool
	// NeedProof has an unproved caller prove its address and ask again.
	NeedProof bool
	// Introduce is passed on to other peers, if it names any.
	Introduce Introduction
}

// A Handler answers requests, many at once. It may be slow:
// the caller is told to wait, and ctx ends when the caller gives up. Datagrams
// get lost, so one call may reach it more than once.
type Handler interface {
	Serve(ctx context.Context, req Request) Response
}

// HandlerFunc makes a function a [Handler].
type HandlerFunc func(ctx context.Context, req Request) Response

// Serve calls f.
func (f HandlerFunc) Serve(ctx context.Context, req Request) Response { return f(ctx, req) }

const (
	defaultMaxTransfers = 256
	// hostShare is the part of the transfers and of the reply memory that one address may take.
	hostShare = 4
	// A token is good for the period in which it was made, and the next.
	tokenPeriod = 15 * time.Minute
	// maxHandling bounds the time that one request can occupy a handler.
	maxHandling = 2 * time.Minute
)

// A transferID names one call at the peer that answers it.
type transferID struct {
	from netip.AddrPort
	call callID
}

// A server takes requests in and runs the handler.
type server struct {
	e            *Endpoint
	handler      Handler
	sender       *sender
	tokenKey     [32]byte
	maxTransfers int
	jobs         chan func() // to the standing worker, while it is idle

	mu      sync.Mutex
	running map[transferID]context.CancelFunc
	perHost map[netip.Addr]int // running, by address
	noted   *recent.Map[noted, struct{}]
}

func newServer(e *Endpoint, cfg Config) *server {
	s := &server{
		e:            e,
		handler:      cfg.Handler,
		maxTransfers: cmp.Or(cfg.MaxTransfers, defaultMaxTransfers),
		jobs:         make(chan func()),
		running:      map[transferID]context.CancelFunc{},
		perHost:      map[netip.Addr]int{},
		noted:        recent.New[noted, struct{}](notesRemembered),
	}
	s.sender = newSender(e, cfg.UploadLimit, s.maxTransfers)
	rand.Read(s.tokenKey[:])
	return s
}

func (s *server) handle(t packetType, id transferID, r *codec.Reader, size int) {
	switch t {
	case typeAsk:
		if ask, err := decodeAsk(r); err == nil {
			s.ask(id, ask, size)
		}
	case typeNote:
		if n, err := decodeNote(r); err == nil {
			s.note(id, n, size)
		}
	case typePull:
		if signal, due := s.sender.pull(id, r); due {
			s.signal(signal, id)
		}
	case typeDone:
		s.sender.done(id, decodeFeedback(r))
		s.mu.Lock()
		if cancel := s.running[id]; cancel != nil {
			cancel()
		}
		s.mu.Unlock()
	}
}

func (s *server) signal(t packetType, id transferID) {
	s.e.send(appendHeader(nil, t, id.call), id.from, Background)
}

func (s *server) ask(id transferID, ask askPacket, size int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.running[id] != nil, s.sender.askedAgain(id):
		s.signal(typeWorking, id)
	case s.full(id.from.Addr()):
		s.signal(typeBusy, id)
	default:
		ask.body = bytes.Clone(ask.body)
		s.run(id, func(ctx context.Context) { s.answer(ctx, id, ask, size) })
	}
}

// full reports whether there is no room for a request from host. The caller holds s.mu.
func (s *server) full(host netip.Addr) bool {
	return len(s.running) >= s.maxTransfers || s.perHost[host] > s.maxTransfers/hostShare
}

// run starts the handling of a request. The caller holds s.mu.
func (s *server) run(id transferID, handle func(context.Context)) {
	host := id.from.Addr()
	ctx, cancel := context.WithTimeout(s.e.ctx, maxHandling)
	s.running[id] = cancel
	s.perHost[host]++
	s.spawn(func() {
		defer cancel()
		handle(ctx)
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.running, id)
		if s.perHost[host]--; s.perHost[host] == 0 {
			delete(s.perHost, host)
		}
	})
}

// spawn runs a job on the standing worker, or if that is busy, on a new goroutine.
func (s *server) spawn(job func()) {
	select {
	case s.jobs <- job:
	default:
		s.e.tasks.Go(job)
	}
}

// work keeps a goroutine whose stack has grown. A new one is copied several times on its way to the disk.
func (s *server) work() {
	for {
		select {
		case job := <-s.jobs:
			job()
		case <-s.e.ctx.Done():
			return
		}
	}
}

func (s *server) answer(ctx context.Context, id transferID, ask askPacket, size int) {
	now := time.Now()
	fresh := s.token(id.from, now)
	req := Request{From: id.from, Room: MaxReply, Body: ask.body, sender: s.sender, id: id}
	defer s.sender.unclaim(id)
	if req.Proved = ask.token == fresh || ask.token == s.token(id.from, now.Add(-tokenPeriod)); !req.Proved {
		req.Room = roomFor(size)
	}
	digest := sha256.Sum256(ask.body)
	resp := s.handler.Serve(ctx, req)
	if ctx.Err() != nil {
		return
	}
	retry := !req.Proved && (resp.NeedProof || len(resp.Body) > req.Room)
	seal, err := s.sealer(id.call, ask.caller, digest)
	if err != nil || !retry && (resp.Body == nil || len(resp.Body) > MaxReply) {
		s.signal(typeReset, id)
		return
	}
	switch {
	case retry:
		s.e.send(seal.intro(0, s.e.public, fresh, nil), id.from, resp.Class)
	case !req.Proved:
		seal.total = pieces(len(resp.Body), introPayload)
		for seq := range seal.total {
			s.e.send(seal.intro(seq, s.e.public, fresh, cut(resp.Body, seq, introPayload)), id.from, resp.Class)
		}
	case len(resp.Body) <= dataPayload:
		seal.total = 1
		s.e.send(seal.data(make([]byte, dataOverhead+len(resp.Body)), 0, resp.Body), id.from, resp.Class)
	default:
		seal.total = pieces(len(resp.Body), dataPayload)
		if !s.sender.start(ctx, id, seal, resp, ask.window) {
			s.signal(typeBusy, id)
		}
	}
	// Each note draws at most its own length, so an address gets no more through others than it could from here.
	s.introduce(resp.Introduce, ask.caller, id.from, amplification*size-introsSize(len(resp.Body)))
}

// sealer returns the sealer of a new reply to the request with this digest.
func (s *server) sealer(call callID, caller [32]byte, digest [sha256.Size]byte) (sealer, error) {
	shared, err := s.e.exchange.agree(caller, s.e.public)
	if err != nil {
		return sealer{}, err
	}
	salt := random64()
	return sealer{aead: shared.replyCipher(call, salt, digest), call: call, salt: salt}, nil
}

// token returns the token for an address. Every input has the same length, so
// a keyed hash is a sound MAC.
func (s *server) token(addr netip.AddrPort, now time.Time) token {
	var in [32 + 16 + 2 + 4]byte
	ip := addr.Addr().As16()
	copy(in[:], s.tokenKey[:])
	copy(in[32:], ip[:])
	binary.BigEndian.PutUint16(in[48:], addr.Port())
	binary.BigEndian.PutUint32(in[50:], uint32(now.UnixNano()/int64(tokenPeriod)))
	sum := sha256.Sum256(in[:])
	return token(binary.BigEndian.Uint64(sum[:]))
}
