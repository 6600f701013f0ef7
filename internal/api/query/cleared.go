package query

import (
	"context"
	"slices"
	"sync"

	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/larchain"
)

// ShowingCleared returns the backend for a [Scan] of a slot's changes, on a chain where an account can be deleted. That clears slots which
// nothing reads, so their values are not in its proofs. This backend adds the slot to each such execution, from the blocks before.
//
// ctx is the whole search's, since to look back can take many of its steps.
func ShowingCleared(ctx context.Context, b Backend, s Search) Backend {
	if s.Slot == nil || len(s.Accounts) != 1 {
		return b
	}
	return &showingCleared{Backend: b, search: s, whole: ctx}
}

type showingCleared struct {
	Backend
	search Search
	whole  context.Context
	// looking lets one replay look back at a time, since that replays many blocks itself.
	looking sync.Mutex
}

func (c *showingCleared) Replay(ctx context.Context, number uint64, txs int) (*Block, error) {
	block, err := c.Backend.Replay(ctx, number, txs)
	if err != nil {
		return nil, err
	}
	shown := *block
	shown.Executions = slices.Clone(block.Executions)
	for i, x := range block.Executions {
		if account, slot := c.accessIn(x); account == nil || !account.Cleared || slot != nil {
			continue
		}
		before, known := c.valueAfter(block.Executions[:i]...)
		if !known {
			if before, err = c.valueBefore(budget.With(c.whole, budget.From(ctx)), number); err != nil {
				return nil, err
			}
		}
		with := *x
		with.Slots = append(slices.Clip(x.Slots), chain.SlotAccess{Address: c.search.Accounts[0], Slot: *c.search.Slot, Before: before})
		shown.Executions[i] = &with
	}
	return &shown, nil
}

func (c *showingCleared) accessIn(x *chain.Execution) (account *chain.AccountAccess, slot *chain.SlotAccess) {
	who := c.search.Accounts[0]
	if i := slices.IndexFunc(x.Accounts, func(a chain.AccountAccess) bool { return a.Address == who }); i >= 0 {
		account = &x.Accounts[i]
	}
	if i := slices.IndexFunc(x.Slots, func(s chain.SlotAccess) bool { return s.Address == who && s.Slot == *c.search.Slot }); i >= 0 {
		slot = &x.Slots[i]
	}
	return account, slot
}

// valueAfter returns the slot's value after some executions in a row, if any of them shows it.
func (c *showingCleared) valueAfter(executions ...*chain.Execution) (_ chain.Hash, known bool) {
	for _, x := range slices.Backward(executions) {
		if account, slot := c.accessIn(x); slot != nil {
			return slot.After, true
		} else if account != nil && (account.Cleared || account.HadNoStorage) {
			return chain.Hash{}, true
		}
	}
	return chain.Hash{}, false
}

// valueBefore replays the blocks before one, newest first, until one shows the slot's value.
func (c *showingCleared) valueBefore(ctx context.Context, block uint64) (chain.Hash, error) {
	c.looking.Lock()
	defer c.looking.Unlock()
	earlier := Search{Filter: Filter{To: larchain.Quantity(block - 1), Accounts: c.search.Accounts, Replay: true}, NewestFirst: true, Timeout: c.search.Timeout}
	for found, err := range Scan(ctx, c.Backend, earlier, func(uint64) bool { return true }) {
		if err != nil {
			return chain.Hash{}, err
		}
		for _, m := range found.Matches {
			if value, known := c.valueAfter(m.Execution); known {
				return value, nil
			}
		}
	}
	return chain.Hash{}, Refuse(Unsupported, "block %d deletes %v, and no transaction shows what the genesis file had put in slot %v. Ask for the blocks before it, or after it",
		block, c.search.Accounts[0], c.search.Slot)
}
