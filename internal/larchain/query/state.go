package query

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/vm"
)

// The state after a block is known wherever the next block read it, and wherever
// that block itself did. Nothing else is in a witness.

// An Account is an account with its code.
type Account struct {
	larchain.Account
	Code *vm.Code
}

// AccountAfter returns an account as a block left it.
func AccountAfter(ctx context.Context, b Backend, block uint64, address larchain.Address) (Account, error) {
	return stateAfter(ctx, b, block, larchain.AccountKey(address), func(x *vm.Execution) (before, after Account, touched bool) {
		for _, a := range x.Accounts {
			if a.Address == address {
				return Account{a.Before, a.CodeBefore}, Account{a.After, a.CodeAfter}, true
			}
		}
		return before, after, false
	})
}

// SlotAfter returns a storage slot as a block left it.
func SlotAfter(ctx context.Context, b Backend, block uint64, address larchain.Address, slot larchain.Hash) (larchain.Hash, error) {
	return stateAfter(ctx, b, block, larchain.SlotKey(address, slot), func(x *vm.Execution) (before, after larchain.Hash, touched bool) {
		for _, s := range x.Slots {
			if s.Slot == slot && s.Address == address {
				return s.Before, s.After, true
			}
		}
		return before, after, false
	})
}

func stateAfter[T any](ctx context.Context, b Backend, block uint64, key larchain.Key, find func(*vm.Execution) (before, after T, touched bool)) (zero T, err error) {
	// The next block comes first, since whoever runs a transaction again reads the state before its block.
	var missing error
	if next := block + 1; next > block {
		replayed, err := b.Replay(ctx, next, AllTransactions)
		if err == nil {
			for _, x := range replayed.Executions {
				if before, _, touched := find(x); touched {
					return before, nil
				}
			}
		} else if !errors.Is(err, TooRecent) && !errors.Is(err, ErrUnknown) {
			missing = err
		}
	}
	if block > 0 {
		replayed, err := b.Replay(ctx, block, AllTransactions)
		if err != nil {
			return zero, err
		}
		for _, x := range slices.Backward(replayed.Executions) {
			if _, after, touched := find(x); touched {
				return after, nil
			}
		}
	}
	return zero, cmp.Or(missing, Refuse(Unsupported, "no witness proves %v at block %d: neither that block nor the next touched it; ask a full node", key, block))
}
