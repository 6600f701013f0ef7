package replay

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/vm"
)

// maxUnpaidReads is for one transaction. A step that fails costs a twentieth of a read, so with no bound its sender could
// make a part that much larger. Past it, only erc7562Tracer is refused.
const maxUnpaidReads = 16

// unpaid reads what a step would have read, had it not run out of gas. erc7562Tracer shows that, so a part must prove it.
type unpaid struct {
	state *state.StateDB
	left  int
}

// begin starts a transaction.
func (u *unpaid) begin(env *Env) {
	if u.left = maxUnpaidReads; env.Rules.OnlyRunCode {
		u.left = 0
	}
}

func (u *unpaid) onOpcode(_ uint64, op byte, _ tracing.Gas, _ tracing.OpCost, scope tracing.OpContext, _ []byte, _ int, err error) {
	if err == nil || u.left == 0 {
		return
	}
	stack, below := scope.StackData(), 1
	switch vm.OpCode(op) {
	case vm.SLOAD, vm.EXTCODESIZE, vm.EXTCODECOPY, vm.EXTCODEHASH:
	case vm.CALL, vm.CALLCODE, vm.DELEGATECALL, vm.STATICCALL:
		below = 2
	default:
		return
	}
	if len(stack) < below {
		return
	}
	u.left--
	if operand := stack[len(stack)-below]; vm.OpCode(op) == vm.SLOAD {
		u.state.GetState(scope.Address(), operand.Bytes32())
	} else {
		u.state.GetCode(common.Address(operand.Bytes20()))
	}
}
