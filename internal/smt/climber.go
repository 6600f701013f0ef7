package smt

import (
	"crypto/sha256"
	"encoding"
	"encoding/binary"
	"hash"
)

// A climber hashes its way up a path, which is most of the work of reading a
// tape. It stands at one node at a time.
//
// sha256.Sum256 spends nearly half of its time on buffering and padding. A
// climber writes whole blocks that are padded already, so the hash's state is
// the digest, and takes that from the marshalled state.
type climber struct {
	sha   openHash
	state []byte // marshalled, with the hash of the present node
	kind  kind   // of the present node
	pair  [2 * sha256.BlockSize]byte
	leaf  [3 * sha256.BlockSize]byte
}

type openHash interface {
	hash.Hash
	encoding.BinaryAppender
}

func newClimber() *climber {
	c := &climber{sha: sha256.New().(openHash)}
	c.sum(pad(c.pair[:len(pair{})])) // gives state its size; the padding stays
	return c
}

// pad extends a message to whole blocks as SHA-256 does, within its capacity.
func pad(message []byte) []byte {
	n := len(message)
	blocks := message[:(n+8+sha256.BlockSize)&^(sha256.BlockSize-1)]
	clear(blocks[n:])
	blocks[n] = 0x80
	binary.BigEndian.PutUint64(blocks[len(blocks)-8:], uint64(8*n))
	return blocks
}

func (c *climber) sum(blocks []byte) {
	c.sha.Reset()
	c.sha.Write(blocks)
	c.state, _ = c.sha.AppendBinary(c.state[:0]) // never fails
}

func (c *climber) hash() *Hash {
	const magicSize = 4 // what comes before the digest in the marshalled state
	return (*Hash)(c.state[magicSize:])
}

// digest returns the present node.
func (c *climber) digest() digest { return digest{*c.hash(), c.kind} }

// start stands at a node whose hash is known.
func (c *climber) start(d *digest) { *c.hash(), c.kind = d.hash, d.kind }

// startAtLeaf stands at a leaf.
func (c *climber) startAtLeaf(w *Write) {
	c.sum(pad(appendLeafMessage(c.leaf[:0], &w.Path, w.Value)))
	c.kind = kindLeaf
}

// up moves to the inner node that has the present one on one side.
func (c *climber) up(side int, siblingKind kind, sibling *Hash) {
	p := (*pair)(c.pair[:])
	p.setKinds(side, c.kind, siblingKind)
	other := *sibling // by way of a variable, it is copied without memmove
	*p.hash(1 - side) = other
	// The state was just written 4 bytes at a time. A wider read would stall.
	from, to := c.hash(), p.hash(side)
	for i := 0; i < len(from); i += 4 {
		binary.LittleEndian.PutUint32(to[i:], binary.LittleEndian.Uint32(from[i:]))
	}
	c.sum(c.pair[:])
	c.kind = kindInner
}
