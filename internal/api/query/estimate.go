package query

import (
	"context"
	"crypto/sha256"
	"errors"
	"maps"

	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/vm"
)

// estimate returns gas with which a transaction that has succeeded does the same again, within a 64th of the least.
// Success alone would not do: a contract may catch the failure of an inner call that has run out of gas.
// One whose effects depend on the gas left may get all of it, which costs nothing on Larchain.
// It reads nothing but what the transaction has read.
func (r *runner) estimate(x *vm.Execution) (uint64, error) {
	ample, err := r.conductWith(x, x.Tx.Gas)
	if err != nil {
		return 0, err
	}
	needed := ample.used - ample.burnt
	short, enough := needed-1, x.Tx.Gas
	// Each inner call holds back a 64th. Most need little more than they use, so the steps up begin small.
	for step := uint64(1); enough-short > short/64+1; step = max(2*step, needed/64) {
		gas := min((short+enough)/2, short+step)
		switch c, err := r.conductWith(x, gas); {
		case err != nil:
			return 0, err
		case c.hasEffectsOf(ample):
			enough = gas
		default:
			short = gas
		}
	}
	return enough, nil
}

// An effect is what a transaction has done with some gas. It is zero if that has asked for other state than with ample gas.
type effect struct {
	// calls is a digest of whom each call was to, and how it ended. It leaves out those below one that has lost all its gas.
	calls [sha256.Size]byte
	// burnt is the part of used that such calls have lost. They would have lost any amount.
	used, burnt  uint64
	output, logs [sha256.Size]byte
	changes      map[larchain.Key]string
}

func (c effect) hasEffectsOf(other effect) bool {
	return c.calls == other.calls && c.output == other.output && c.logs == other.logs && maps.Equal(c.changes, other.changes)
}

// An ending is how a call has ended.
type ending byte

const (
	returned ending = iota
	reverted
	burnt // it has lost all its gas
)

func endingOf(result *vm.Result) ending {
	switch {
	case result.Err == nil:
		return returned
	case errors.Is(result.Err, vm.ErrReverted):
		return reverted
	}
	return burnt
}

// conductWith runs a transaction again with some gas.
func (r *runner) conductWith(ample *vm.Execution, gas uint64) (c effect, err error) {
	var open []effect // as it was when each call began
	note := func(event ...byte) { c.calls = sha256.Sum256(append(c.calls[:], event...)) }
	hooks := vm.Hooks{
		Tick: r.tick,
		Enter: func(call *vm.Call) error {
			note(call.To[:]...)
			open = append(open, c)
			return nil
		},
		Exit: func(result *vm.Result) error {
			end := endingOf(result)
			if end == burnt {
				c = open[len(open)-1]
				c.burnt += result.GasUsed
			}
			note(byte(end))
			if open = open[:len(open)-1]; len(open) == 0 {
				c.output = sha256.Sum256(result.Output)
			}
			return nil
		},
	}
	var x *vm.Execution
	switch err := budget.From(r.ctx).Run(0, func() (err error) {
		x, err = ample.WithGas(gas, hooks)
		return err
	}); {
	case errors.Is(err, vm.ErrStrayed), errors.Is(err, vm.ErrBlockFull):
		return effect{}, nil
	case errors.Is(err, context.DeadlineExceeded):
		return effect{}, r.late()
	case err != nil:
		return effect{}, err
	}
	c.used, c.logs, c.changes = x.Receipt.GasUsed, (&larchain.Receipt{Logs: x.Receipt.Logs}).Hash(), map[larchain.Key]string{}
	for _, a := range x.Accounts {
		if a.After != a.Before {
			c.changes[larchain.AccountKey(a.Address)] = string(a.After.Value())
		}
	}
	for _, s := range x.Slots {
		if s.After != s.Before {
			c.changes[larchain.SlotKey(s.Address, s.Slot)] = string(s.After[:])
		}
	}
	return c, nil
}
