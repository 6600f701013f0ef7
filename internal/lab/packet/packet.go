// Package packet reads what the lab must know of a datagram, as anyone on its
// path could. docs/protocol/transport.md has the formats.
package packet

import (
	"encoding/binary"
	"slices"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

// The first bytes of datagrams.
const (
	ask   = 0x21
	done  = 0x23
	intro = 0x24
	data  = 0x25
	reset = 0x28
)

const (
	callOffset    = 1
	tokenOffset   = 41
	pieceOffset   = 17
	requestOffset = transport.MaxDatagram - transport.MaxRequest
)

// Call returns the call to which a datagram belongs, or 0 if it is too short to have one.
func Call(b []byte) uint64 {
	if len(b) < callOffset+8 {
		return 0
	}
	return binary.BigEndian.Uint64(b[callOffset:])
}

// Request returns the type of the request in a datagram, if it has one.
func Request(b []byte) (wire.Type, bool) {
	if len(b) <= requestOffset || b[0] != ask {
		return 0, false
	}
	return wire.Type(b[requestOffset]), true
}

// Body returns the request in a datagram, without its padding, or nil if it has none.
func Body(b []byte) []byte {
	if _, ok := Request(b); !ok {
		return nil
	}
	return b[requestOffset:min(len(b), requestOffset+int(binary.BigEndian.Uint16(b[requestOffset-2:])))]
}

// WithBody returns a copy of a datagram, with another request of the same length.
func WithBody(b, body []byte) []byte {
	b = slices.Clone(b)
	copy(Body(b), body)
	return b
}

// ClearProof takes the token out of a datagram that has a request.
func ClearProof(b []byte) { clear(b[tokenOffset:][:8]) }

// Piece returns which of how many pieces of a reply a datagram is. The total is 0 if it holds none.
func Piece(b []byte) (number, total uint16) {
	if len(b) < pieceOffset+6 || b[0] != intro && b[0] != data {
		return 0, 0
	}
	const hello, firstPiece, otherPiece = 0xffff, 1153, 1193
	if number = binary.BigEndian.Uint16(b[pieceOffset:]); number == hello {
		return 0, 0
	}
	return number, uint16((binary.BigEndian.Uint32(b[pieceOffset+2:]) + 2*otherPiece - firstPiece - 1) / otherPiece)
}

// IsDone reports whether a datagram says that the caller wants no more.
func IsDone(b []byte) bool { return len(b) > 0 && b[0] == done }

// IsReset reports whether a datagram says that the peer will not reply.
func IsReset(b []byte) bool { return len(b) > 0 && b[0] == reset }
