package archive

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/base/recent"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/bundle"
	"github.com/larchain/tracewell/internal/larchain/ledger"
	"github.com/larchain/tracewell/internal/larchain/vm"
	"github.com/larchain/tracewell/internal/node/feed"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/proof/smt"
)

// A block's bundle, or its version of the state tree, takes ten times the
// memory of the block and its writes. So neither is kept: a bundle is built
// when it is asked for, on a tree that is moved there from the nearest one at hand.

const (
	keptTrees = 192
	// treesAhead is how many trees are made at once, in the hope that the next
	// blocks will be asked for. A run of blocks is hashed on every core.
	treesAhead = 96
)

// A treeCache holds the state trees after some final blocks.
type treeCache struct {
	making sync.Mutex // is held to make trees, and taken after the chain's lock
	mu     sync.Mutex // guards after
	after  *recent.Map[uint64, smt.Tree]
}

func newTreeCache(head ledger.Head) treeCache {
	after := recent.New[uint64, smt.Tree](keptTrees)
	after.Put(head.Header.Number, head.Tree)
	return treeCache{after: after}
}

func (t *treeCache) get(block uint64) (smt.Tree, bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.after.Get(block)
}

// put keeps the trees after consecutive blocks.
func (t *treeCache) put(first uint64, trees ...smt.Tree) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for i, tree := range trees {
		t.after.Put(first+uint64(i), tree)
	}
}

// nearest returns the tree that is nearest to a block, among those kept and the head's.
func (t *treeCache) nearest(block uint64, head ledger.Head) (uint64, smt.Tree) {
	t.mu.Lock()
	defer t.mu.Unlock()
	best, tree := head.Header.Number, head.Tree
	for n, kept := range t.after.All {
		if distance(n, block) < distance(best, block) {
			best, tree = n, kept
		}
	}
	return best, tree
}

// items returns the bundle and the locators of a block. No block up to final can change.
func (c *chain) items(block, final uint64) ([]item.Item, error) {
	r, parent, err := c.withParent(block, final)
	if err != nil {
		return nil, err
	}
	it, err := bundle.Build(c.id, parent.Header, r.block(), parent.Tree, c.code)
	if err != nil {
		return nil, err
	}
	return append([]item.Item{it}, bundle.Locators(r.header, r.txHashes)...), nil
}

// locators is [feed.Node.Locators]. It needs no state, so it costs a hundredth of the blocks' bundles.
func (c *chain) locators(ctx context.Context, blocks blockset.Range, names item.Prefixes) ([]item.Item, uint64, error) {
	return feed.GatherLocators(ctx, blocks, func(block uint64) ([]item.Item, error) {
		c.mu.RLock()
		r, err := c.find(block)
		c.mu.RUnlock()
		if err != nil {
			return nil, err
		}
		if !names.Has(r.header.Hash()) && !slices.ContainsFunc(r.txHashes, func(tx larchain.Hash) bool { return names.Has(tx) }) {
			return nil, nil
		}
		return bundle.NewListing(r.header, r.txHashes).Locators(names), nil
	})
}

func (c *chain) withParent(block, final uint64) (*record, ledger.Head, error) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	r, err := c.find(block)
	if err != nil || block == 0 {
		return r, ledger.Head{}, err
	}
	return r, ledger.Head{Header: c.records[block-1-c.base].header, Tree: c.treeAfter(block-1, final)}, nil
}

func (c *chain) code(hash larchain.Hash) (*vm.Code, error) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.state.Code(hash)
}

// treeAfter returns the state tree after a final block. The caller holds the chain's lock.
func (c *chain) treeAfter(block, final uint64) smt.Tree {
	t := &c.trees
	tree, ok := t.get(block)
	if !ok {
		t.making.Lock()
		defer t.making.Unlock()
		from, nearest := t.nearest(block, c.head)
		if from == block {
			return nearest
		}
		tree = c.seek(nearest, from, block)
		t.put(block, tree)
		if from < block && block-from <= treesAhead {
			c.makeTreesAfter(block, tree, final)
		}
		return tree
	}
	// Blocks are being read in order. One reader makes the next trees while the others carry on.
	if _, ok := t.get(min(block+treesAhead/2, final)); !ok && t.making.TryLock() {
		defer t.making.Unlock()
		c.makeTreesAfter(block, tree, final)
	}
	return tree
}

// makeTreesAfter lengthens the run of trees at hand that begins with a block's.
func (c *chain) makeTreesAfter(block uint64, tree smt.Tree, final uint64) {
	for next, ok := c.trees.get(block + 1); ok; next, ok = c.trees.get(block + 1) {
		block, tree = block+1, next
	}
	var updates [][]smt.Write
	for n := block + 1; n <= min(block+treesAhead, final); n++ {
		updates = append(updates, writesAfter(n, c.records[n-c.base].changed))
	}
	c.trees.put(block+1, tree.Advance(updates)...)
}

func distance(a, b uint64) uint64 { return max(a, b) - min(a, b) }

// seek turns the tree after one block into the tree after another, earlier or
// later. However far that is, it writes no key twice. The caller holds the lock.
func (c *chain) seek(tree smt.Tree, from, to uint64) smt.Tree {
	var changed []*entry
	seen := map[*entry]bool{}
	const usualWrites = 200
	if distance(from, to)*usualWrites > uint64(stripes*len(c.state.entries[0])) {
		for _, entries := range c.state.entries {
			changed = slices.AppendSeq(changed, maps.Values(entries))
		}
	} else {
		for _, r := range c.records[min(from, to)+1-c.base : max(from, to)+1-c.base] {
			for _, e := range r.changed {
				if !seen[e] {
					seen[e], changed = true, append(changed, e)
				}
			}
		}
	}
	return tree.Advance([][]smt.Write{writesAfter(to, changed)})[0]
}

// writesAfter returns the writes that give entries the values that they had after a block.
func writesAfter(block uint64, entries []*entry) []smt.Write {
	writes := make([]smt.Write, len(entries))
	for i, e := range entries {
		writes[i] = smt.Write{Path: e.path, Value: e.after(block)}
	}
	return writes
}
