// Package merkle hashes the nodes of Merkle trees, which is most of the work of
// checking a proof. An inner node's hash is the SHA-256 of 65 bytes: a tag, and
// the hashes of its two children.
//
// On amd64 with the SHA extensions, [Sum] is about twice as fast as
// crypto/sha256, and a [Batch] three times. Everywhere else, and under the
// build tag purego, the package calls crypto/sha256.
package merkle

import "crypto/sha256"

// A Hash is a SHA-256.
type Hash = [sha256.Size]byte

// A node is a hash to be computed.
type node struct {
	out      *Hash
	children [2]*Hash
	tag      byte
}

// Sum returns the hash of one node.
func Sum(tag byte, left, right *Hash) (out Hash) {
	sumOne(&node{&out, [2]*Hash{left, right}, tag})
	return out
}

// MaxShort bounds the message of [SumShort]: with its padding, it fills three blocks.
const MaxShort = 3*sha256.BlockSize - 9

// SumShort returns the SHA-256 of some pieces in a row, such as a leaf's. It
// panics if they are longer than [MaxShort].
func SumShort(pieces ...[]byte) Hash {
	var blocks [3 * sha256.BlockSize]byte
	size := 0
	for _, p := range pieces {
		size += copy(blocks[size:size+len(p):MaxShort], p)
	}
	return sumBlocks(&blocks, size)
}

// Prefetch hints that the start of a proof is soon to be hashed. A proof is read
// in short runs and backwards, which the processor does not foresee.
func Prefetch(proof []byte) { prefetch(proof[:min(len(proof), 16<<10)]) }
