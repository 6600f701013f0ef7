package history

import (
	"math/bits"
	"slices"

	"golang.org/x/mod/sumdb/tlog"
)

// A node is the perfect subtree over 2^height leaves, starting at a multiple of that.
type node struct {
	height int
	index  uint64
}

func leaf(block uint64) node { return node{0, block} }

func (n node) start() uint64 { return n.index << n.height }
func (n node) end() uint64   { return (n.index + 1) << n.height }
func (n node) left() node    { return node{n.height - 1, 2 * n.index} }
func (n node) right() node   { return node{n.height - 1, 2*n.index + 1} }

// covers reports whether a block is one of the node's leaves.
func (n node) covers(block uint64) bool { return block>>n.height == n.index }

// sibling returns the node that a block's path passes at a height.
func sibling(block uint64, height int) node { return node{height, block>>height ^ 1} }

// peaks returns the largest nodes that make up a tree, tallest first.
func peaks(size uint64) []node {
	nodes := make([]node, 0, bits.OnesCount64(size))
	for rest := size; rest > 0; {
		height := bits.Len64(rest) - 1
		nodes = append(nodes, node{height, size>>height - 1})
		rest -= 1 << height
	}
	return nodes
}

// peakOver returns the peak that covers a block below size.
func peakOver(block, size uint64) node {
	height := bits.Len64(block^size) - 1
	return node{height, block >> height}
}

func leafHash(header [32]byte) tlog.Hash { return tlog.RecordHash(header[:]) }

// climb returns the hash of the node that a path, lowest sibling first, leads to.
func climb(block uint64, header [32]byte, path []tlog.Hash) tlog.Hash {
	h := leafHash(header)
	for height, other := range path {
		if block>>height&1 == 0 {
			h = tlog.NodeHash(h, other)
		} else {
			h = tlog.NodeHash(other, h)
		}
	}
	return h
}

// A tree holds every perfect subtree's hash, in the order of [tlog.StoredHashIndex].
// Like a slice, it shares memory with the trees that were grown from it.
type tree struct {
	leaves uint64
	hashes []tlog.Hash
}

func (t tree) at(n node) tlog.Hash { return t.hashes[tlog.StoredHashIndex(n.height, int64(n.index))] }

// clipped returns t in a form that is copied before it grows.
func (t tree) clipped() tree { return tree{t.leaves, slices.Clip(t.hashes)} }

func (t tree) grow(h tlog.Hash) tree {
	t.hashes = append(t.hashes, h)
	for n := leaf(t.leaves); n.index&1 == 1; n = (node{n.height + 1, n.index / 2}) {
		h = tlog.NodeHash(t.at(node{n.height, n.index - 1}), h)
		t.hashes = append(t.hashes, h)
	}
	t.leaves++
	return t
}

// An epoch holds the header hashes of one epoch so far, and the tree over them.
type epoch struct {
	headers [][32]byte
	tree    tree
}

func (e epoch) grow(headers [][32]byte) epoch {
	e.headers = append(e.headers, headers...)
	for _, h := range headers {
		e.tree = e.tree.grow(leafHash(h))
	}
	return e
}

func (e epoch) closed() bool { return len(e.headers) == EpochSize }

// at returns the hash of a node of the whole history that lies in this epoch.
func (e epoch) at(n node) tlog.Hash {
	return e.tree.at(node{n.height, n.index % (EpochSize >> n.height)})
}

func (e epoch) root() tlog.Hash { return e.at(node{epochHeight, 0}) }

// path returns a block's way to the root of its epoch, which is closed.
func (e epoch) path(block uint64) []tlog.Hash {
	path := make([]tlog.Hash, epochHeight)
	for height := range path {
		path[height] = e.at(sibling(block, height))
	}
	return path
}
