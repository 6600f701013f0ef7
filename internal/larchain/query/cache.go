package query

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/base/panics"
	"github.com/larchain/tracewell/internal/larchain"
)

const (
	// cacheBytes is room for a block of the greatest weight, and cacheBlocks for those of a few batches.
	cacheBytes  = 24 << 20
	cacheBlocks = 64
	// fetchBytes is taken from a request's budget before a fetch, for its searches and first flights.
	fetchBytes = 256 << 10
)

// Cached returns a backend that remembers the blocks it gave last. People ask
// about one block many times over: a transaction, its receipt, its trace, and
// then the next one. Blocks must be final, as a light client's are.
//
// Each fetch is a fork of the [budget.Task] in its context, if there is one, and that task pins the block.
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
	task   *budget.Task
	from   *Block // to complete, in place of a fetch
	size   int    // of the block in memory
	block  *Block // set under the cache's lock before done is closed, unless the call failed
	// marks has a bit set for each of the block's transactions, so a request by hash looks at few blocks' lists.
	marks [64]uint64
}

func (r *replay) mark(hash *larchain.Hash) (word *uint64, bit uint64) {
	return &r.marks[hash[0]%64], 1 << (hash[1] % 64)
}

func (c *cache) Locate(ctx context.Context, hash larchain.Hash) (Position, error) {
	if at, ok := c.locate(hash); ok {
		return at, nil
	}
	ctx, task := budget.Fork(ctx)
	defer task.End()
	if err := task.Take(fetchBytes / 4); err != nil { // a locator has no flights
		return Position{}, err
	}
	at, err := c.Backend.Locate(ctx, hash)
	return at, trueCause(err, task)
}

func (c *cache) locate(hash larchain.Hash) (Position, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, r := range c.replays {
		if word, bit := r.mark(&hash); *word&bit == 0 {
			continue
		}
		if i := slices.Index(r.block.TxHashes, hash); i >= 0 {
			return Position{r.number, i}, true
		}
	}
	return Position{}, false
}

func (c *cache) Replay(ctx context.Context, number uint64, txs int) (*Block, error) {
	own, task := budget.Fork(ctx)
	defer task.End()
	var awaited *budget.Task // of the last replay that this one waited for in vain, and that its budget held up
	for {
		r, mine := c.join(number, txs, task)
		if mine {
			var block *Block
			err := panics.Catch(func() (err error) { block, err = c.fetch(own, r); return err })
			if c.finish(r, block); err != nil {
				return nil, trueCause(err, task, awaited)
			}
		}
		if block := r.await(ctx); block != nil && block.has(txs) {
			budget.From(ctx).Pin(block, r.size)
			return block, nil
		}
		// The other caller's failure may have been its own, such as hanging up.
		if r.task.Blame() != nil {
			awaited = r.task
		}
		if ctx.Err() != nil {
			break
		}
	}
	block, err := c.Backend.Replay(ctx, number, txs) // to fail in its own words
	return block, trueCause(err, awaited, task)
}

// await returns the replay's block, or nil if it fails or ctx ends first.
func (r *replay) await(ctx context.Context) *Block {
	select {
	case <-r.done:
	case <-ctx.Done():
	}
	select {
	case <-r.done:
		return r.block
	default:
		return nil
	}
}

func (c *cache) fetch(ctx context.Context, r *replay) (*Block, error) {
	if r.from != nil {
		return r.from.Complete(ctx)
	}
	task := budget.From(ctx)
	if err := task.Take(fetchBytes); err != nil {
		return nil, err
	}
	return c.Backend.Replay(ctx, r.number, r.txs)
}

// trueCause keeps the peers from being blamed for time that a budget took.
func trueCause(err error, tasks ...*budget.Task) error {
	for _, task := range tasks {
		if !errors.Is(err, Unavailable) {
			break
		}
		err = cmp.Or(task.Blame(), err)
	}
	return err
}

// join returns a replay that covers txs, and whether the caller must run it.
func (c *cache) join(number uint64, txs int, task *budget.Task) (r *replay, mine bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	var from *Block
	if i := slices.IndexFunc(c.replays, func(r *replay) bool { return r.number == number }); i >= 0 {
		r = c.replays[i]
		c.replays = slices.Delete(c.replays, i, i+1)
		switch {
		case r.txs >= txs && (r.block == nil || r.block.has(txs)):
			c.replays = append(c.replays, r)
			return r, false
		case r.txs >= txs:
			txs, from = r.txs, r.block
		case r.txs > 0:
			txs = AllTransactions // who asks for a second transaction will ask for a third
		}
	}
	r = &replay{number: number, txs: txs, task: task, from: from, done: make(chan struct{})}
	c.replays = append(c.replays, r)
	return r, true
}

func (c *cache) finish(r *replay, block *Block) {
	c.mu.Lock()
	defer c.mu.Unlock()
	defer close(r.done)
	if r.block, r.from = block, nil; block != nil {
		r.size = block.memory()
		for i := range block.TxHashes {
			word, bit := r.mark(&block.TxHashes[i])
			*word |= bit
		}
	}
	if block == nil || r.size > cacheBytes {
		c.replays = slices.DeleteFunc(c.replays, func(other *replay) bool { return other == r })
		return
	}
	if len(block.Executions) == len(block.TxHashes) {
		r.txs = AllTransactions
	}
	size := 0
	for i, other := range slices.Backward(c.replays) {
		size += other.size
		if kept := len(c.replays) - 1 - i; kept > 0 && size > cacheBytes || kept == cacheBlocks {
			c.replays = slices.Delete(c.replays, 0, i+1)
			return
		}
	}
}
