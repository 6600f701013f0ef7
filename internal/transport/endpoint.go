// Package transport carries calls between peers over one UDP socket.
//
// A call is one request datagram and a reply of any length. There is no
// handshake. The request carries the caller's X25519 key, and the reply is
// sealed under a key that only the caller and the owner of the peer's Ed25519
// key can derive, and that depends on the request. So a caller knows who said
// what in answer to which question, and nobody can put words in a peer's mouth.
//
// A peer sends at most three times what it received until the caller shows a
// token that was sent to its address. That includes what it has other peers
// send: see [Introduction]. Then the caller steers a long reply: it
// keeps the congestion window, pulls more as pieces arrive, and pulls lost
// pieces again. The peer paces all of its replies together at the speed of its
// own link. docs/protocol/transport.md has the formats.
package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/larchain/tracewell/internal/codec"
	"github.com/larchain/tracewell/internal/recent"
)

// Config sets up an [Endpoint]. The zero Config makes one that only calls.
type Config struct {
	// Key is the endpoint's identity. Without one, it gets a new one.
	Key ed25519.PrivateKey
	// Handler answers requests. Without one, they are dropped.
	Handler Handler
	// UploadLimit caps all that is sent, in bytes a second. Zero is no cap.
	UploadLimit int
	// DownloadLimit caps the replies to its own calls, in bytes a second. Zero is no cap.
	DownloadLimit int
	// MaxTransfers caps the requests that are being answered at once. Zero means 256.
	MaxTransfers int
	// Sessions is how many others' keys and tokens an endpoint with a handler keeps, at least. Zero means 1,024.
	Sessions int
	// OnSend, if not nil, is told where each datagram or train goes. It must not block.
	OnSend func(to netip.Addr)
}

// Stats counts an endpoint's UDP payload bytes.
type Stats struct {
	Sent, Received uint64
	// SentToClients is the part of Sent that was replies of class [Client].
	SentToClients uint64
}

// An Endpoint makes and answers calls. It is safe for concurrent use.
type Endpoint struct {
	conn     Conn
	public   PublicKey
	exchange *exchange
	upload   *rate.Limiter    // nil without a cap
	download *downloadCap     // likewise
	onSend   func(netip.Addr) // may be nil
	server   *server          // nil without a handler

	sent, received, sentToClients atomic.Uint64
	late                          lateness

	ctx   context.Context // ends at Close
	stop  context.CancelFunc
	tasks sync.WaitGroup

	mu          sync.Mutex // guards what follows; taken after a Stream's lock
	streams     map[callID]*Stream
	sessions    *recent.Map[netip.AddrPort, session]
	firstWindow int
}

// An endpoint remembers at least so many others: more if it also answers calls.
const clientSessions, peerSessions = 256, 1024

// A session is what a caller remembers of a peer that has answered.
type session struct {
	key    PublicKey
	id     ID
	secret secret
	token  token
	rtt    time.Duration // zero if not measured
	heard  time.Time     // when a reply last began
}

// New starts an endpoint, which owns conn from then on.
func New(conn Conn, cfg Config) *Endpoint {
	if cfg.Key == nil {
		_, cfg.Key, _ = ed25519.GenerateKey(nil) // the system's source of randomness never fails
	}
	sessions, secrets := clientSessions, 1 // a caller's sessions hold all that it needs
	if cfg.Handler != nil {
		sessions = max(cfg.Sessions, peerSessions)
		secrets = sessions
	}
	e := &Endpoint{
		conn:        conn,
		onSend:      cfg.OnSend,
		public:      PublicKey(cfg.Key.Public().(ed25519.PublicKey)),
		exchange:    newExchange(cfg.Key, secrets),
		upload:      newLimiter(cfg.UploadLimit),
		download:    newDownloadCap(cfg.DownloadLimit),
		streams:     map[callID]*Stream{},
		sessions:    recent.New[netip.AddrPort, session](sessions),
		firstWindow: maxFirstWindow,
	}
	e.ctx, e.stop = context.WithCancel(context.Background())
	if cfg.Handler != nil {
		e.server = newServer(e, cfg)
		e.tasks.Go(e.server.sender.run)
		e.tasks.Go(e.server.work)
	}
	e.tasks.Go(e.receive)
	return e
}

func newLimiter(bytesPerSecond int) *rate.Limiter {
	if bytesPerSecond <= 0 {
		return nil
	}
	return rate.NewLimiter(rate.Limit(bytesPerSecond), max(bytesPerSecond/4, 2*minFirstWindow*MaxDatagram))
}

// ID returns the endpoint's identity.
func (e *Endpoint) ID() ID { return e.public.ID() }

// Stats returns the traffic so far.
func (e *Endpoint) Stats() Stats {
	return Stats{e.sent.Load(), e.received.Load(), e.sentToClients.Load()}
}

// RTT returns the round trip to addr, if a recent call has measured it.
func (e *Endpoint) RTT(addr netip.AddrPort) (time.Duration, bool) {
	s := e.session(addr)
	return s.rtt, s.rtt > 0
}

// Close ends every call, closes the socket, and waits for the handlers.
func (e *Endpoint) Close() error {
	e.stop()
	err := e.conn.Close()
	e.mu.Lock()
	streams := e.streams
	e.streams = nil
	e.mu.Unlock()
	for _, s := range streams {
		s.abort(net.ErrClosed)
	}
	e.tasks.Wait()
	return err
}

func (e *Endpoint) session(addr netip.AddrPort) session {
	e.mu.Lock()
	defer e.mu.Unlock()
	s, _ := e.sessions.Get(addr)
	return s
}

func (e *Endpoint) remember(addr netip.AddrPort, s session) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if old, _ := e.sessions.Get(addr); s.rtt == 0 && old.id == s.id {
		s.rtt = old.rtt // another call has measured it meanwhile
	}
	e.sessions.Put(addr, s)
}

// send writes a datagram, or a train of them of which all but the last are
// full. A failure is the same to the protocol as a loss.
func (e *Endpoint) send(packet []byte, to netip.AddrPort, class Class) {
	if e.upload != nil && !e.upload.AllowN(time.Now(), len(packet)) {
		return
	}
	if e.onSend != nil {
		e.onSend(to.Addr())
	}
	if write(e.conn, packet, to) != nil {
		return
	}
	e.sent.Add(uint64(len(packet)))
	if class == Client {
		e.sentToClients.Add(uint64(len(packet)))
	}
}

func (e *Endpoint) receive() {
	buf := make([]byte, MaxDatagram+1)
	for e.ctx.Err() == nil {
		n, from, err := e.conn.ReadFromUDPAddrPort(buf)
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			time.Sleep(time.Millisecond) // some systems report an earlier send's ICMP error here
			continue
		}
		e.received.Add(uint64(n))
		if n >= headerSize && n <= MaxDatagram {
			e.dispatch(buf[:n], netip.AddrPortFrom(from.Addr().Unmap(), from.Port()))
		}
	}
}

func (e *Endpoint) dispatch(packet []byte, from netip.AddrPort) {
	r := codec.NewReader(packet)
	t, call := packetType(r.Byte()), callID(r.Uint64())
	switch t {
	case typeAsk, typePull, typeDone, typeNote:
		if e.server != nil {
			e.server.handle(t, transferID{from, call}, r, len(packet))
		}
	case typeIntro, typeData, typeWorking, typeBusy, typeReset:
		if e.download != nil {
			e.download.arrived(time.Now(), len(packet))
		}
		e.mu.Lock()
		s := e.streams[call]
		e.mu.Unlock()
		if s != nil {
			s.handle(t, packet)
		}
	}
}

func random64() uint64 {
	var b [8]byte
	rand.Read(b[:])
	return binary.BigEndian.Uint64(b[:])
}
