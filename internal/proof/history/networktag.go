package history

import (
	"crypto/sha256"
	"encoding/binary"
)

// A NetworkTag is a short name of a network, which tells honest peers of two networks apart and proves nothing.
// Its high half stands for the chain and its sharding. Its low half, which is even, stands for the attesters.
// A half that is zero is not known.
type NetworkTag uint64

// NetworkTag returns the network's tag. A newer pin does not change it.
func (r *Root) NetworkTag() NetworkTag {
	chain := sha256.Sum256(append(binary.BigEndian.AppendUint64(nil, r.ChainID), r.ShardBits))
	tag := NetworkTag(binary.BigEndian.Uint32(chain[:])) << 32
	for _, key := range r.attesters {
		tag ^= NetworkTag(binary.BigEndian.Uint32(key) &^ 1)
	}
	return tag
}

// Differs reports whether two tags are surely of different networks.
func (m NetworkTag) Differs(other NetworkTag) bool {
	differ := func(a, b uint32) bool { return a != b && a != 0 && b != 0 }
	return differ(uint32(m>>32), uint32(other>>32)) || differ(uint32(m), uint32(other))
}
