package catalog

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/larchain/tracewell/internal/codec"
	"github.com/larchain/tracewell/internal/item"
)

// Fold adds a part, and any history proof that came with it, to a running
// digest. Unlike a catalog's digests, it is the same on every machine.
func Fold(digest uint64, proof []byte, part item.Part) uint64 {
	b := codec.AppendBytes(codec.AppendBytes(binary.BigEndian.AppendUint64(nil, digest), proof), part.Data)
	for _, blob := range part.Blobs {
		hash := blob.Hash()
		b = append(b, hash[:]...)
	}
	sum := sha256.Sum256(b)
	return binary.BigEndian.Uint64(sum[:])
}
