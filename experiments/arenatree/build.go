package arenatree

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sort"
	"sync"
)

// A Builder makes a large [Tree] in one pass, hashing each node once. Keys go
// straight into the tree's own memory, so the caller need not hold them all.
type Builder struct {
	tree   *Tree
	shards [shards]struct {
		sync.Mutex // guards added, and the shard's arena
		added      []added
		_          [32]byte // gives each lock a cache line
	}
}

type added struct {
	prefix uint32 // the bits of the path that follow the shard's, which settle most comparisons
	leaf   ref    // grows with each leaf added
}

// NewBuilder returns a Builder with no keys.
func NewBuilder() *Builder { return &Builder{tree: new(Tree)} }

// Set copies in the value for a path. A later value replaces an earlier one,
// and an empty one removes it. Many goroutines may call Set at once.
func (b *Builder) Set(path Path, value []byte) {
	s := &b.shards[path.shard()]
	s.Lock()
	defer s.Unlock()
	prefix := uint32(binary.BigEndian.Uint64(path[:]) >> (32 - shardBits))
	s.added = append(s.added, added{prefix, b.tree.nodes.newLeaf(&path, value)})
}

// Tree hashes the tree on every core, and returns it. It ends the Builder's use.
func (b *Builder) Tree() *Tree {
	t := b.tree
	var parts [shards]ref
	parallel(shards, func(shard int) {
		leaves := b.settle(b.shards[shard].added)
		b.shards[shard].added = nil
		t.nodes.reclaim(shard)
		parts[shard] = b.grow(leaves, shardBits)
	})
	t.root = t.unite(parts[:])
	b.tree = nil
	return t
}

// settle sorts one shard's leaves by path, and retires those that are empty or replaced.
func (b *Builder) settle(leaves []added) []added {
	nodes := &b.tree.nodes
	order := func(x, y added) int {
		if x.prefix != y.prefix {
			return cmp.Compare(x.prefix, y.prefix)
		}
		p, _ := nodes.leaf(x.leaf)
		q, _ := nodes.leaf(y.leaf)
		return bytes.Compare(p[:], q[:])
	}
	slices.SortFunc(leaves, func(x, y added) int {
		if c := order(x, y); c != 0 {
			return c
		}
		return cmp.Compare(x.leaf, y.leaf)
	})
	kept := leaves[:0]
	for i, l := range leaves {
		if _, value := nodes.leaf(l.leaf); len(value) == 0 || i+1 < len(leaves) && order(l, leaves[i+1]) == 0 {
			nodes.retire(l.leaf)
		} else {
			kept = append(kept, l)
		}
	}
	return kept
}

// grow returns the subtree at depth that holds the sorted leaves.
func (b *Builder) grow(leaves []added, depth int) ref {
	switch len(leaves) {
	case 0:
		return 0
	case 1:
		return leaves[0].leaf
	}
	nodes := &b.tree.nodes
	i := sort.Search(len(leaves), func(i int) bool {
		if depth < shardBits+32 {
			return leaves[i].prefix<<(depth-shardBits)>>31 == 1
		}
		path, _ := nodes.leaf(leaves[i].leaf)
		return path.bit(depth) == 1
	})
	return nodes.join(leaves[0].leaf.shard(), [2]ref{b.grow(leaves[:i], depth+1), b.grow(leaves[i:], depth+1)})
}
