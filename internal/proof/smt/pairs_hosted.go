//go:build wasm && hosthash

package smt

import "unsafe"

// sumPairs sets each of sums to the SHA-256 of two hashes in a row, four at a time.
func sumPairs(sums, pairs []Hash) {
	if pairs = pairs[:2*len(sums)]; len(sums) > 0 {
		hostSumPairs(unsafe.Pointer(&sums[0]), unsafe.Pointer(&pairs[0]), int32(len(sums)))
	}
}

// hostSumPairs is js/src/sha256.js. Only the JavaScript package has that, so only its build sets the tag.
//
//go:wasmimport tracewell sumPairs
//go:noescape
func hostSumPairs(sums, pairs unsafe.Pointer, count int32)
