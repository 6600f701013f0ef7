package overquic

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/quic-go/quic-go"

	"github.com/larchain/tracewell/experiments/simkit"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

// sharedKey seals every peer's tickets and tokens, so one of each opens every
// door. That is not safe. It stands in for a client that has been given both by
// each holder, and so measures the most that 0-RTT could gain.
func sharedKey() [32]byte { return sha256.Sum256([]byte(protocol)) }

// Tickets keeps the first session ticket and address token that it is given,
// and offers them to every peer. The zero value holds none.
type Tickets struct {
	session sessionSlot
	token   tokenSlot
}

type sessionSlot struct {
	atomic.Pointer[tls.ClientSessionState]
}

func (s *sessionSlot) Put(_ string, state *tls.ClientSessionState) { s.CompareAndSwap(nil, state) }

func (s *sessionSlot) Get(string) (*tls.ClientSessionState, bool) {
	state := s.Load()
	return state, state != nil
}

type tokenSlot struct {
	atomic.Pointer[quic.ClientToken]
}

func (s *tokenSlot) Put(_ string, token *quic.ClientToken) { s.CompareAndSwap(nil, token) }
func (s *tokenSlot) Pop(string) *quic.ClientToken          { return s.Load() }

// Fill gets a ticket and a token for an address, by a handshake on a network
// of its own. The token records a round trip, which is that to a near peer.
func (t *Tickets) Fill(addr netip.AddrPort) error {
	const roundTrip = 40 * time.Millisecond
	network := netsim.New(netsim.Uniform{Path: netsim.Path{Delay: roundTrip / 2}}, 0)
	issuer := transport.Contact{Addr: netip.AddrPortFrom(addr.Addr().Next(), 1)}
	var ends [2]*Carrier
	for i, at := range []netip.AddrPort{issuer.Addr, addr} {
		conn, err := network.Listen(at, netsim.Peer)
		if err != nil {
			return err
		}
		ends[i] = NewCarrier(simkit.PacketConn{Conn: conn}, t)
		defer ends[i].Close()
	}
	seed := sharedKey()
	if err := ends[0].Serve(ed25519.NewKeyFromSeed(seed[:]), nil); err != nil {
		return err
	}
	if _, err := ends[1].Dial(context.Background(), issuer); err != nil {
		return err
	}
	for range 100 {
		if time.Sleep(roundTrip / 4); t.session.Load() != nil && t.token.Load() != nil {
			return nil
		}
	}
	return errors.New("the issuer sent no ticket or no token")
}
