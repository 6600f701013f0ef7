package replay

import (
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"

	"github.com/larchain/tracewell/internal/chain"
)

// Work is counted in gas, as in [chain.Hooks.Tick]. But the price of touching the state is mostly for its disk.
const (
	stateWork = 100
	tickWork  = 1 << 17
	// maxCallWork keeps a sum of them within an int.
	maxCallWork = 1 << 30
	// entryBytes is what geth keeps of an account or a slot that a run has touched, and frameBytes of a call.
	entryBytes, frameBytes = 320, 1024
)

// A Meter counts what a run of geth's EVM costs, and lets others pause or stop it. It serves one run at a time.
type Meter struct {
	// Tick is as in [chain.Hooks]. It may be nil.
	Tick func(work, bytes int) error

	cost   chain.Cost
	ticked int // the work at the last tick
	held   int // bytes
	frames []frame
	// failed returns the first read that has failed.
	failed func() error
	cancel func()
	err    error
}

type frame struct {
	gas tracing.Gas
	// bytes are those of its memory and its stack, and -1 before its first step.
	bytes int
	// counted is the work of a precompile that was counted before it ran.
	counted int
}

// Stop ends the run with an error, unless that is nil. No hook hears of it again.
// geth stops each open call at its next jump, and what it then gives is meaningless.
func (m *Meter) Stop(err error) {
	if err != nil && m.err == nil {
		m.err = err
		m.cancel()
	}
}

// Add counts some work, and some bytes that are held to the end of the run. It reports whether the run goes on.
func (m *Meter) Add(work, bytes int) bool {
	m.cost.Work, m.held = m.cost.Work+work, m.held+bytes
	if m.cost.Work-m.ticked >= tickWork {
		m.tick()
	}
	return m.err == nil
}

func (m *Meter) tick() {
	m.cost.Memory = max(m.cost.Memory, m.held)
	if m.Stop(m.failed()); m.Tick != nil && m.err == nil {
		m.Stop(m.Tick(m.cost.Work-m.ticked, m.cost.Memory))
	}
	m.ticked = m.cost.Work
}

// finish ends a run that geth gave some error for. A failed read comes first, since it may have caused any other.
func (m *Meter) finish(err error) (chain.Cost, error) {
	if m.tick(); m.err != nil {
		return chain.Cost{}, m.err
	}
	cost := m.cost
	m.cost, m.ticked, m.held = chain.Cost{}, 0, 0
	return cost, err
}

// around returns hooks that count, and then call inner's unless the run has been stopped.
func (m *Meter) around(inner *tracing.Hooks) *tracing.Hooks {
	outer := *inner
	outer.OnEnterV2 = func(depth int, op byte, from, to common.Address, input []byte, gas tracing.Gas, value *big.Int) {
		m.frames = append(m.frames, frame{gas: gas, bytes: -1})
		m.cost.Calls, m.cost.CallBytes = m.cost.Calls+1, m.cost.CallBytes+len(input)
		if m.Add(stateWork, 0) {
			inner.EmitEnter(depth, op, from, to, input, gas, value)
		}
	}
	outer.OnExitV2 = func(depth int, output []byte, left tracing.Gas, usage tracing.FrameGasUsage, err error, reverted bool) {
		f, work := m.frames[len(m.frames)-1], 0
		if f.bytes < 0 { // a precompile has no steps
			work = max(int(min(usage.Execution, maxCallWork))-f.counted, 0)
		}
		m.frames, m.cost.CallBytes, m.cost.Memory = m.frames[:len(m.frames)-1], m.cost.CallBytes+len(output), max(m.cost.Memory, m.held)
		if m.Add(work, -max(f.bytes, 0)) {
			inner.EmitExit(depth, output, f.gas, left, usage, err, reverted)
		}
	}
	outer.OnOpcodeV2 = func(pc uint64, op byte, gas tracing.Gas, cost tracing.OpCost, scope tracing.OpContext, returned []byte, depth int, err error) {
		if m.step(vm.OpCode(op), int(cost.Execution), scope) {
			inner.EmitOpcode(pc, op, gas, cost, scope, returned, depth, err)
		}
	}
	outer.OnFaultV2 = func(pc uint64, op byte, gas tracing.Gas, cost tracing.OpCost, scope tracing.OpContext, depth int, err error) {
		if m.err == nil {
			inner.EmitFault(pc, op, gas, cost, scope, depth, err)
		}
	}
	if inner.OnLog != nil {
		outer.OnLog = func(l *types.Log) {
			if m.err == nil {
				inner.OnLog(l)
			}
		}
	}
	return &outer
}

func (m *Meter) step(op vm.OpCode, gas int, scope tracing.OpContext) bool {
	f := &m.frames[len(m.frames)-1]
	bytes := frameBytes + cap(scope.MemoryData()) + 32*len(scope.StackData())
	work, grown := gas, bytes-max(f.bytes, 0)
	f.bytes = bytes
	switch op {
	case vm.SLOAD, vm.SSTORE, vm.BALANCE, vm.EXTCODESIZE, vm.EXTCODEHASH, vm.CALL, vm.CALLCODE, vm.DELEGATECALL, vm.STATICCALL, vm.SELFDESTRUCT:
		work, grown = stateWork, grown+min(gas/8, entryBytes) // a warm one costs little, and adds nothing
	case vm.TSTORE:
		grown += transientBytes
	case vm.LOG0, vm.LOG1, vm.LOG2, vm.LOG3, vm.LOG4:
		grown += entryBytes + gas/8
	}
	return m.Add(work, grown)
}
