package query

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/base/panics"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/vm"
)

// The state after a block is known wherever the next block read it, and wherever
// that block itself did. Nothing else is in a witness.

// ErrNextToCome goes with a [TooRecent] refusal of state that only the block after the newest could prove.
var ErrNextToCome = errors.New("that block did not touch it, and no checkpoint covers the next")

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

// A sighting is what one block says of a value.
type sighting[T any] struct {
	value   T
	touched bool
	err     error
}

func stateAfter[T any](ctx context.Context, b Backend, block uint64, key larchain.Key, find func(*vm.Execution) (before, after T, touched bool)) (zero T, err error) {
	look := func(ctx context.Context, number uint64) sighting[T] {
		if number == 0 { // which has no witness, and is also what follows the greatest number
			return sighting[T]{}
		}
		ctx, task := budget.Fork(ctx) // one block's memory is free for the other
		defer task.End()
		replayed, err := b.Replay(ctx, number, AllTransactions)
		if err != nil {
			return sighting[T]{err: err}
		}
		order := slices.All(replayed.Executions)
		if number == block {
			order = slices.Backward(replayed.Executions)
		}
		for _, x := range order {
			if before, after, touched := find(x); touched && number == block {
				return sighting[T]{value: after, touched: true}
			} else if touched {
				return sighting[T]{value: before, touched: true}
			}
		}
		return sighting[T]{}
	}
	// The next block comes first, since whoever runs a transaction again reads the state before its block.
	// Its search may take all the time, so the block itself is tried beside it once that is overdue.
	var beside panics.Group
	defer beside.Wait()
	racing, finish := context.WithCancel(ctx)
	defer finish()
	early := make(chan T, 1)
	beside.Go(func() {
		if !nextIsOverdue(racing, b, block) {
			return
		}
		if own := look(racing, block); own.touched {
			early <- own.value
			finish()
		}
	})
	next := look(racing, block+1)
	var own sighting[T]
	if !next.touched && len(early) == 0 {
		own = look(racing, block)
	}
	switch {
	case next.touched:
		return next.value, nil
	case len(early) > 0:
		return <-early, nil
	case own.touched || own.err != nil:
		return own.value, own.err
	case errors.Is(next.err, TooRecent):
		return zero, errors.Join(Refuse(TooRecent, "no witness proves %v at block %d yet: %v", key, block, ErrNextToCome), ErrNextToCome)
	case next.err != nil && !errors.Is(next.err, ErrUnknown):
		return zero, next.err
	}
	return zero, Refuse(Unsupported, "no witness proves %v at block %d: neither that block nor the next touched it; ask a full node", key, block)
}

// nextIsOverdue waits while the block after one may still be on its way, and reports false if ctx ends first.
// One that exists gets half of the time, in which it has the line to itself, and all of it if it is well under way by then.
func nextIsOverdue(ctx context.Context, b Backend, block uint64) bool {
	half, cancel := context.WithTimeout(ctx, time.Until(deadlineOf(ctx))/2)
	defer cancel()
	if beat.Sleep(half, Patience(half)) == nil {
		if newest, err := b.Newest(half); err != nil || newest > block {
			<-half.Done()
		}
	}
	return ctx.Err() == nil && !wellUnderWay(b, block+1)
}
