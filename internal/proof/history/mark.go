package history

import (
	"crypto/sha256"
	"encoding/binary"
)

// A Mark is a short name of a network, which tells honest peers of two networks apart and proves nothing.
// Its high half stands for the chain and its sharding. Its low half, which is even, stands for the attesters.
// A half that is zero is not known.
type Mark uint64

// Mark returns the network's. A newer pin does not change it.
func (r *Root) Mark() Mark {
	name := append(binary.BigEndian.AppendUint64(nil, r.ChainID), r.ShardBits)
	if r.Ethereum != nil {
		name = append(name, r.Ethereum.Genesis...)
	}
	chain := sha256.Sum256(name)
	mark := Mark(binary.BigEndian.Uint32(chain[:])) << 32
	for _, key := range r.attesters {
		mark ^= Mark(binary.BigEndian.Uint32(key) &^ 1)
	}
	return mark
}

// OfAttesters returns the half that the attesters' keys make.
func (m Mark) OfAttesters() Mark { return Mark(uint32(m)) }

// Differs reports whether two marks are surely of different networks.
func (m Mark) Differs(other Mark) bool {
	differ := func(a, b uint32) bool { return a != b && a != 0 && b != 0 }
	return differ(uint32(m>>32), uint32(other>>32)) || differ(uint32(m), uint32(other))
}
