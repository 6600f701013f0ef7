package execution

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/eth/tracers/logger"

	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/ethereum/replay"
)

// geth's tracers hold their whole result, and gas does not bound that: one step can show megabytes of memory.
// They do not say how much they hold either. So each event is weighed, from above, before the tracer hears of it.
const (
	// maxTrace bounds the JSON of one trace.
	maxTrace = 128 << 20
	// heldPerByte counts the tracer's own copy, the encoder's buffer, and the result.
	heldPerByte = 3
	// These are the JSON of each, besides its data.
	frameJSON, logJSON, stepJSON, slotJSON, wordJSON = 600, 500, 160, 140, 69
	minStepJSON                                      = len(`{"pc":0,"op":"OR","gas":0,"gasCost":0,"depth":1}`)
)

// A retention says what a tracer keeps. A muxTracer keeps each thing once for each of its tracers that does.
type retention struct {
	calls, topCalls, preimages, states, accesses int
	steps                                        *logger.Config
}

// note adds a tracer. It refuses a name that geth would take for JavaScript, even within a muxTracer.
func (a *retention) note(name string, config json.RawMessage) error {
	var o struct {
		OnlyTopCall       bool
		StackTopItemsSize int
	}
	switch name {
	case "callTracer":
		if _ = json.Unmarshal(config, &o); o.OnlyTopCall { // geth reports a wrong config
			a.topCalls++
		} else {
			a.calls++
		}
	case "flatCallTracer":
		a.calls++
	case "erc7562Tracer":
		if _ = json.Unmarshal(config, &o); o.StackTopItemsSize < 0 {
			return errors.New("tracer option stackTopItemsSize cannot be negative")
		}
		a.calls, a.preimages, a.accesses = a.calls+1, a.preimages+1, a.accesses+1
	case "keccak256PreimageTracer":
		a.preimages++
	case "prestateTracer":
		a.states++
	case "4byteTracer", "noopTracer":
	case "muxTracer":
		var inner map[string]json.RawMessage
		if err := chain.ParseOptions(config, &inner); err != nil {
			return err
		} else if inner[name] != nil {
			return fmt.Errorf("a %s cannot hold another", name)
		}
		for name, config := range inner {
			if err := a.note(name, config); err != nil {
				return err
			}
		}
	default:
		return fmt.Errorf("%w %.40q: there are %s, and none in JavaScript", chain.ErrUnknownTracer, name, strings.Join(Tracers, ", "))
	}
	return nil
}

// A scale weighs one trace.
type scale struct {
	retention
	meter *replay.Meter
	// bytes is at least the JSON so far, and logged at most that of the steps.
	bytes, logged int
	// largest is the most JSON of one step, and allowed that of all the steps that are counted in bytes.
	largest, allowed int
	// slots counts those that the transaction touches, by account.
	slots map[common.Address]int
}

// add reports whether the tracer may keep so many more bytes of JSON.
func (s *scale) add(bytes int) bool {
	if s.bytes += bytes; s.bytes > maxTrace {
		s.meter.Stop(fmt.Errorf("%w: it could pass %d MiB; ask for less of it", chain.ErrTraceTooLarge, maxTrace>>20))
		return false
	}
	return s.meter.Add(bytes/4, heldPerByte*bytes)
}

func (s *scale) call(depth, bytes int) bool {
	if depth == 0 {
		return s.add((s.calls + s.topCalls) * bytes)
	}
	return s.add(s.calls * bytes)
}

// weighing returns hooks that count what a tracer's will keep, and stop the run before that is too much.
func (a retention) weighing(x *replay.Execution, meter *replay.Meter, inner *tracing.Hooks) *tracing.Hooks {
	s, outer := &scale{retention: a, meter: meter, slots: map[common.Address]int{}}, *inner
	state := 2 * slotJSON * len(x.Slots)
	for _, account := range x.Accounts {
		state += frameJSON + 2*(len(account.Before.Code)+len(account.After.Code))
	}
	for _, slot := range x.Slots {
		s.slots[common.Address(slot.Address)]++
	}
	outer.OnTxStart = func(env *tracing.VMContext, tx *types.Transaction, from common.Address) {
		if s.add(a.states*state) && inner.OnTxStart != nil {
			inner.OnTxStart(env, tx, from)
		}
	}
	var open []tracing.Gas
	outer.OnEnterV2 = func(depth int, op byte, from, to common.Address, input []byte, gas tracing.Gas, value *big.Int) {
		if open = append(open, gas); s.call(depth, frameJSON+2*len(input)) {
			inner.EmitEnter(depth, op, from, to, input, gas, value)
		}
	}
	outer.OnExitV2 = func(depth int, output []byte, left tracing.Gas, usage tracing.FrameGasUsage, err error, undone bool) {
		gas, bytes := open[len(open)-1], 2*len(output)
		if open = open[:len(open)-1]; err != nil {
			bytes += 6 * len(output) // as the text of a reason, escaped
		}
		if s.call(depth, bytes) {
			inner.EmitExit(depth, output, gas, left, usage, err, undone)
		}
	}
	outer.OnLog = func(l *types.Log) {
		if s.call(0, logJSON+2*len(l.Data)) && inner.OnLog != nil {
			inner.OnLog(l)
		}
	}
	outer.OnOpcodeV2 = func(pc uint64, op byte, gas tracing.Gas, cost tracing.OpCost, scope tracing.OpContext, returned []byte, depth int, err error) {
		if s.add(s.step(vm.OpCode(op), scope, returned, err)) {
			inner.EmitOpcode(pc, op, gas, cost, scope, returned, depth, err)
		}
	}
	return &outer
}

// step returns the most JSON that a step can add.
func (s *scale) step(op vm.OpCode, scope tracing.OpContext, returned []byte, err error) (bytes int) {
	stack := scope.StackData()
	switch op {
	case vm.KECCAK256:
		if err == nil { // it has paid for that much memory
			bytes = s.preimages * (slotJSON + 2*int(stack[len(stack)-2].Uint64()))
		}
	case vm.SLOAD, vm.SSTORE, vm.TLOAD, vm.TSTORE, vm.EXTCODESIZE, vm.EXTCODEHASH, vm.EXTCODECOPY, vm.CALL, vm.CALLCODE, vm.DELEGATECALL, vm.STATICCALL:
		bytes = s.accesses * slotJSON // each call lists its own, though another has touched the same
	}
	o := s.steps
	if o == nil || o.Limit != 0 && s.logged > o.Limit { // the logger stops after the step that passes its limit
		return bytes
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
	return bytes + more
}
