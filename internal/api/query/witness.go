package query

import (
	"context"
	"errors"
	"slices"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/base/panics"
	"github.com/larchain/tracewell/internal/larchain/vm"
)

// readKey answers a question about one key. The next block's witness proves every key that it read, with no index.
// Whoever runs a transaction again reads just those, and has fetched that block already. So a cached one is looked at first,
// and one that is not cached is fetched once the index has failed or is overdue.
func readKey(ctx context.Context, b Backend, q Question) (*Answer, error) {
	next := uint64(q.Block) + 1
	if c, ok := b.(*cache); ok {
		if a := witnessed(c.peek(next), q); a != nil {
			return a, nil
		}
	}
	racing, finish := context.WithCancel(ctx)
	defer finish()
	waiting, hurry := context.WithCancel(racing)
	defer hurry()
	var beside panics.Group
	var seen *Answer
	beside.Go(func() {
		if _ = beat.Sleep(waiting, SoftTimeout(ctx)); racing.Err() != nil || next == 0 {
			return
		}
		ctx, task := budget.Fork(racing)
		defer task.End()
		block, _ := b.Replay(ctx, next, AllTransactions) // the index's error is the one to give
		if seen = witnessed(block, q); seen != nil {
			finish()
		}
	})
	a, err := Prove(racing, b, q)
	if errors.Is(err, Unavailable) {
		hurry()
	} else {
		finish()
	}
	if beside.Wait(); seen != nil {
		return seen, nil
	}
	return a, err
}

// witnessed returns the answer from the first transaction of the next block to touch the key, or nil.
func witnessed(next *Block, q Question) *Answer {
	if next == nil || next.Complete != nil {
		return nil
	}
	a := &Answer{Question: q, Header: next.Parent}
	for _, plain := range next.Executions {
		x := vm.Of(plain)
		for i := range x.Slots {
			if s := &x.Slots[i]; q.Slot != nil && s.Slot == *q.Slot && s.Address == q.Address {
				a.Word = s.Before
				return a
			}
		}
		for i := range x.Accounts {
			if account := &x.Accounts[i]; q.Slot == nil && account.Address == q.Address {
				if a.Account = account.Before; q.WithCode {
					a.Code = account.CodeBefore
				}
				return a
			}
		}
	}
	return nil
}

// peek returns what the cache has of a block, or nil.
func (c *cache) peek(number uint64) *Block {
	c.mu.Lock()
	defer c.mu.Unlock()
	if i := slices.IndexFunc(c.entries, func(e *entry) bool { return e.number == number }); i >= 0 {
		return c.entries[i].block
	}
	return nil
}
