package archive

import (
	"sync"

	"github.com/larchain/tracewell/internal/item"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/bundle"
	"github.com/larchain/tracewell/internal/larchain/ledger"
	"github.com/larchain/tracewell/internal/larchain/vm"
	"github.com/larchain/tracewell/internal/recent"
	"github.com/larchain/tracewell/internal/smt"
)

// A block's bundle, or its version of the state tree, takes ten times the
// memory of the block and its writes. So neither is kept: a bundle is built
// when it is asked for, on a tree that is moved there from the nearest one at hand.

const (
	keptTrees = 128
	// treesAhead is how many trees are made at once, in the hope that the next
	// blocks will be asked for. A run of blocks is hashed on every core.
	treesAhead = 48
)

// A treeCache holds the state trees after some final blocks.
type treeCache struct {
	mu    sync.Mutex // is taken after the chain's lock
	after *recent.Map[uint64, smt.Tree]
}

func newTreeCache(head ledger.Head) treeCache {
	after := recent.New[uint64, smt.Tree](keptTrees)
	after.Put(head.Header.Number, head.Tree)
	return treeCache{after: after}
}

// items returns the bundle and the locators of a block. No block up to final can change.
func (c *chain) items(block, final uint64) ([]item.Item, error) {
	r, parent, err := c.withParent(block, final)
	if err != nil {
		return nil, err
	}
	it, err := bundle.Build(parent.Header, r.block(), parent.Tree, c.code)
	if err != nil {
		return nil, err
	}
	return append([]item.Item{it}, bundle.Locators(r.header, r.txHashes)...), nil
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
	c.trees.mu.Lock()
	defer c.trees.mu.Unlock()
	if tree, ok := c.trees.after.Get(block); ok {
		return tree
	}
	nearest, tree := c.head.Header.Number, c.head.Tree
	for n, t := range c.trees.after.All {
		if distance(n, block) < distance(nearest, block) {
			nearest, tree = n, t
		}
	}
	tree = c.seek(tree, nearest, block)
	c.trees.after.Put(block, tree)

	var updates [][]smt.Write
	for n := block + 1; n <= min(block+treesAhead, final); n++ {
		if _, ok := c.trees.after.Get(n); ok {
			break
		}
		updates = append(updates, writesAfter(n, c.records[n-c.base].changed))
	}
	for i, t := range tree.Advance(updates) {
		c.trees.after.Put(block+1+uint64(i), t)
	}
	return tree
}

func distance(a, b uint64) uint64 { return max(a, b) - min(a, b) }

// seek turns the tree after one block into the tree after another, earlier or
// later. However far that is, it writes no key twice. The caller holds the lock.
func (c *chain) seek(tree smt.Tree, from, to uint64) smt.Tree {
	var changed []*entry
	seen := map[*entry]bool{}
	const usualWrites = 200
	if distance(from, to)*usualWrites > uint64(len(c.state.entries)) {
		for _, e := range c.state.entries {
			changed = append(changed, e)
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
