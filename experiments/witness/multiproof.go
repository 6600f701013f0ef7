package main

import (
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/proof/smt"
)

// The rival of the tape is a minimal multiproof: the opened part of the tree,
// written once, depth first. It has no hash that could be computed.

const (
	empty = iota
	leaf
	inner
)

// A node is a subtree of which a witness shows at least the hash.
type node struct {
	kind   byte
	opened bool
	hash   [32]byte
	sides  [2]*node
	path   smt.Path
	value  []byte
	// touched is set for a leaf whose own key replay reads, and so could supply.
	touched bool
}

func side(path smt.Path, depth int) int { return int(path[depth/8] >> (7 - depth%8) & 1) }

// open takes the entry for a path, if it has one, from an honest tape.
func (n *node) open(path smt.Path, tape *codec.Reader) {
	depth := 0
	for ; n.opened && n.kind == inner; depth++ {
		n = n.sides[side(path, depth)]
	}
	if !n.opened && n.kind != empty {
		tag := int(tape.Uvarint())
		bitmap := tape.Take((tag/3 + 7) / 8)
		for level := range tag / 3 {
			sibling := new(node)
			if bitmap[level/8]>>(level%8)&1 != 0 {
				sibling.hash = tape.Hash()
				sibling.kind = sibling.hash[31] & 3
			}
			s := side(path, depth+level)
			n.kind, n.opened, n.sides[s], n.sides[1-s] = inner, true, new(node), sibling
			n = n.sides[s]
		}
		if tag%3 != 0 {
			n.kind, n.opened, n.path = leaf, true, path
			if tag%3 == 2 {
				n.path = tape.Hash()
			}
			n.value = tape.Bytes()
		}
	}
	n.touched = n.touched || n.opened && n.path == path
}

// A multiproof has three bits of shape for each node, its kind and whether it
// is opened, and then the bytes of hashes and leaves.
type multiproof struct {
	shape []byte // not packed, but counted as if it were
	data  []byte
	// suppliable counts the bytes of the paths that replay could supply.
	suppliable int
}

func (m *multiproof) size() int { return (3*len(m.shape)+7)/8 + len(m.data) }

func (m *multiproof) write(n *node) {
	if !n.opened {
		if m.shape = append(m.shape, n.kind); n.kind != empty {
			m.data = append(m.data, n.hash[:]...)
		}
		return
	}
	m.shape = append(m.shape, 4|n.kind)
	if n.kind == inner {
		m.write(n.sides[0])
		m.write(n.sides[1])
		return
	}
	m.data = codec.AppendBytes(append(m.data, n.path[:]...), n.value)
	if n.touched {
		m.suppliable += len(n.path)
	}
}

// verify checks the multiproof against a root. It builds no tree to read
// from, so it takes less time than any use of one could.
func (m *multiproof) verify(root [32]byte) error {
	shape, data := m.shape, codec.NewReader(m.data)
	sum := func(kind byte, message []byte) [32]byte {
		h := sha256.Sum256(message)
		h[31] = h[31]&^3 | kind
		return h
	}
	var read func() [32]byte
	read = func() [32]byte {
		bits := shape[0]
		shape = shape[1:]
		switch bits {
		case empty:
			return [32]byte{}
		case 4 | leaf:
			path := data.Take(32)
			return sum(leaf, slices.Concat(path, data.Bytes()))
		case 4 | inner:
			left, right := read(), read()
			return sum(inner, append(append(make([]byte, 0, 64), left[:]...), right[:]...))
		}
		return data.Hash()
	}
	if read() != root {
		return errors.New("the multiproof misses its root")
	}
	return data.Finish()
}
