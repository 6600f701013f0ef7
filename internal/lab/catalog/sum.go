package catalog

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/larchain/tracewell/internal/codec"
	"github.com/larchain/tracewell/internal/item"
)

// Sum returns a digest of the part at an index, and of any history proof that
// came with it. Several parts' digests add up to theirs together. Unlike a
// catalog's digests, it is the same on every machine.
func Sum(index int, proof []byte, part item.Part) uint64 {
	b := codec.AppendBytes(codec.AppendBytes(binary.AppendVarint(nil, int64(index)), proof), part.Data)
	for _, blob := range part.Blobs {
		hash := blob.Hash()
		b = append(b, hash[:]...)
	}
	sum := sha256.Sum256(b)
	return binary.BigEndian.Uint64(sum[:])
}
