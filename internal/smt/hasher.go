package smt

import (
	"crypto/sha256"
	"encoding"
	"encoding/binary"
	"hash"
)

// A pairHasher gives sha256.Sum256 of a pair in two thirds of the time, which
// matters because that is most of the work of reading a tape.
//
// Sum256 spends nearly half of its time on buffering and padding. A pairHasher
// writes two whole blocks that are padded already, so the hash's state is the
// digest, and takes that from the marshalled state.
type pairHasher struct {
	sha    openHash
	padded [2 * sha256.BlockSize]byte
	state  []byte
}

type openHash interface {
	hash.Hash
	encoding.BinaryAppender
}

func newPairHasher() *pairHasher {
	h := &pairHasher{sha: sha256.New().(openHash)}
	h.padded[len(pair{})] = 0x80
	binary.BigEndian.PutUint64(h.padded[len(h.padded)-8:], uint64(8*len(pair{})))
	return h
}

// raise replaces d with its parent, the inner node that has it on one side.
func (h *pairHasher) raise(d *digest, side int, sibling *digest) {
	const magicSize = 4 // what comes before the digest in the marshalled state
	(*pair)(h.padded[:]).set(side, d, sibling)
	h.sha.Reset()
	h.sha.Write(h.padded[:])
	h.state, _ = h.sha.AppendBinary(h.state[:0]) // never fails
	sum := Hash(h.state[magicSize:])
	d.hash, d.kind = sum, kindInner
}
