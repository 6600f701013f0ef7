package catalog

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/proof/item"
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

// A Print is a short digest of a whole bundle, the same on every machine. Several
// add up to theirs together. It is short because a machine's record has thousands.
type Print uint32

// Plus returns the print of the bundles of both.
func (p Print) Plus(other Print) Print { return (p + other) % (1 << 24) }

// PrintOf returns the print of a bundle.
func PrintOf(parts []item.Part) (p Print) {
	for i, part := range parts {
		p = p.Plus(Print(Sum(i, nil, part)))
	}
	return p
}
