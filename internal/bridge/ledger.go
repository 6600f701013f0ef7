package bridge

import (
	"sync"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A ledger counts each shard's locators in the blocks that this run has read. Every other kind of item follows from the
// blocks' numbers. A peer holds only what it has verified, so one that has as many has them all. It is safe for concurrent use.
type ledger struct {
	sharding item.Sharding

	mu       sync.Mutex
	blocks   blockset.Set
	locators map[item.Shard]int
}

func newLedger(sharding item.Sharding) *ledger {
	return &ledger{sharding: sharding, locators: map[item.Shard]int{}}
}

// note counts the locators of some blocks, unless it has before. A nil ledger counts nothing.
func (l *ledger) note(blocks blockset.Range, locators []item.Item) {
	if l == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, it := range locators {
		if !l.blocks.Has(it.Block) {
			l.locators[l.sharding.Of(it.Key)]++
		}
	}
	l.blocks.Add(blocks)
}

// count returns a shard's locators, and whether those are all that some blocks have there.
func (l *ledger) count(shard item.Shard, blocks blockset.Range) (n int, exact bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.locators[shard], l.blocks.Covers(blockset.Set{blocks})
}
