package wire

import (
	"encoding/binary"

	"github.com/larchain/tracewell/internal/overlay/transport"
)

// TypeKey is the first byte of a [KeyOf].
const TypeKey Type = 0x0b

// A KeyOf asks a peer for the whole key of a live neighbour with this ID. The reply is the key.
type KeyOf transport.ID

// Encode returns the request.
func (k KeyOf) Encode() []byte {
	return binary.BigEndian.AppendUint64([]byte{byte(TypeKey)}, uint64(k))
}

// DecodeKeyOf reads a request.
func DecodeKeyOf(body []byte) (KeyOf, error) {
	r := OpenRequest(body, TypeKey)
	return KeyOf(r.Uint64()), r.Finish()
}
