package query

import (
	"context"
	"slices"

	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/base/pipeline"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/vm"
)

// readsAtOnce is how many blocks a search reads at once. It narrows 18 million to one in 8 rounds.
const readsAtOnce = 8

// Origin finds the transaction after which something first held of an account. It must be something that holds
// for good from then on, as that the account has code. If it never held, or did at block 0, the error is [ErrUnknown].
// The answer rests on state roots alone.
func Origin(ctx context.Context, b Backend, who larchain.Address, holds func(larchain.Account) bool) (*Result, error) {
	newest, err := b.Newest(ctx)
	if err != nil {
		return nil, err
	}
	number, err := firstBlock(ctx, newest, func(ctx context.Context, block uint64) (bool, error) {
		a, err := Ask(ctx, b, Question{Block: larchain.Quantity(block), Address: who})
		return err == nil && holds(a.Account), err
	})
	if err != nil {
		return nil, err
	} else if number == 0 || number > newest {
		return nil, ErrUnknown
	}
	block, err := b.Replay(ctx, number, AllTransactions)
	if err != nil {
		return nil, err
	}
	for _, x := range block.Executions {
		if slices.ContainsFunc(vm.Of(x).Accounts, func(a vm.AccountAccess) bool { return a.Address == who && !holds(a.Before) && holds(a.After) }) {
			return &Result{block, x.Index}, nil
		}
	}
	return nil, ErrReplaced
}

// firstBlock returns the first block that passes a test which all later ones pass too, or newest + 1.
func firstBlock(ctx context.Context, newest uint64, test func(context.Context, uint64) (bool, error)) (uint64, error) {
	if err := budget.From(ctx).Spread(readsAtOnce); err != nil {
		return 0, err
	}
	type outcome struct {
		block  uint64
		passed bool
		err    error
	}
	probe := func(ctx context.Context, block uint64) outcome {
		ctx, task := budget.Fork(ctx)
		defer task.End()
		passed, err := test(ctx, block)
		return outcome{block, passed, err}
	}
	least, most := uint64(0), newest+1
	blocks := []uint64{0, newest} // these settle it for an address that has never been used, and for a contract of block 0
	for least < most {
		for i := range uint64(readsAtOnce) {
			blocks = append(blocks, least+(most-least)*(i+1)/(readsAtOnce+1))
		}
		slices.Sort(blocks)
		var failure error
		narrowed := false
		for o := range pipeline.Map(ctx, slices.Values(slices.Compact(blocks)), len(blocks), probe) {
			if o.err != nil {
				failure = o.err
			} else if narrowed = true; o.passed {
				most = o.block
				break
			} else {
				least = o.block + 1
			}
		}
		if blocks = nil; !narrowed {
			return 0, failure
		}
	}
	return least, nil
}
