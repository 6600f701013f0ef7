package vm

import (
	"bytes"
	"errors"
	"math"

	"github.com/holiman/uint256"

	"github.com/larchain/tracewell/internal/larchain"
)

// enter makes a call or a creation on behalf of parent. The output is valid
// until the next call at the same depth.
//
// Ethereum's limit of 1,024 nested calls needs no check: each call keeps back a
// 64th of the gas, and the most that a transaction has runs out before 600.
func (m *machine) enter(c *Call, parent *context) (r Result) {
	target := m.state.account(c.To)
	if m.hooks.Enter != nil {
		m.shownCall = *c
		m.state.abort(m.hooks.Enter(&m.shownCall))
	}
	if !c.Type.Creates() {
		m.state.warm(target)
	}
	switch {
	case m.state.err != nil:
		r.Err = m.state.err
	case c.Type != DELEGATECALL && parent.self.Balance.Lt(&c.Value):
		r.Err = errFunds
	case c.Type.Creates():
		r = m.create(c, parent.self, target)
	default:
		r = m.call(c, parent, target)
	}
	m.Calls, m.CallBytes = m.Calls+1, m.CallBytes+len(c.Input)+len(r.Output)
	if m.hooks.Exit != nil && m.state.err == nil {
		m.shownResult = r
		m.state.abort(m.hooks.Exit(&m.shownResult))
	}
	return r
}

func (m *machine) call(c *Call, parent *context, target *account) Result {
	ctx := context{
		self: target, caller: c.From, value: c.Value, code: target.code, input: c.Input,
		static: parent.static || c.Type == STATICCALL,
	}
	before := m.state.snapshot()
	switch c.Type {
	case CALL:
		m.state.transfer(parent.self, target, &c.Value)
	case CALLCODE:
		ctx.self = parent.self
	case DELEGATECALL:
		ctx.self, ctx.caller = parent.self, parent.caller
	}
	return m.settle(m.run(&ctx, c.Gas), c.Gas, before)
}

func (m *machine) create(c *Call, creator, target *account) Result {
	if creator.Nonce == math.MaxUint64 {
		return Result{Err: errNonceOverflow}
	}
	m.state.edit(creator).Nonce++
	m.state.warm(target)
	if target.Nonce != 0 || target.code != nil {
		return Result{GasUsed: c.Gas, Err: errCollision}
	}
	before := m.state.snapshot()
	m.state.edit(target).Nonce = 1
	m.state.transfer(creator, target, &c.Value)
	init := NewCode(larchain.Hash{}, c.Input) // no account names it, so it needs no hash
	r := m.run(&context{self: target, caller: c.From, value: c.Value, code: init}, c.Gas)
	if size := uint64(len(r.Output)); r.Err == nil && size > 0 {
		r.GasUsed += gasCodeByte * size
		switch {
		case r.Output[0] == 0xef:
			r.Err = errReservedCode
		case r.GasUsed > c.Gas:
			r.Err = errCodeStoreOutOfGas
		case size > larchain.MaxCodeSize:
			r.Err = errTooLong("code", size, larchain.MaxCodeSize)
		default:
			m.state.edit(target).code = NewCode(larchain.CodeHash(r.Output), bytes.Clone(r.Output))
			target.CodeHash = target.code.hash
		}
	}
	return m.settle(r, c.Gas, before)
}

// settle undoes a call that failed.
func (m *machine) settle(r Result, gas uint64, before snapshot) Result {
	if r.Err != nil {
		m.state.revert(before)
		if !errors.Is(r.Err, ErrReverted) {
			r.Output, r.GasUsed = nil, gas
		}
	}
	return r
}

// hasValue reports whether a call opcode takes a value from the stack.
func hasValue(op Op) bool { return op == CALL || op == CALLCODE }

// opCall runs one of the four call opcodes, whose forwarded gas is paid already.
func (m *machine) opCall(f *frame, op Op, forwarded uint64) {
	f.pop() // the gas asked for
	c := Call{Type: op, From: f.self.address, To: f.pop().Bytes20(), Gas: forwarded}
	if op == DELEGATECALL {
		c.Value = f.value
	} else if hasValue(op) {
		if c.Value = *f.pop(); !c.Value.IsZero() {
			c.Gas += gasStipend
		}
	}
	c.Input = f.popMemory()
	output := f.popMemory()
	r := m.enter(&c, &f.context)
	copy(output, r.Output)
	f.gas += c.Gas - r.GasUsed
	f.returnData = r.Output
	setFlag(f.push(), r.Err == nil)
}

func (m *machine) opCreate(f *frame, op Op) {
	c := Call{Type: op, From: f.self.address, Value: *f.pop(), Gas: forwardable(f.gas)}
	c.Input = f.popMemory()
	if op == CREATE {
		c.To = CreateAddress(c.From, f.self.Nonce)
	} else {
		c.To = Create2Address(c.From, f.pop().Bytes32(), c.Input)
	}
	r := m.enter(&c, &f.context)
	f.gas -= r.GasUsed
	if r.Err == nil {
		f.returnData = nil
		f.push().SetBytes20(c.To[:])
	} else {
		f.returnData = r.Output
		f.push().Clear()
	}
}

func setFlag(z *uint256.Int, set bool) {
	var bit uint64
	if set {
		bit = 1
	}
	*z = uint256.Int{bit}
}
