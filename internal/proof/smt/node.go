package smt

import "github.com/larchain/tracewell/internal/base/codec"

// bucketSize is the most leaves that one node keeps packed. Hashes inside a
// bucket are computed when needed, which trades a little time for most of the
// tree's memory and pointers.
const bucketSize = 4

// A node is a subtree of a [Tree], and never changes. It is nil if empty, and
// otherwise either a branch or a bucket.
type node struct {
	sides  [2]*node // of a branch, which is always an inner node
	hash   Hash
	bucket []byte // leaves in order of path, as written by appendLeaf
}

func (n *node) isBranch() bool { return n != nil && n.bucket == nil }

func (n *node) summary() Hash {
	if n == nil {
		return Hash{}
	}
	return n.hash
}

func appendLeaf(b []byte, leaf Write) []byte {
	return codec.AppendBytes(append(b, leaf.Path[:]...), leaf.Value)
}

const leafHeader = len(Path{}) + 1

// unpack appends to dst the leaves that appendLeaf wrote to b.
func unpack(dst []Write, b []byte) []Write {
	for len(b) > 0 {
		end := leafHeader + int(b[leafHeader-1])
		dst, b = append(dst, Write{Path(b), b[leafHeader:end:end]}), b[end:]
	}
	return dst
}

// leaves appends to dst the leaves of a node that is not a branch.
func (n *node) leaves(dst []Write) []Write {
	if n == nil {
		return dst
	}
	return unpack(dst, n.bucket)
}

// grow returns the subtree at depth that holds just the sorted leaves.
func grow(leaves []Write, depth int) *node {
	if len(leaves) == 0 {
		return nil
	}
	if len(leaves) > bucketSize {
		sides := split(leaves, depth)
		return join(grow(sides[0], depth+1), grow(sides[1], depth+1))
	}
	size := 0
	for i := range leaves {
		size += leafHeader + len(leaves[i].Value)
	}
	n := &node{hash: hashOf(leaves, depth), bucket: make([]byte, 0, size)}
	for _, leaf := range leaves {
		n.bucket = appendLeaf(n.bucket, leaf)
	}
	return n
}

// join returns the subtree with the given sides.
func join(left, right *node) *node {
	switch l, r := left.summary(), right.summary(); {
	case !lifts(kindOf(&l), kindOf(&r)):
		return &node{sides: [2]*node{left, right}, hash: innerHash(&l, &r)}
	case left != nil:
		return left
	}
	return right
}

// open is the inverse of join, for a node at depth.
func (n *node) open(depth int) [2]*node {
	if n.isBranch() {
		return n.sides
	}
	sides := split(n.leaves(nil), depth)
	return [2]*node{grow(sides[0], depth+1), grow(sides[1], depth+1)}
}

// update returns the subtree n at depth with sorted writes made to it.
func (n *node) update(depth int, writes []Write) *node {
	switch {
	case len(writes) == 0:
		return n
	case n.isBranch():
		sides := split(writes, depth)
		return join(n.sides[0].update(depth+1, sides[0]), n.sides[1].update(depth+1, sides[1]))
	}
	return n.rewrite(depth, writes)
}

// rewrite is update for a node that is not a branch. It is apart so that its
// buffers stay out of the recursion's frames.
func (n *node) rewrite(depth int, writes []Write) *node {
	old := n.leaves(make([]Write, 0, bucketSize))
	return grow(merge(make([]Write, 0, bucketSize+2), old, writes), depth)
}
