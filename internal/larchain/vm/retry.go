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
		unread := unreadWord{read: read}
		read.guesses, hooks.Step = true, func(s *Step) error {
			if !unread.staysHidden(s) {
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

// An unreadWord follows a word that was loaded from a slot of which the value is only guessed.
// To set a field, compiled code loads its slot, masks the word, and stores it again.
type unreadWord struct {
	read *stateRead
	slot larchain.Key
	// height is the word's place on the stack, counted from 1, or 0 if there is none. depth is its call's.
	height, depth int
}

// staysHidden reports whether a step lets no guess show, except in the slot that it came from.
func (u *unreadWord) staysHidden(s *Step) bool {
	top, pops := len(s.Stack), specs[s.Op].pops
	if u.height > 0 && s.Depth != u.depth {
		return false
	} else if top < pops {
		return true
	}
	touched := u.height > top-pops
	if s.Op == SLOAD || s.Op == SSTORE {
		key := larchain.SlotKey(s.Address, s.Stack[top-1].Bytes32())
		switch _, known := u.read.values[key]; {
		case known:
			return !touched
		case s.Op == SLOAD:
			alone := u.height == 0
			u.slot, u.height, u.depth = key, top, s.Depth
			return alone
		case touched && (u.height == top || key != u.slot):
			return false
		case touched:
			u.height = 0
		}
		return s.Word != larchain.Hash{} // to leave a slot empty costs less than to clear it
	}
	switch bottom := top - pops + 1; {
	case !touched:
	case DUP1 <= s.Op && s.Op <= DUP16:
		return u.height != bottom
	case SWAP1 <= s.Op && s.Op <= SWAP16:
		if u.height == top || u.height == bottom {
			u.height = top + bottom - u.height
		}
	case s.Op == AND || s.Op == OR:
		u.height = bottom
	default:
		return false
	}
	return true
}
