package vm

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"github.com/holiman/uint256"

	"github.com/larchain/tracewell/internal/larchain"
)

// The loop has its own checks of the stack in each case.
func TestInnerLoopRunsWhatTheSpecAllows(t *testing.T) {
	const pc, target, gas = 40, 1, 100
	for i, spec := range specs {
		op := Op(i)
		if plainKind[op] == kindNone {
			continue
		}
		code := append(bytes.Repeat([]byte{byte(JUMPDEST)}, pc), byte(op))
		code = append(code, make([]byte, operandSize(op)+1)...)
		code[target+1] = byte(STOP)
		for _, height := range []int{0, 1, spec.pops - 1, spec.pops, maxStack - 1, maxStack} {
			f := &frame{stack: new([maxStack]uint256.Int), context: context{self: new(account), code: NewCode(larchain.Hash{}, code)}, pc: pc, gas: gas, height: max(height, 0), memory: make([]byte, 64)}
			for i := range f.stack {
				f.stack[i] = uint256.Int{target}
			}
			wantHeight, wantGas := f.height, uint64(gas)
			if spec.suits(f.height) {
				wantHeight, wantGas = f.height-spec.pops+spec.pushes, gas-spec.gas
				if op == JUMP || op == JUMPI {
					wantGas -= specs[JUMPDEST].gas
				}
			}
			if !f.runPlain(code) || f.height != wantHeight || f.gas != wantGas {
				t.Errorf("%v at height %d left height %d and gas %d, want %d and %d", op, height, f.height, f.gas, wantHeight, wantGas)
			}
		}
	}
}

// Otherwise a call with no gas would buy a run through a whole contract.
func TestInnerLoopStopsWhenItsGasIsSpent(t *testing.T) {
	const gas = 10
	code := bytes.Repeat([]byte{byte(JUMPDEST)}, larchain.MaxCodeSize)
	f := &frame{stack: new([maxStack]uint256.Int), context: context{code: NewCode(larchain.Hash{}, code)}, gas: gas}
	if f.runPlain(code) || f.pc > gas+1 {
		t.Errorf("with %d gas, the loop ran %d instructions and left %d", gas, f.pc, f.gas)
	}
}

// A PUSH2 and the jump after it run as one, once the target is known.
func TestAPushedJumpEqualsItsSteps(t *testing.T) {
	const target = 6
	for _, jump := range []Op{JUMP, JUMPI} {
		for _, to := range []byte{target, target - 1, 200} {
			code := NewCode(larchain.Hash{}, []byte{byte(PUSH2), 0, to, byte(jump), byte(STOP), byte(STOP), byte(JUMPDEST), byte(STOP)})
			code.isTarget(&uint256.Int{target})
			for _, height := range []int{0, 1, maxStack - 1, maxStack} {
				for run := range uint64(40) {
					outcome := func(hooks Hooks) string {
						m, f := newMachine(Env{}, newState(nil), hooks), &frame{stack: new([maxStack]uint256.Int), context: context{self: new(account), code: code}, gas: run / 2, height: height}
						f.stack[max(height-1, 0)][3] = run % 2
						var err error
						for err == nil {
							if hooks.Step == nil && !f.runPlain(code.bytes) {
								return ErrOutOfGas.Error()
							}
							_, err = m.step(f)
						}
						if !errors.Is(err, errHalted) {
							return err.Error()
						}
						return fmt.Sprint(f.pc, f.gas, f.height)
					}
					if got, want := outcome(Hooks{}), outcome(Hooks{Step: func(*Step) error { return nil }}); got != want {
						t.Errorf("%v to %d at height %d, run %d: got %s, want %s", jump, to, height, run, got, want)
					}
				}
			}
		}
	}
}
