package wire

import (
	"encoding/binary"

	"github.com/larchain/tracewell/internal/proof/item"
)

// A Keep asks a peer to be a cache of an item's first parts. The reply is a [Status]
// alone, and is [StatusOffer] once the peer has them.
type Keep struct {
	Key   item.Key
	Parts int
}

// Encode returns the request.
func (k Keep) Encode() []byte {
	return binary.AppendUvarint(AppendKey([]byte{byte(TypeKeep)}, k.Key), uint64(k.Parts))
}

// DecodeKeep reads a request.
func DecodeKeep(body []byte) (Keep, error) {
	r := OpenRequest(body, TypeKeep)
	k := Keep{ReadKey(r), r.Int(item.MaxParts)}
	if k.Parts == 0 {
		r.Fail("no parts wanted")
	}
	return k, r.Finish()
}
