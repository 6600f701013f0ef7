//go:build (amd64 || arm64) && !purego

package smt

import "github.com/prysmaticlabs/gohashtree"

// sumPairs sets each of sums to the SHA-256 of two hashes in a row, several at a time.
func sumPairs(sums, pairs []Hash) { gohashtree.HashChunks(sums, pairs[:2*len(sums)]) }
