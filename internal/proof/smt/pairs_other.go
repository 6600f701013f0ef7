//go:build (!(amd64 || arm64) || purego) && !(wasm && hosthash)

package smt

import "crypto/sha256"

// sumPairs sets each of sums to the SHA-256 of two hashes in a row.
func sumPairs(sums, pairs []Hash) {
	var pair [2 * sha256.Size]byte
	for i := range sums {
		*(*Hash)(pair[:]), *(*Hash)(pair[sha256.Size:]) = pairs[2*i], pairs[2*i+1]
		sums[i] = sha256.Sum256(pair[:])
	}
}
