package vm

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/larchain/tracewell/internal/larchain"
)

// A machine runs one transaction.
type machine struct {
	env    Env
	origin larchain.Address
	state  *state
	hooks  Hooks
	hasher *slotHasher
	// frames has one reusable frame for each depth reached so far.
	frames []*frame
	stacks []*stackChunk
	depth  int
	meter
	// What hooks are shown lives here, so that showing it allocates nothing.
	shownCall   Call
	shownResult Result
}

// Machines are pooled because each frame has a stack of 32 KB.
var machines = sync.Pool{New: func() any { return &machine{hasher: &slotHasher{hasher: newHasher()}} }}

func newMachine(env Env, s *state, hooks Hooks) *machine {
	m := machines.Get().(*machine)
	m.env, m.state, m.hooks = env, s, hooks
	return m
}

// The first keptFrames keep up to keptMemory bytes for their next calls, and deeper ones smallMemory.
const keptFrames, keptMemory, smallMemory = 8, 64 << 10, 1 << 10

// release returns m to the pool, less what only an unusual transaction needs.
func (m *machine) release() {
	kept := m.frames[:min(len(m.frames), keptFrames)]
	clear(m.frames[len(kept):])
	for _, f := range kept {
		f.context, f.returnData, f.step, f.stack = context{}, nil, Step{}, nil
		if cap(f.memory) > keptMemory {
			f.memory = nil
		}
	}
	*m = machine{hasher: m.hasher, frames: kept, stacks: slices.Delete(m.stacks, min(len(m.stacks), 1), len(m.stacks))}
	machines.Put(m)
}

// IntrinsicGas returns what a transaction pays before any code runs.
func IntrinsicGas(tx *larchain.Transaction) uint64 {
	size, zeros := uint64(len(tx.Input)), uint64(bytes.Count(tx.Input, []byte{0}))
	gas := gasTransaction + gasZeroByte*zeros + gasNonZeroByte*(size-zeros)
	if tx.To == nil {
		gas += specs[CREATE].gas + gasInitCodeWord*words(size)
	}
	return gas
}

// validate checks what can be checked of a transaction without the state.
func (m *machine) validate(tx *larchain.Transaction, intrinsic uint64) error {
	switch {
	case len(tx.Input) > larchain.MaxInputSize && m.env.Simulated == nil:
		return invalid("input of %d bytes is over the limit of %d", len(tx.Input), larchain.MaxInputSize)
	case tx.To == nil && len(tx.Input) > larchain.MaxInitCodeSize:
		return invalid("creation code of %d bytes is over the limit of %d", len(tx.Input), larchain.MaxInitCodeSize)
	case tx.Gas > larchain.MaxTransactionGas:
		return invalid("gas %d is over the limit of %d", tx.Gas, larchain.MaxTransactionGas)
	case tx.Gas < intrinsic:
		return invalid("intrinsic gas too low: it has %d and needs %d", tx.Gas, intrinsic)
	}
	return nil
}

func (m *machine) validateSender(tx *larchain.Transaction, sender *account) error {
	switch onChain := m.env.Simulated == nil; {
	case onChain && (tx.Nonce != sender.Nonce || tx.Nonce == math.MaxUint64):
		return invalid("nonce is %d, and that of %v is %d", tx.Nonce, tx.From, sender.Nonce)
	case onChain && sender.code != nil:
		return invalid("sender %v is a contract", tx.From)
	case sender.Balance.Lt(&tx.Value):
		return invalid("insufficient funds: %v has %s and sends %s", tx.From, sender.Balance.Dec(), tx.Value.Dec())
	}
	return nil
}

func invalid(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrInvalidTransaction, fmt.Sprintf(format, args...))
}

// transact runs tx. An error means that it did not run to its end.
func (m *machine) transact(tx *larchain.Transaction) (Result, error) {
	intrinsic := IntrinsicGas(tx)
	if err := m.validate(tx, intrinsic); err != nil {
		return Result{}, err
	}
	sender := m.state.warmAccount(tx.From)
	if m.state.err != nil {
		return Result{}, m.state.err
	}
	if err := m.validateSender(tx, sender); err != nil {
		return Result{}, err
	}
	call := Call{Type: CALL, From: tx.From, Value: tx.Value, Gas: tx.Gas - intrinsic, Input: tx.Input}
	if tx.To == nil {
		call.Type, call.To = CREATE, CreateAddress(tx.From, sender.Nonce)
	} else {
		call.To = *tx.To
		m.state.edit(sender).Nonce++
	}
	result, err := m.start(&call, sender)
	result.GasUsed += intrinsic
	return result, err
}

// start makes the outermost call. Its output is valid until the machine is released.
func (m *machine) start(call *Call, sender *account) (Result, error) {
	m.origin = call.From
	result := m.enter(call, &context{self: sender})
	m.tick()
	return result, m.state.err
}

// Run calls bare code in an otherwise empty state, with all the gas that a
// transaction may have. The two addresses are those of geth's "evm run".
func Run(code, input []byte, hooks Hooks) (Result, error) {
	call := Call{Type: CALL, Gas: larchain.MaxTransactionGas, Input: input}
	copy(call.From[len(call.From)-len("sender"):], "sender")
	copy(call.To[len(call.To)-len("receiver"):], "receiver")
	world := NewMemoryState()
	world.Put(larchain.AccountKey(call.To), larchain.Account{CodeHash: world.PutCode(code)}.Value())
	s := newState(world)
	s.begin()
	m := newMachine(Env{}, s, hooks)
	defer m.release()
	result, err := m.start(&call, s.warmAccount(call.From))
	result.Output = bytes.Clone(result.Output)
	return result, err
}
