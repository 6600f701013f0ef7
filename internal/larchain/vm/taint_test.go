package vm_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/vm"
	"github.com/larchain/tracewell/internal/larchain/vm/vmtest"
)

// emptied is a state in which the slots that it is asked to guess are empty.
type emptied struct {
	vm.Reader
	guessed func(larchain.Key) bool
}

func (e emptied) Value(key larchain.Key) ([]byte, error) {
	if e.guessed(key) {
		return nil, nil
	}
	return e.Reader.Value(key)
}

func TestUntilAGuessShowsARunTakesTheTrueStatesSteps(t *testing.T) {
	longtest.Skip(t)
	type place struct {
		pc, depth int
		gas       uint64
	}
	errEnough, loads := errors.New("enough"), 0
	for seed := range uint64(3000) {
		state, txs := vmtest.Random(seed)
		guessed := func(key larchain.Key) bool { return key.IsSlot && uint64(key.Slot[31])%2 == seed%2 }
		taint, onGuesses, onTruth := vm.Taint{Guessed: guessed}, vm.NewBlock(vm.Env{}, emptied{state, guessed}), vm.NewBlock(vm.Env{}, state)
		var want, got []place
		onGuesses.Step = func(s *vm.Step) error {
			isGuessed := len(s.Stack) > 0 && guessed(larchain.SlotKey(s.Address, s.Stack[len(s.Stack)-1].Bytes32()))
			if taint.Shows(s) || s.Op == vm.SSTORE && isGuessed {
				return errEnough
			} else if s.Op == vm.SLOAD && isGuessed {
				loads++
			}
			want = append(want, place{s.PC, s.Depth, s.Gas})
			return nil
		}
		onTruth.Step = func(s *vm.Step) error {
			got = append(got, place{s.PC, s.Depth, s.Gas})
			return nil
		}
		_, _ = onGuesses.Apply(txs[0])
		_, _ = onTruth.Apply(txs[0])
		if len(got) < len(want) || !slices.Equal(got[:len(want)], want) {
			t.Errorf("seed %d: the steps differ", seed)
		}
	}
	if loads < 100 {
		t.Errorf("only %d guesses were loaded", loads)
	}
}
