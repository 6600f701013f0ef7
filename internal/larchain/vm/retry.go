package vm

import (
	"errors"

	"github.com/larchain/tracewell/internal/larchain"
)

// ErrStrayed says that with other gas, a transaction reads something that it did not read before.
var ErrStrayed = errors.New("the transaction reads other state with that gas")

// WithGas runs the transaction again with another gas limit, on the state that it has read.
// It fails as [Block.Apply] does, or with [ErrStrayed].
func (x *Execution) WithGas(gas uint64, hooks Hooks) (*Execution, error) {
	read := &stateRead{values: map[larchain.Key][]byte{}, codes: map[larchain.Hash]*Code{}}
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
}

func (r *stateRead) Value(key larchain.Key) ([]byte, error) {
	if value, ok := r.values[key]; ok {
		return value, nil
	}
	return nil, ErrStrayed
}

func (r *stateRead) Code(hash larchain.Hash) (*Code, error) { return r.codes[hash], nil }
