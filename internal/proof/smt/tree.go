package smt

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// A Tree is one version of a whole state, in memory. It never changes: an
// update makes a new Tree, which shares all that it can with the old one. So
// any number of goroutines may use it, and keeping a Tree is a snapshot. The
// zero Tree is empty.
type Tree struct{ root *node }

// Root returns the hash that commits to the whole tree.
func (t Tree) Root() Hash { return t.root.summary() }

// Get returns the value at a path, or nil if there is none. The caller must not change it.
func (t Tree) Get(path Path) []byte {
	n := t.root
	for depth := 0; n.isBranch(); depth++ {
		n = n.sides[path.bit(depth)]
	}
	return valueAmong(n.leaves(make([]Write, 0, bucketSize)), &path)
}

func valueAmong(leaves []Write, path *Path) []byte {
	for i := range leaves {
		if leaves[i].Path == *path {
			return leaves[i].Value
		}
	}
	return nil
}

// Update returns the tree with the writes made in order. It copies their values.
func (t Tree) Update(writes []Write) Tree { return Tree{t.root.update(0, byPath(writes))} }

// Work on many keys is shared out by the first bits of their paths.
const (
	shardBits = 6
	shards    = 1 << shardBits
)

// Advance returns the tree after each of a run of updates, as [Tree.Update]
// would, but on every core: each shard of the key space goes through the whole
// run by itself.
func (t Tree) Advance(updates [][]Write) []Tree {
	writes := make([][shards][]Write, len(updates))
	parallel(len(updates), func(i int) { spread(byPath(updates[i]), writes[i][:], 0) })

	var before [shards]*node
	divide(t.root, before[:], 0)
	after := make([][shards]*node, len(updates))
	parallel(shards, func(shard int) {
		n := before[shard]
		for i := range updates {
			n = n.update(shardBits, writes[i][shard])
			after[i][shard] = n
		}
	})

	trees := make([]Tree, len(updates))
	parallel(len(updates), func(i int) { trees[i].root = unite(after[i][:]) })
	return trees
}

// spread deals sorted writes below a node at depth out to its shards.
func spread(writes []Write, to [][]Write, depth int) {
	if len(to) == 1 {
		to[0] = writes
		return
	}
	sides := split(writes, depth)
	spread(sides[0], to[:len(to)/2], depth+1)
	spread(sides[1], to[len(to)/2:], depth+1)
}

// divide takes the top off the subtree n at depth, and leaves its shards in to.
func divide(n *node, to []*node, depth int) {
	if len(to) == 1 {
		to[0] = n
		return
	}
	sides := n.open(depth)
	divide(sides[0], to[:len(to)/2], depth+1)
	divide(sides[1], to[len(to)/2:], depth+1)
}

// unite is the inverse of divide.
func unite(parts []*node) *node {
	if len(parts) == 1 {
		return parts[0]
	}
	return join(unite(parts[:len(parts)/2]), unite(parts[len(parts)/2:]))
}

// parallel calls do for 0 to n-1, on as many goroutines as there are cores,
// and waits for them.
func parallel(n int, do func(i int)) {
	var next atomic.Int64
	var wg sync.WaitGroup
	for range min(n, runtime.GOMAXPROCS(0)) {
		wg.Go(func() {
			for i := next.Add(1) - 1; i < int64(n); i = next.Add(1) - 1 {
				do(int(i))
			}
		})
	}
	wg.Wait()
}
