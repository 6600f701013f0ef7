package index

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/larchain/tracewell/internal/base/codec"
)

// A Node is a subtree of a table's rows.
type Node struct {
	Hash [32]byte
	// Touch is the greatest [Summary.Touch] below it. A parent's hash covers its children's, so the
	// path of one row proves which block last touched each subtree of the state around a key.
	Touch uint32
}

func rowNode(row []byte, touch uint32) Node {
	n, h := Node{Touch: touch}, sha256.New()
	h.Write([]byte{0})
	h.Write(row)
	h.Sum(n.Hash[:0])
	return n
}

func join(left, right Node) Node {
	b := append(make([]byte, 0, 1+2*NodeSize), 1)
	return Node{sha256.Sum256(right.AppendFixed(left.AppendFixed(b))), max(left.Touch, right.Touch)}
}

// NodeSize is the length of what [Node.AppendFixed] appends.
const NodeSize = 32 + 4

// AppendFixed appends the node as its parent hashes it.
func (n Node) AppendFixed(b []byte) []byte { return be.AppendUint32(append(b, n.Hash[:]...), n.Touch) }

// A Tree is a complete binary tree. Its root is at 1, the children of i are at 2i and 2i+1, and its second half is the leaves.
type Tree []Node

// Fill computes the rest of the tree from its leaves, and returns the root.
func (t Tree) Fill() Node {
	for i := len(t)/2 - 1; i > 0; i-- {
		t[i] = join(t[2*i], t[2*i+1])
	}
	return t[1]
}

// Siblings returns where the path of a leaf lies in a [Tree] with so many leaves, bottom-up.
func Siblings(leaves, leaf int) (places []int) {
	for i := leaves + leaf; i > 1; i /= 2 {
		places = append(places, i^1)
	}
	return places
}

// Climb returns the root above a leaf with a path.
func Climb(n Node, leaf int, path []Node) Node {
	for i, sibling := range path {
		if leaf>>i&1 == 0 {
			n = join(n, sibling)
		} else {
			n = join(sibling, n)
		}
	}
	return n
}

func appendPath(b []byte, path []Node) []byte {
	for _, n := range path {
		b = binary.AppendUvarint(append(b, n.Hash[:]...), uint64(n.Touch))
	}
	return b
}

func readPath(r *codec.Reader, l Level, length int) []Node {
	path := make([]Node, length)
	for i := range path {
		path[i] = Node{r.Hash(), readTouch(r, l)}
	}
	return path
}

func readTouch(r *codec.Reader, l Level) uint32 { return uint32(r.Int(int(l.Blocks()))) }
