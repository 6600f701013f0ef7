package overquic

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"io"
	"math/big"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/quic-go/quic-go"

	"github.com/larchain/tracewell/internal/overlay/transport"
)

const (
	protocol = "tracewell-rival"
	// packetSize is the largest that the wan model carries.
	packetSize = 1400
	// receiveWindow keeps flow control out of the way.
	receiveWindow = 4 << 20
	idleTimeout   = 5 * time.Second
	// lengthSize is the size of the offset before a request, and of the length before a reply.
	lengthSize = 4
)

// A Carrier makes and answers calls over QUIC: one stream for each, on a
// connection that TLS binds to the peer's Ed25519 key.
type Carrier struct {
	quic    *quic.Transport
	tickets *Tickets // nil without 0-RTT
	tasks   sync.WaitGroup
}

// NewCarrier returns a carrier that owns conn. With tickets it dials by 0-RTT,
// once they hold a ticket and a token.
func NewCarrier(conn net.PacketConn, tickets *Tickets) *Carrier {
	return &Carrier{quic: &quic.Transport{Conn: conn, TokenGeneratorKey: new(quic.TokenGeneratorKey(sharedKey()))}, tickets: tickets}
}

// Close ends every connection, and waits for the handlers.
func (c *Carrier) Close() {
	_ = c.quic.Conn.Close() // it may be shared, and closed already
	_ = c.quic.Close()
	c.tasks.Wait()
}

func (c *Carrier) config() *quic.Config {
	cfg := &quic.Config{
		InitialPacketSize: packetSize, DisablePathMTUDiscovery: true, MaxIdleTimeout: idleTimeout,
		InitialStreamReceiveWindow: receiveWindow, InitialConnectionReceiveWindow: receiveWindow,
	}
	if c.tickets != nil {
		cfg.Allow0RTT, cfg.TokenStore = true, &c.tickets.token
	}
	return cfg
}

// tlsConfig leaves out the post-quantum key share, which Tracewell's transport lacks too.
func (c *Carrier) tlsConfig() *tls.Config {
	return &tls.Config{
		NextProtos: []string{protocol}, ServerName: protocol, CurvePreferences: []tls.CurveID{tls.X25519},
		SessionTicketsDisabled: c.tickets == nil,
	}
}

// Dial connects to a peer, and checks that it owns the contact's identity.
func (c *Carrier) Dial(ctx context.Context, to transport.Contact) (*quic.Conn, error) {
	cfg := c.tlsConfig()
	cfg.InsecureSkipVerify = true // an identity is a key, with no authority above it
	cfg.VerifyConnection = func(s tls.ConnectionState) error {
		key, ok := s.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
		if !s.DidResume && (!ok || to.ID != 0 && transport.PublicKey(key).ID() != to.ID) {
			return transport.ErrWrongPeer
		}
		return nil
	}
	if c.tickets != nil {
		cfg.ClientSessionCache = &c.tickets.session
	}
	return c.quic.DialEarly(ctx, net.UDPAddrFromAddrPort(to.Addr), cfg, c.config())
}

// Serve starts to answer calls.
func (c *Carrier) Serve(key ed25519.PrivateKey, h transport.Handler) error {
	template := &x509.Certificate{SerialNumber: big.NewInt(1), NotAfter: time.Now().AddDate(1, 0, 0)}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return err
	}
	cfg := c.tlsConfig()
	cfg.Certificates = []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}}
	cfg.SetSessionTicketKeys([][32]byte{sharedKey()})
	listener, err := c.quic.ListenEarly(cfg, c.config())
	if err != nil {
		return err
	}
	c.tasks.Go(func() {
		for {
			conn, err := listener.Accept(context.Background())
			if err != nil {
				return
			}
			c.tasks.Go(func() { c.serveConn(conn, h) })
		}
	})
	return nil
}

func (c *Carrier) serveConn(conn *quic.Conn, h transport.Handler) {
	from := conn.RemoteAddr().(*net.UDPAddr).AddrPort()
	for {
		stream, err := conn.AcceptStream(context.Background())
		if err != nil {
			return
		}
		c.tasks.Go(func() {
			if err := answer(stream, from, h); err != nil {
				stream.CancelWrite(0)
			}
		})
	}
}

// answer reads an offset and a request, and writes the reply's length and its bytes from that offset.
func answer(stream *quic.Stream, from netip.AddrPort, h transport.Handler) error {
	request, err := io.ReadAll(io.LimitReader(stream, lengthSize+transport.MaxRequest+1))
	if err != nil || len(request) < lengthSize {
		return transport.ErrReset
	}
	// QUIC itself keeps to the limit on amplification until the address is proved.
	body := h.Serve(stream.Context(), transport.Request{From: from, Proved: true, Room: transport.MaxReply, Body: request[lengthSize:]}).Body
	if body == nil {
		return transport.ErrReset
	}
	rest := body[min(int(binary.BigEndian.Uint32(request)), len(body)):]
	// Small writes are buffered, so the length shares a packet with the first bytes.
	if _, err := stream.Write(withLength(len(body), nil)); err != nil {
		return err
	}
	_, err = stream.Write(rest)
	return errors.Join(err, stream.Close())
}

func withLength(n int, data []byte) []byte {
	return append(binary.BigEndian.AppendUint32(nil, uint32(n)), data...)
}

// Request sends a request on a new stream, which ctx cancels. The stream
// yields the reply's length, and then its bytes from offset on.
func Request(ctx context.Context, conn *quic.Conn, request []byte, offset int) (io.Reader, error) {
	stream, err := conn.OpenStreamSync(ctx)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { stream.CancelRead(0) })
	_, err = stream.Write(withLength(offset, request))
	return stream, errors.Join(err, stream.Close())
}
