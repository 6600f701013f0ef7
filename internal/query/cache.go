package query

import (
	"context"
	"slices"
	"sync"

	"github.com/larchain/tracewell/internal/larchain"
)

// Bounds on a cache: the sum of its blocks' [Block.Size], and their number.
const (
	cacheBytes  = 8 << 20
	cacheBlocks = 64
)

// Cached returns a backend that remembers the blocks it gave last. People ask
// about one block many times over: a transaction, its receipt, its trace, and
// then the next one. Blocks must be final, as a light client's are.
func Cached(b Backend) Backend { return &cache{Backend: b} }

type cache struct {
	Backend

	mu      sync.Mutex
	replays []*replay // oldest first, one for each block at most
}

// A replay is a call of the backend, which others may wait for.
type replay struct {
	number uint64
	txs    int
	done   chan struct{}
	block  *Block // set under the cache's lock before done is closed, unless the call failed
}

func (c *cache) Locate(ctx context.Context, hash larchain.Hash) (Position, error) {
	if at, ok := c.locate(hash); ok {
		return at, nil
	}
	return c.Backend.Locate(ctx, hash)
}

func (c *cache) locate(hash larchain.Hash) (Position, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, r := range c.replays {
		if r.block == nil {
			continue
		}
		if i := slices.Index(r.block.TxHashes, hash); i >= 0 {
			return Position{r.number, i}, true
		}
	}
	return Position{}, false
}

func (c *cache) Replay(ctx context.Context, number uint64, txs int) (*Block, error) {
	r, mine := c.join(number, txs)
	if mine {
		block, err := c.Backend.Replay(ctx, number, r.txs)
		c.finish(r, block)
		return block, err
	}
	select {
	case <-r.done:
		if r.block != nil {
			return r.block, nil
		}
	case <-ctx.Done():
	}
	// The other caller's failure may have been its own, such as hanging up.
	return c.Backend.Replay(ctx, number, txs)
}

// join returns a replay that covers txs, and whether the caller must run it.
func (c *cache) join(number uint64, txs int) (r *replay, mine bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if i := slices.IndexFunc(c.replays, func(r *replay) bool { return r.number == number }); i >= 0 {
		r = c.replays[i]
		c.replays = slices.Delete(c.replays, i, i+1)
		if r.txs >= txs {
			c.replays = append(c.replays, r)
			return r, false
		}
		if r.txs > 0 {
			txs = AllTransactions // who asks for a second transaction will ask for a third
		}
	}
	r = &replay{number: number, txs: txs, done: make(chan struct{})}
	c.replays = append(c.replays, r)
	return r, true
}

func (c *cache) finish(r *replay, block *Block) {
	c.mu.Lock()
	defer c.mu.Unlock()
	defer close(r.done)
	if r.block = block; block == nil {
		c.replays = slices.DeleteFunc(c.replays, func(other *replay) bool { return other == r })
		return
	}
	if len(block.Executions) == len(block.TxHashes) {
		r.txs = AllTransactions
	}
	size := 0
	for i, other := range slices.Backward(c.replays) {
		if other.block != nil {
			size += other.block.Size
		}
		if kept := len(c.replays) - 1 - i; kept > 0 && size > cacheBytes || kept == cacheBlocks {
			c.replays = slices.Delete(c.replays, 0, i+1)
			return
		}
	}
}
