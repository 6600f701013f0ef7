package execution

import (
	"bytes"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/holiman/uint256"

	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/ethereum/replay"
)

// The tracers hold their whole result, and gas does not bound that: one step can show megabytes of memory.
// They do not say how much they hold either, and nothing can stop them once they encode it.
// So each event is weighed, from above, before the tracer hears of it.
const (
	// maxTrace bounds the JSON of one trace.
	maxTrace = 128 << 20
	// heldPerByte counts the tracer's own copy, the encoder's buffer, and the result.
	heldPerByte = 3
	// These are the JSON of each, besides its data.
	frameJSON, logJSON, stepJSON, slotJSON, wordJSON, opcodeJSON, selectorJSON = 600, 500, 160, 140, 69, 16, 48
	minStepJSON                                                                = len(`{"pc":0,"op":"OR","gas":0,"gasCost":0,"depth":1}`)
	// A call of a list has a number for each call that it is in, and is copied once for each.
	levelJSON, levelWork = 6, 64
)

// A scale weighs one trace.
type scale struct {
	retention
	meter       *replay.Meter
	precompiles []chain.Address
	// bytes is at least the JSON so far, and logged at most that of the steps.
	bytes, logged int
	// encoding is the work of making the result, which is about a unit for each byte.
	encoding int
	// largest is the most JSON of one step, and allowed that of all the steps that are counted in bytes.
	largest, allowed int
	// slots counts those that the transaction touches, by account.
	slots map[common.Address]int
	open  []openCall
}

type openCall struct {
	gas tracing.Gas
	// dropped says that short lists leave it out, and data is then its JSON so far.
	dropped bool
	data    int
	// lingering is the most data of its own dropped calls. The last of those stays in memory.
	lingering int
	opcodes   [256]bool
}

// add reports whether the tracer may keep so many more bytes of JSON, whose encoding takes some extra work.
func (s *scale) add(bytes, extra int) bool {
	if s.bytes, s.encoding = s.bytes+bytes, s.encoding+bytes+extra; s.bytes > maxTrace {
		s.meter.Stop(fmt.Errorf("%w: it could pass %d MiB; ask for less of it", chain.ErrTraceTooLarge, maxTrace>>20))
	}
	return s.meter.Add(bytes/4, heldPerByte*bytes)
}

// depth is that of the call that is running, from 0.
func (s *scale) depth() int { return max(len(s.open)-1, 0) }

// data adds the input or the output of the call that is running.
func (s *scale) data(bytes int) bool {
	depth := s.depth()
	kept := (s.trees + s.lists + s.topCalls*oneIf(depth == 0)) * bytes
	if call := &s.open[depth]; call.dropped {
		caller := &s.open[depth-1]
		call.data += bytes
		more := max(call.data-caller.lingering, 0)
		caller.lingering += more
		kept -= s.shortLists * (bytes - more)
		s.meter.Add(s.shortLists*bytes/64, 0) // it is copied all the same
	}
	return s.add(kept, 0)
}

func (s *scale) enter(op vm.OpCode, to common.Address, input []byte, gas tracing.Gas) bool {
	depth := len(s.open)
	dropped := depth > 0 && (op == vm.CALL || op == vm.STATICCALL) && slices.Contains(s.precompiles, chain.Address(to))
	s.open = append(s.open, openCall{gas: gas, dropped: dropped})
	lists := s.lists - s.shortLists*oneIf(dropped)
	frames := s.trees + lists + s.topCalls*oneIf(depth == 0)
	return s.add(frames*frameJSON+lists*depth*levelJSON+s.selectors*selectorJSON, lists*depth*levelWork) && s.data(2*len(input))
}

func (s *scale) exit(output []byte, err error) bool {
	bytes := 2 * len(output)
	if err != nil {
		bytes += 6 * len(output) // as the text of a reason, escaped
	}
	ok := s.data(bytes) && s.add(2*len(output)*oneIf(s.steps != nil && s.depth() == 0), 0)
	s.open = s.open[:len(s.open)-1]
	return ok
}

// state returns the JSON of all that a transaction has touched.
func (a retention) state(x *replay.Execution) int {
	state, code := 2*slotJSON*len(x.Slots)+frameJSON*len(x.Accounts), 0
	for i := 0; i < len(x.Accounts) && a.codes > 0; i++ {
		before, after := x.Accounts[i].Before.Code, x.Accounts[i].After.Code
		code += 2 * (len(before) + len(after)*oneIf(!bytes.Equal(before, after)))
	}
	return a.states*state + a.codes*code
}

// newScale returns one that stops a meter's run before the trace is too large.
func (a retention) newScale(x *replay.Execution, meter *replay.Meter) *scale {
	s := &scale{retention: a, meter: meter, slots: map[common.Address]int{}}
	if a.shortLists > 0 {
		s.precompiles = precompilesOf(x.Env)
	}
	for _, slot := range x.Slots {
		s.slots[common.Address(slot.Address)]++
	}
	return s
}

// around returns hooks that weigh each event, and then call inner's unless the run has been stopped.
func (s *scale) around(x *replay.Execution, inner *tracing.Hooks) *tracing.Hooks {
	outer := *inner
	outer.OnTxStart = func(env *tracing.VMContext, tx *types.Transaction, from common.Address) {
		if s.add(s.state(x), 0) && inner.OnTxStart != nil {
			inner.OnTxStart(env, tx, from)
		}
	}
	outer.OnEnterV2 = func(depth int, op byte, from, to common.Address, input []byte, gas tracing.Gas, value *big.Int) {
		if s.enter(vm.OpCode(op), to, input, gas) {
			inner.EmitEnter(depth, op, from, to, input, gas, value)
		}
	}
	outer.OnExitV2 = func(depth int, output []byte, left tracing.Gas, usage tracing.FrameGasUsage, err error, undone bool) {
		if gas := s.open[s.depth()].gas; s.exit(output, err) {
			inner.EmitExit(depth, output, gas, left, usage, err, undone)
		}
	}
	outer.OnLog = func(l *types.Log) {
		if s.add(s.logs*(logJSON+2*len(l.Data)), 0) && inner.OnLog != nil {
			inner.OnLog(l)
		}
	}
	outer.OnOpcodeV2 = func(pc uint64, op byte, gas tracing.Gas, cost tracing.OpCost, scope tracing.OpContext, returned []byte, depth int, err error) {
		if s.step(vm.OpCode(op), scope, returned) {
			inner.EmitOpcode(pc, op, gas, cost, scope, returned, depth, err)
		}
	}
	return &outer
}

// step weighs one, whether or not it has the gas to run: tracers keep what it would have used.
func (s *scale) step(op vm.OpCode, scope tracing.OpContext, returned []byte) bool {
	bytes := s.logStep(op, scope, returned)
	if op == vm.KECCAK256 && s.preimages > 0 {
		bytes += s.preimages * (slotJSON + 2*preimageSize(scope.StackData(), len(scope.MemoryData())))
	}
	if s.accesses > 0 {
		seen := &s.open[s.depth()].opcodes[op]
		// Each call lists its own, though another has touched the same.
		touches := inspects(op) || calls(op) || op == vm.SLOAD || op == vm.SSTORE || op == vm.TLOAD || op == vm.TSTORE
		bytes, *seen = bytes+s.accesses*(opcodeJSON*oneIf(!*seen)+slotJSON*oneIf(touches)), true
	}
	return bytes == 0 || s.add(bytes, 0)
}

// preimageSize returns the bytes that tracers copy for a KECCAK256. They take the low 64 bits of its operands.
func preimageSize(stack []uint256.Int, memory int) int {
	if len(stack) < 2 {
		return 0
	}
	offset, size := stack[len(stack)-1].Uint64(), stack[len(stack)-2].Uint64()
	if !inReach(memory, offset, size) {
		return 0
	}
	return int(size)
}

// logStep returns the most JSON that a step can add to the struct logger's.
func (s *scale) logStep(op vm.OpCode, scope tracing.OpContext, returned []byte) int {
	o, stack := s.steps, scope.StackData()
	if o == nil || o.Limit != 0 && s.logged > o.Limit { // the logger stops after the step that passes its limit
		return 0
	}
	shown := 0
	for i := 0; i < len(stack) && !o.DisableStack; i++ {
		shown += len(`"0x",`) + max((stack[i].BitLen()+3)/4, 1)
	}
	if o.EnableMemory {
		shown += wordJSON * len(scope.MemoryData()) / 32
	}
	if o.EnableReturnData {
		shown += 2 * len(returned)
	}
	if s.logged += minStepJSON + shown; !o.DisableStorage && (op == vm.SLOAD || op == vm.SSTORE) {
		shown += slotJSON * s.slots[scope.Address()]
	}
	more := stepJSON + shown
	s.largest = max(s.largest, more)
	if limit := min(o.Limit, maxTrace); limit > 0 { // which does not count the commas between steps
		more = min(more, limit+limit/minStepJSON+s.largest-s.allowed)
	}
	s.allowed += more
	return more
}
