package arenatree

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// A Tree holds a whole state in memory, at about 100 bytes a key plus its
// value. The zero Tree is empty. It changes in place.
type Tree struct {
	nodes arenas
	root  ref
}

// Root returns the hash that commits to the whole tree.
func (t *Tree) Root() Hash { return t.nodes.digest(t.root).hash }

// Advance makes a run of updates, each sorted by path, and returns the root
// after each. Old nodes are reclaimed at the end, so no old version survives.
func (t *Tree) Advance(updates [][]Write) []Hash {
	writes := make([][shards][]Write, len(updates))
	parallel(len(updates), func(i int) { spread(updates[i], writes[i][:], 0) })

	var before [shards]ref
	t.divide(t.root, before[:], 0)
	after := make([][shards]ref, len(updates))
	parallel(shards, func(shard int) {
		r := before[shard]
		for i := range updates {
			r = t.update(r, shardBits, writes[i][shard])
			after[i][shard] = r
		}
	})

	roots := make([]Hash, len(updates))
	for i := range updates {
		if i > 0 {
			t.divide(t.root, before[:], 0)
		}
		t.root = t.unite(after[i][:])
		roots[i] = t.Root()
	}
	parallel(shards, t.nodes.reclaim)
	return roots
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

// divide takes the top off the subtree r at depth, and leaves its shards in to.
func (t *Tree) divide(r ref, to []ref, depth int) {
	if len(to) == 1 {
		to[0] = r
		return
	}
	sides := t.open(r, depth)
	t.divide(sides[0], to[:len(to)/2], depth+1)
	t.divide(sides[1], to[len(to)/2:], depth+1)
}

// unite puts a top on neighbouring shards.
func (t *Tree) unite(parts []ref) ref {
	if len(parts) == 1 {
		return parts[0]
	}
	return t.nodes.join(0, [2]ref{t.unite(parts[:len(parts)/2]), t.unite(parts[len(parts)/2:])})
}

// open returns the two sides of the subtree r at depth, which is being replaced.
func (t *Tree) open(r ref, depth int) (sides [2]ref) {
	switch r.kind() {
	case kindInner:
		t.nodes.retire(r)
		sides = t.nodes.children(r)
	case kindLeaf:
		path, _ := t.nodes.leaf(r)
		sides[path.bit(depth)] = r
	}
	return sides
}

// update returns the subtree r at depth with sorted writes made to it. It
// stays within the arena of their shard.
func (t *Tree) update(r ref, depth int, writes []Write) ref {
	if len(writes) == 0 {
		return r
	}
	if w := &writes[0]; len(writes) == 1 {
		if r.kind() == kindLeaf {
			if path, _ := t.nodes.leaf(r); *path == w.Path {
				t.nodes.retire(r)
				r = 0
			}
		}
		if r.kind() == kindEmpty {
			if len(w.Value) == 0 {
				return 0
			}
			return t.nodes.newLeaf(&w.Path, w.Value)
		}
	}
	sides := t.open(r, depth)
	for side, writes := range split(writes, depth) {
		sides[side] = t.update(sides[side], depth+1, writes)
	}
	return t.nodes.join(writes[0].Path.shard(), sides)
}

// parallel calls do for 0 to n-1 on every core, and waits for them.
func parallel(n int, do func(i int)) {
	var next atomic.Int64
	work := func() {
		for i := next.Add(1) - 1; i < int64(n); i = next.Add(1) - 1 {
			do(int(i))
		}
	}
	var wg sync.WaitGroup
	for range min(n, runtime.GOMAXPROCS(0)) - 1 {
		wg.Go(work)
	}
	work()
	wg.Wait()
}
