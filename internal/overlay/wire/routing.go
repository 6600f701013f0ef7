package wire

import (
	"encoding/binary"
	"net/netip"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/history"
)

// OpenRequest returns a reader of what follows a request's type.
func OpenRequest(body []byte, want Type) *codec.Reader {
	r := codec.NewReader(body)
	if Type(r.Byte()) != want {
		r.Fail("another type of request")
	}
	return r
}

const (
	// MaxStatus is the most bytes that a pong has for its network and status together.
	MaxStatus = 64
	// markedSize of them name the network. An earlier peer names none, and its status is shorter than that.
	markedSize = 9
)

// A Ping asks whether a peer is alive.
type Ping struct {
	// To is the address that was called. The reply is bound to the request, so
	// a peer that vouches for it cannot be made to vouch for a forwarder's.
	To netip.AddrPort
	// From, if its ID is not zero, asks to be known as a peer.
	From transport.Contact
	// News asks for a ping in return, since its hint has changed. Only a pong is sealed.
	News bool
}

// Encode returns the request.
func (p Ping) Encode() []byte {
	b := append(appendContact(appendAddr([]byte{byte(TypePing)}, p.To), p.From), 0)
	if p.News {
		b[len(b)-1] = 1
	}
	return b
}

// DecodePing reads a request.
func DecodePing(body []byte) (Ping, error) {
	r := OpenRequest(body, TypePing)
	return Ping{To: readAddr(r), From: readContact(r), News: r.Int(1) == 1}, r.Finish()
}

// A Reach says whether strangers can call a peer at an address.
type Reach uint8

const (
	// Unchecked means that the peer has yet to find out.
	Unchecked Reach = iota
	// Reachable means that they can.
	Reachable
	// Unreachable means that a router or firewall keeps them out.
	Unreachable
	// Elsewhere means that the address is not the peer's own.
	Elsewhere
)

// A Pong answers a [Ping].
type Pong struct {
	// Reach is the peer's word on the address that was called.
	Reach Reach
	// Hint is its word on itself.
	Hint hint.Hint
	// Network is the one that it belongs to, or zero.
	Network history.Mark
	// Status is for the layers above routing.
	Status []byte
}

// Encode returns the reply.
func (p Pong) Encode() []byte {
	b := p.Hint.Append([]byte{byte(p.Reach)})
	if p.Network != 0 || len(p.Status) >= markedSize {
		b = binary.BigEndian.AppendUint64(append(b, 0), uint64(p.Network))
	}
	return append(b, p.Status...)
}

// DecodePong reads a reply.
func DecodePong(reply []byte) (Pong, error) {
	r := codec.NewReader(reply)
	p := Pong{Reach: Reach(r.Int(int(Elsewhere))), Hint: hint.Read(r)}
	if r.Len() >= markedSize {
		r.Int(0)
		if p.Network = history.Mark(r.Uint64()); p.Network == 0 && r.Len() < markedSize {
			r.Fail("a needless mark")
		}
	}
	p.Status = r.Take(min(r.Len(), MaxStatus-markedSize))
	return p, r.Finish()
}

// MaxNearest is the most contacts that a [Nearest] can ask for.
const MaxNearest = 256

// A Nearest asks for the peers nearest a point. The reply is a list of entries.
type Nearest struct {
	Point uint64
	Count int
}

// Encode returns the request.
func (n Nearest) Encode() []byte {
	return binary.AppendUvarint(binary.BigEndian.AppendUint64([]byte{byte(TypeNearest)}, n.Point), uint64(n.Count))
}

// DecodeNearest reads a request.
func DecodeNearest(body []byte) (Nearest, error) {
	r := OpenRequest(body, TypeNearest)
	return Nearest{Point: r.Uint64(), Count: r.Int(MaxNearest)}, r.Finish()
}

// A Slice is the identities whose first Bits bits are those of Prefix. As a
// request, it asks for all peers in it. The reply is a list of entries.
type Slice struct {
	Prefix uint64
	Bits   int
}

// SliceOf returns the slice of the given length in which a point lies.
func SliceOf(point uint64, bits int) Slice { return Slice{point &^ (^uint64(0) >> bits), bits} }

// Last returns the highest point in the slice.
func (s Slice) Last() uint64 { return s.Prefix | ^uint64(0)>>s.Bits }

// Contains reports whether an identity lies in the slice.
func (s Slice) Contains(id transport.ID) bool {
	return s.Prefix <= uint64(id) && uint64(id) <= s.Last()
}

// Encode returns the request.
func (s Slice) Encode() []byte {
	return append(binary.BigEndian.AppendUint64([]byte{byte(TypeSlice)}, s.Prefix), byte(s.Bits))
}

// DecodeSlice reads a request.
func DecodeSlice(body []byte) (Slice, error) {
	r := OpenRequest(body, TypeSlice)
	return SliceOf(r.Uint64(), r.Int(64)), r.Finish()
}
