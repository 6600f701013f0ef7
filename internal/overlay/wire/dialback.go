package wire

import (
	"encoding/binary"
	"net/netip"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

// The requests with which a node finds out whether strangers can reach it, or another.
const (
	TypeProbe    Type = 0x0c
	TypeObserve  Type = 0x0d
	TypeDialBack Type = 0x0e
	TypeDial     Type = 0x0f
)

// An Observe asks a peer where the request came from. The reply is an [Observation].
type Observe struct{ From transport.ID }

// Encode returns the request.
func (o Observe) Encode() []byte {
	return binary.BigEndian.AppendUint64([]byte{byte(TypeObserve)}, uint64(o.From))
}

// DecodeObserve reads a request.
func DecodeObserve(body []byte) (Observe, error) {
	r := OpenRequest(body, TypeObserve)
	return Observe{transport.ID(r.Uint64())}, r.Finish()
}

// MaxDialers is the most dialers in an [Observation].
const MaxDialers = 32

// MaxObservationSize bounds an encoded [Observation].
const MaxObservationSize = 32 + 26*MaxDialers

// An Observation answers an [Observe].
type Observation struct {
	// Addr is where the request came from.
	Addr netip.AddrPort
	// Dialers are peers to which the answering one will pass a [DialBack] on.
	Dialers []transport.Contact
}

// Encode returns the reply.
func (o Observation) Encode() []byte {
	return AppendContacts(appendAddr(nil, o.Addr), o.Dialers)
}

// DecodeObservation reads a reply.
func DecodeObservation(reply []byte) (Observation, error) {
	r := codec.NewReader(reply)
	o := Observation{Addr: readAddr(r), Dialers: ReadContacts(r, nil)}
	if len(o.Dialers) > MaxDialers {
		r.Fail("too many dialers")
	}
	return o, r.Finish()
}

// A DialBack asks for a [Dial] to be sent to an address. The reply is one byte:
// 1 if that was tried, and 0 if the dialer would not or could not be asked.
type DialBack struct {
	Dial Dial
	Addr netip.AddrPort
	// Dialer, if its ID is not zero, is the peer to pass the request on to.
	Dialer transport.Contact
	// Relay, if not zero, is the peer that has passed it on.
	Relay transport.ID
}

// Encode returns the request.
func (d DialBack) Encode() []byte {
	b := binary.BigEndian.AppendUint64([]byte{byte(TypeDialBack)}, uint64(d.Dial))
	return binary.BigEndian.AppendUint64(appendContact(appendAddr(b, d.Addr), d.Dialer), uint64(d.Relay))
}

// DecodeDialBack reads a request.
func DecodeDialBack(body []byte) (DialBack, error) {
	r := OpenRequest(body, TypeDialBack)
	return DialBack{Dial: Dial(r.Uint64()), Addr: readAddr(r), Dialer: readContact(r), Relay: transport.ID(r.Uint64())}, r.Finish()
}

// A Dial is a random number that a peer has chosen, on its way back to that peer. It has no reply.
type Dial uint64

// Encode returns the request.
func (d Dial) Encode() []byte {
	return binary.BigEndian.AppendUint64([]byte{byte(TypeDial)}, uint64(d))
}

// DecodeDial reads a request.
func DecodeDial(body []byte) (Dial, error) {
	r := OpenRequest(body, TypeDial)
	return Dial(r.Uint64()), r.Finish()
}

// A Probe asks a dialer to call a peer as a stranger. The reply is one byte: 1 if
// anything came back, and 0 if not. A dialer that cannot tell resets the call.
type Probe struct{ Peer transport.Contact }

// Encode returns the request.
func (p Probe) Encode() []byte { return appendContact([]byte{byte(TypeProbe)}, p.Peer) }

// DecodeProbe reads a request.
func DecodeProbe(body []byte) (Probe, error) {
	r := OpenRequest(body, TypeProbe)
	return Probe{readContact(r)}, r.Finish()
}
