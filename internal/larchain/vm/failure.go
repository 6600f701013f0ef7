package vm

import (
	"errors"
	"fmt"

	"github.com/larchain/tracewell/internal/chain"
)

// ErrReverted is the failure of a call that ran REVERT. Alone among failures
// of running code, it keeps the call's output and its unused gas.
var ErrReverted = chain.ErrReverted

// ErrOutOfGas is the failure of a call that cannot pay for an instruction.
var ErrOutOfGas = errors.New("out of gas")

// The other ways for a call to fail. Traces print them, so the text is geth's.
var (
	errGasOverflow       = errors.New("gas uint64 overflow")
	errCodeStoreOutOfGas = errors.New("contract creation code storage out of gas")
	errSentry            = errors.New("not enough gas for reentrancy sentry")
	errFunds             = errors.New("insufficient balance for transfer")
	errCollision         = errors.New("contract address collision")
	errNonceOverflow     = errors.New("nonce uint64 overflow")
	errReservedCode      = errors.New("invalid code: must not begin with 0xef")
	errJump              = errors.New("invalid jump destination")
	errWriteProtection   = errors.New("write protection")
	errReturnDataBounds  = errors.New("return data out of bounds")
)

// unpriced is the failure of an instruction whose cost cannot be worked out.
func unpriced(cause error) error { return fmt.Errorf("%w: %w", ErrOutOfGas, cause) }

func errTooLong(what string, size, limit uint64) error {
	return fmt.Errorf("max %s size exceeded: code size %d limit %d", what, size, limit)
}

// errStack says why a stack of the given height does not suit an opcode.
func (s *spec) errStack(height int) error {
	if height < s.pops {
		return fmt.Errorf("stack underflow (%d <=> %d)", height, s.pops)
	}
	return fmt.Errorf("stack limit reached %d (%d)", height, maxStack+s.pops-s.pushes)
}
