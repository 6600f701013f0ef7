package admit

import (
	"crypto/sha256"

	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
)

type hash = [sha256.Size]byte

func leafHash(key item.Key) hash {
	var b [2 + len(key.Name)]byte
	return sha256.Sum256(wire.AppendKey(b[:1], key))
}

func parentHash(left, right hash) hash {
	b := [1 + 2*sha256.Size]byte{1}
	copy(b[1:], left[:])
	copy(b[1+sha256.Size:], right[:])
	return sha256.Sum256(b[:])
}

// A node is a hash, and its place in its level.
type node struct {
	place int
	hash  hash
}

// climb returns the root of an RFC 6962 tree with so many leaves, from some of them in
// rising order, which it overwrites. It asks for each other hash that it needs.
func climb(known []node, width int, sibling func() hash) hash {
	for ; width > 1; width = (width + 1) / 2 {
		above := known[:0]
		for i := 0; i < len(known); i++ {
			n := known[i]
			switch {
			case n.place%2 == 1:
				n.hash = parentHash(sibling(), n.hash)
			case i+1 < len(known) && known[i+1].place == n.place+1:
				i++
				n.hash = parentHash(n.hash, known[i].hash)
			case n.place+1 < width:
				n.hash = parentHash(n.hash, sibling())
			}
			above = append(above, node{n.place / 2, n.hash})
		}
		known = above
	}
	return known[0].hash
}
