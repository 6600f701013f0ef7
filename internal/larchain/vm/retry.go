package vm

import (
	"errors"

	"github.com/larchain/tracewell/internal/larchain"
)

// ErrStrayed says that with other gas, a transaction reads something that it did not read before.
var ErrStrayed = errors.New("the transaction reads other state with that gas")

// ErrSkip is returned by [Hooks.Enter] to make a call lose all its gas without running.
var ErrSkip = errors.New("the call is skipped")

// WithGas runs the transaction again with another gas limit, on the state that it has read.
// It fails as [Block.Apply] does, or with [ErrStrayed].
//
// A run with [Hooks.Step] may also fill another slot, if what that held has no other effect. It counts as empty, which costs the most gas.
func (x *Execution) WithGas(gas uint64, hooks Hooks) (*Execution, error) {
	read := &stateRead{values: map[larchain.Key][]byte{}, codes: map[larchain.Hash]*Code{}}
	if step := hooks.Step; step != nil {
		taint := Taint{Guessed: func(key larchain.Key) bool { _, known := read.values[key]; return !known }}
		read.guesses, hooks.Step = true, func(s *Step) error {
			if taint.Shows(s) {
				return ErrStrayed
			}
			return step(s)
		}
	}
	for _, a := range x.Accounts {
		read.values[larchain.AccountKey(a.Address)], read.codes[a.Before.CodeHash] = a.Before.Value(), a.CodeBefore
	}
	for _, s := range x.Slots {
		read.values[larchain.SlotKey(s.Address, s.Slot)] = larchain.SlotValue(s.Before)
	}
	tx, block := *x.Tx, NewBlock(x.Env, read)
	defer block.Release()
	tx.Gas, block.Hooks = gas, hooks
	return block.Apply(&tx)
}

// stateRead is a [Reader] of just what one transaction has read.
type stateRead struct {
	values map[larchain.Key][]byte
	codes  map[larchain.Hash]*Code
	// If guesses is set, other slots are empty.
	guesses bool
}

func (r *stateRead) Value(key larchain.Key) ([]byte, error) {
	if value, ok := r.values[key]; ok {
		return value, nil
	} else if r.guesses && key.IsSlot {
		return nil, nil
	}
	return nil, ErrStrayed
}

func (r *stateRead) Code(hash larchain.Hash) (*Code, error) { return r.codes[hash], nil }
