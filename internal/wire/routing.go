package wire

import (
	"encoding/binary"

	"github.com/larchain/tracewell/internal/codec"
	"github.com/larchain/tracewell/internal/transport"
)

// OpenRequest returns a reader of what follows a request's type.
func OpenRequest(body []byte, want Type) *codec.Reader {
	r := codec.NewReader(body)
	if Type(r.Byte()) != want {
		r.Fail("another type of request")
	}
	return r
}

// MaxStatus is the longest status that a pong carries.
const MaxStatus = 64

// A Ping asks whether a peer is alive.
type Ping struct {
	// From, if its ID is not zero, asks to be known as a peer. Without an
	// address, it is at the one that the ping came from.
	From transport.Contact
}

// Encode returns the request.
func (p Ping) Encode() []byte {
	b := binary.BigEndian.AppendUint64([]byte{byte(TypePing)}, uint64(p.From.ID))
	if p.From.Addr.IsValid() {
		b = AppendContacts(b, []transport.Contact{p.From})
	}
	return b
}

// DecodePing reads a request.
func DecodePing(body []byte) (Ping, error) {
	r := OpenRequest(body, TypePing)
	p := Ping{transport.Contact{ID: transport.ID(r.Uint64())}}
	if r.Len() > 0 {
		if from := ReadContacts(r, nil); len(from) == 1 && from[0].ID == p.From.ID {
			p.From = from[0]
		} else {
			r.Fail("not the sender's address")
		}
	}
	return p, r.Finish()
}

// A Pong answers a [Ping].
type Pong struct {
	// Known is true if the peer has reached the pinger at its address.
	Known bool
	// Status is for the layers above routing.
	Status []byte
}

// Encode returns the reply.
func (p Pong) Encode() []byte {
	b := make([]byte, 1, 1+len(p.Status))
	if p.Known {
		b[0] = 1
	}
	return append(b, p.Status...)
}

// DecodePong reads a reply.
func DecodePong(reply []byte) (Pong, error) {
	r := codec.NewReader(reply)
	return Pong{Known: r.Int(1) == 1, Status: r.Take(min(r.Len(), MaxStatus))}, r.Finish()
}

// MaxNearest is the most contacts that a [Nearest] can ask for.
const MaxNearest = 256

// A Nearest asks for the peers nearest a point. The reply is a list of contacts.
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
// request, it asks for all peers in it. The reply is a list of contacts.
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
