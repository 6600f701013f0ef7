package merkle

import (
	"crypto/sha256"
	"encoding"
	"encoding/binary"
	"hash"
	"sync"
)

const nodeSize = 1 + 2*sha256.Size

func (n *node) fill(message *[nodeSize]byte) {
	left, right := *n.children[0], *n.children[1] // by way of variables, they are copied without memmove
	message[0], *(*Hash)(message[1:]), *(*Hash)(message[1+sha256.Size:]) = n.tag, left, right
}

func sumPortably(n *node) {
	var message [nodeSize]byte
	n.fill(&message)
	*n.out = sha256.Sum256(message[:])
}

// pad extends a message that has only zeros after it to whole blocks, as SHA-256 does.
func pad(message []byte) []byte {
	size := len(message)
	blocks := message[:(size+8+sha256.BlockSize)&^(sha256.BlockSize-1)]
	blocks[size] = 0x80
	binary.BigEndian.PutUint64(blocks[len(blocks)-8:], uint64(8*size))
	return blocks
}

// A padded spares the third of sha256.Sum256 that is buffering and padding. It
// writes blocks that are padded already, so the hash's state is the digest, and
// takes that from the marshalled state.
type padded struct {
	sha    openHash
	state  []byte
	blocks []byte
}

type openHash interface {
	hash.Hash
	encoding.BinaryAppender
}

var paddeds = sync.Pool{New: func() any {
	return &padded{sha: sha256.New().(openHash), blocks: pad(make([]byte, nodeSize, 2*sha256.BlockSize))}
}}

func sumWavesPortably(waves [][]node) {
	const magicSize = 4 // what comes before the digest in the marshalled state
	p := paddeds.Get().(*padded)
	defer paddeds.Put(p)
	for _, wave := range waves {
		for i := range wave {
			wave[i].fill((*[nodeSize]byte)(p.blocks))
			p.sha.Reset()
			p.sha.Write(p.blocks)
			p.state, _ = p.sha.AppendBinary(p.state[:0]) // never fails
			// The state was just written 4 bytes at a time. A wider read would stall.
			from, to := (*Hash)(p.state[magicSize:]), wave[i].out
			for j := 0; j < len(from); j += 4 {
				binary.LittleEndian.PutUint32(to[j:], binary.LittleEndian.Uint32(from[j:]))
			}
		}
	}
}
