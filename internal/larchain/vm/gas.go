package vm

import (
	"github.com/holiman/uint256"

	"github.com/larchain/tracewell/internal/larchain"
)

// Prices that depend on operands. The fixed ones are in specs.
const (
	gasTransaction  = 21000
	gasZeroByte     = 4
	gasNonZeroByte  = 16
	gasInitCodeWord = 2
	gasCodeByte     = 200
	gasMemoryWord   = 3
	gasCopyWord     = 3
	gasKeccakWord   = 6
	gasExp          = 10
	gasExpByte      = 50
	gasLog          = 375 // for a log, and again for each topic
	gasLogByte      = 8
	gasColdAccount  = 2500 // on top of the fixed price
	gasColdSlot     = 2100
	gasWarmSlot     = 100
	gasSetSlot      = 20000
	gasChangeSlot   = 2900
	gasCallValue    = 9000
	gasNewAccount   = 25000
	gasStipend      = 2300

	// maxPricedMemory keeps the square in memoryGas within 64 bits.
	maxPricedMemory = 1<<37 - 32
)

func words(size uint64) uint64 { return (size + 31) / 32 }

func memoryGas(size uint64) uint64 {
	w := words(size)
	return gasMemoryWord*w + w*w/512
}

// forwardable returns the most that a frame with this much gas may pass on.
func forwardable(gas uint64) uint64 { return gas - gas/64 }

// byOperands marks the opcodes that memoryNeeded or operandGas has a case for.
var byOperands = [256]bool{
	EXP: true, KECCAK256: true, BALANCE: true, CALLDATACOPY: true, CODECOPY: true, EXTCODESIZE: true,
	EXTCODECOPY: true, RETURNDATACOPY: true, EXTCODEHASH: true, MLOAD: true, MSTORE: true, MSTORE8: true,
	SLOAD: true, SSTORE: true, MCOPY: true, LOG0: true, LOG1: true, LOG2: true, LOG3: true, LOG4: true,
	CREATE: true, CALL: true, CALLCODE: true, RETURN: true, DELEGATECALL: true, CREATE2: true, STATICCALL: true,
	REVERT: true,
}

// A quote is what an instruction takes.
type quote struct {
	gas       uint64 // in all
	memory    uint64 // the size that memory must reach
	forwarded uint64 // the part of gas that a call passes on
	slot      *slot  // of an SLOAD or SSTORE that can be paid for
}

// quote prices the next instruction, and fails if it cannot run. The order of
// the checks decides which failure a trace shows, and is geth's.
func (m *machine) quote(f *frame, op Op) (quote, error) {
	spec := &specs[op]
	q := quote{gas: spec.gas}
	if !spec.suits(f.height) {
		return q, spec.errStack(f.height)
	}
	if q.gas > f.gas {
		return q, ErrOutOfGas
	}
	if !byOperands[op] {
		return q, nil
	}
	var fits bool
	if q.memory, fits = f.memoryNeeded(op); !fits {
		return q, errGasOverflow
	}
	extra, err := m.operandGas(f, op, &q)
	if err != nil {
		return q, unpriced(err)
	}
	if q.gas += extra; q.gas > f.gas {
		return q, ErrOutOfGas
	}
	return q, nil
}

// memoryNeeded returns the size of memory that op needs, in whole words, and
// whether that fits in 64 bits.
func (f *frame) memoryNeeded(op Op) (uint64, bool) {
	switch op {
	case MLOAD, MSTORE:
		return reach(f.peek(0), &uint256.Int{32})
	case MSTORE8:
		return reach(f.peek(0), &uint256.Int{1})
	case KECCAK256, RETURN, REVERT, LOG0, LOG1, LOG2, LOG3, LOG4:
		return reach(f.peek(0), f.peek(1))
	case CALLDATACOPY, CODECOPY, RETURNDATACOPY:
		return reach(f.peek(0), f.peek(2))
	case EXTCODECOPY:
		return reach(f.peek(1), f.peek(3))
	case CREATE, CREATE2:
		return reach(f.peek(1), f.peek(2))
	case MCOPY:
		return reachBoth(f.peek(0), f.peek(2), f.peek(1), f.peek(2))
	case CALL, CALLCODE:
		return reachBoth(f.peek(3), f.peek(4), f.peek(5), f.peek(6))
	case DELEGATECALL, STATICCALL:
		return reachBoth(f.peek(2), f.peek(3), f.peek(4), f.peek(5))
	}
	return 0, true
}

func reach(offset, size *uint256.Int) (uint64, bool) {
	if size.IsZero() {
		return 0, true
	}
	end := offset.Uint64() + size.Uint64()
	rounded := words(end) * 32
	return rounded, offset.IsUint64() && size.IsUint64() && end >= size.Uint64() && rounded >= end
}

func reachBoth(offset1, size1, offset2, size2 *uint256.Int) (uint64, bool) {
	end1, fits1 := reach(offset1, size1)
	end2, fits2 := reach(offset2, size2)
	return max(end1, end2), fits1 && fits2
}

// operandGas returns what op costs beyond its fixed price.
func (m *machine) operandGas(f *frame, op Op, q *quote) (uint64, error) {
	if f.static && (op == SSTORE || op.Creates() || op == CALL && !f.peek(2).IsZero()) {
		return 0, errWriteProtection
	}
	if op == CALL || op == CALLCODE || op == DELEGATECALL || op == STATICCALL {
		return m.callGas(f, op, q)
	}
	gas, err := f.growthGas(q.memory)
	if err != nil {
		return 0, err
	}
	// Each size below lies within priced memory, so nothing overflows.
	switch op {
	case EXP:
		gas = gasExp + gasExpByte*uint64(f.peek(1).ByteLen())
	case KECCAK256:
		gas += gasKeccakWord * words(f.peek(1).Uint64())
	case CALLDATACOPY, CODECOPY, RETURNDATACOPY, MCOPY:
		gas += gasCopyWord * words(f.peek(2).Uint64())
	case EXTCODECOPY:
		gas += gasCopyWord*words(f.peek(3).Uint64()) + m.coldGas(f.peek(0))
	case BALANCE, EXTCODESIZE, EXTCODEHASH:
		gas = m.coldGas(f.peek(0))
	case LOG0, LOG1, LOG2, LOG3, LOG4:
		gas += gasLog*uint64(1+op-LOG0) + gasLogByte*f.peek(1).Uint64()
	case SLOAD:
		return m.loadGas(f, q), nil
	case SSTORE:
		return m.storeGas(f, q)
	case CREATE, CREATE2:
		size := f.peek(2).Uint64()
		if size > larchain.MaxInitCodeSize {
			return 0, errTooLong("initcode", size, larchain.MaxInitCodeSize)
		}
		if gas += gasInitCodeWord * words(size); op == CREATE2 {
			gas += gasKeccakWord * words(size)
		}
	}
	return gas, nil
}

func (f *frame) growthGas(size uint64) (uint64, error) {
	switch have := uint64(len(f.memory)); {
	case size <= have:
		return 0, nil
	case size > maxPricedMemory:
		return 0, errGasOverflow
	default:
		return memoryGas(size) - memoryGas(have), nil
	}
}

func (m *machine) coldGas(address *uint256.Int) uint64 {
	if m.state.isWarmAccount(address.Bytes20()) {
		return 0
	}
	return gasColdAccount
}

// loadGas touches the slot only if the frame can pay.
func (m *machine) loadGas(f *frame, q *quote) uint64 {
	if f.gas < gasColdSlot && !m.state.isWarmSlot(f.self, f.peek(0)) {
		return gasColdSlot
	}
	if q.slot = m.state.priceSlot(f.self, f.peek(0)); q.slot.warm == m.state.serial {
		return gasWarmSlot
	}
	return gasColdSlot
}

func (m *machine) storeGas(f *frame, q *quote) (gas uint64, err error) {
	if f.gas <= gasStipend {
		return 0, errSentry
	}
	e := m.state.priceSlot(f.self, f.peek(0))
	if q.slot = e; e.warm != m.state.serial {
		gas = gasColdSlot
	}
	switch {
	case !e.value.Eq(&e.before) || e.value.Eq(f.peek(1)):
		return gas + gasWarmSlot, nil
	case e.before.IsZero():
		return gas + gasSetSlot, nil
	default:
		return gas + gasChangeSlot, nil
	}
}

func (m *machine) callGas(f *frame, op Op, q *quote) (uint64, error) {
	left, gas := f.gas-q.gas, m.coldGas(f.peek(1))
	if gas > left {
		return 0, ErrOutOfGas
	}
	growth, err := f.growthGas(q.memory)
	if err != nil {
		return 0, err
	}
	gas += growth
	if hasValue(op) && !f.peek(2).IsZero() {
		gas += gasCallValue
		if op == CALL && gas <= left && m.state.priceAccount(f.peek(1).Bytes20()).Account == (larchain.Account{}) {
			gas += gasNewAccount
		}
	}
	if gas > left {
		return 0, ErrOutOfGas
	}
	if q.forwarded = forwardable(left - gas); f.peek(0).LtUint64(q.forwarded) {
		q.forwarded = f.peek(0).Uint64()
	}
	return gas + q.forwarded, nil
}
