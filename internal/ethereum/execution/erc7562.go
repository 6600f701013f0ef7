package execution

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/eth/tracers"
	"github.com/holiman/uint256"

	"github.com/larchain/tracewell/internal/proof/item"
)

// An accessTree is to geth's erc7562Tracer what a [tree] is to its callTracer.
type accessTree struct {
	tree
	ignored   [256]bool
	preimages map[string]bool
	// last is the step before, even if that was another call's, and target the account whose code it asked about.
	last   vm.OpCode
	target common.Address
	// crashed is set by a step at which geth's tracer panics, so that there is no trace to equal.
	crashed bool
}

type accesses struct {
	Slots struct {
		Reads           map[common.Hash][1]common.Hash `json:"reads"`
		Writes          map[common.Hash]uint64         `json:"writes"`
		TransientReads  map[common.Hash]uint64         `json:"transientReads"`
		TransientWrites map[common.Hash]uint64         `json:"transientWrites"`
	} `json:"accessedSlots"`
	Inspected []common.Address            `json:"extCodeAccessInfo"`
	Opcodes   map[hexutil.Uint64]uint64   `json:"usedOpcodes"`
	Sizes     map[common.Address]codeSize `json:"contractSize"`
	OutOfGas  bool                        `json:"outOfGas"`
}

type codeSize struct {
	Bytes int  `json:"contractSize"`
	By    byte `json:"opcode"`
}

type accessCall struct {
	*callStart
	*callEffects
	*accesses
	Preimages []hexutil.Bytes `json:"keccak,omitempty"`
	Calls     []accessCall    `json:"calls,omitempty"`
	Type      string          `json:"type"`
}

// newAccessTree counts all opcodes but some. If that list is nil, it leaves out those of the stack and of simple arithmetic.
func newAccessTree(withLog bool, ignored []hexutil.Uint64) *tracers.Tracer {
	t := &accessTree{tree: tree{withLog: withLog}, preimages: map[string]bool{}}
	for _, op := range ignored {
		t.ignored[byte(op)] = true
	}
	for op := vm.STOP; op <= vm.SWAP16 && ignored == nil; op++ {
		t.ignored[op] = op >= vm.PUSH0 || op >= vm.ADD && op <= vm.DIV || op >= vm.LT && op <= vm.OR || op == vm.NOT || op == vm.SHL || op == vm.SHR || op == vm.POP
	}
	own := t.tracer()
	own.OnEnterV2, own.OnExitV2, own.OnOpcodeV2, own.GetResult = t.enter, t.exit, t.step, t.result
	return own
}

func (t *accessTree) enter(depth int, op byte, from, to common.Address, input []byte, gas tracing.Gas, value *big.Int) {
	t.tree.enter(depth, op, from, to, input, gas, value)
	a := &accesses{Inspected: []common.Address{}, Opcodes: map[hexutil.Uint64]uint64{}, Sizes: map[common.Address]codeSize{}}
	a.Slots.Reads, a.Slots.Writes = map[common.Hash][1]common.Hash{}, map[common.Hash]uint64{}
	a.Slots.TransientReads, a.Slots.TransientWrites = map[common.Hash]uint64{}, map[common.Hash]uint64{}
	t.running().accesses = a
}

func (t *accessTree) exit(depth int, output []byte, left tracing.Gas, usage tracing.FrameGasUsage, err error, undone bool) {
	t.running().accesses.OutOfGas = depth > 0 && (errors.Is(err, vm.ErrOutOfGas) || errors.Is(err, vm.ErrCodeStoreOutOfGas))
	t.tree.exit(depth, output, left, usage, err, undone)
}

func inspects(op vm.OpCode) bool {
	return op == vm.EXTCODESIZE || op == vm.EXTCODECOPY || op == vm.EXTCODEHASH
}

func calls(op vm.OpCode) bool {
	return op == vm.CALL || op == vm.CALLCODE || op == vm.DELEGATECALL || op == vm.STATICCALL
}

func (t *accessTree) step(_ uint64, code byte, _ tracing.Gas, _ tracing.OpCost, scope tracing.OpContext, _ []byte, _ int, _ error) {
	op, a := vm.OpCode(code), t.running().accesses
	// GAS, and a question about code, count by what follows them.
	switch {
	case op == vm.RETURN, op == vm.REVERT, t.last == vm.EXTCODESIZE && op == vm.ISZERO:
	case inspects(t.last):
		a.Inspected = append(a.Inspected, t.target)
	case t.last == vm.GAS && !calls(op):
		a.Opcodes[hexutil.Uint64(vm.GAS)]++
	}
	if t.last = op; op != vm.GAS && !t.ignored[op] {
		a.Opcodes[hexutil.Uint64(op)]++
	}
	stack := scope.StackData()
	switch {
	case inspects(op), calls(op):
		t.target = t.operand(stack, oneIf(calls(op))).Bytes20()
		if _, known := a.Sizes[t.target]; !known && !t.crashed {
			a.Sizes[t.target] = codeSize{len(t.env.StateDB.GetCode(t.target)), code}
		}
	case op == vm.SLOAD:
		slot := common.Hash(t.operand(stack, 0).Bytes32())
		if _, read := a.Slots.Reads[slot]; !read && a.Slots.Writes[slot] == 0 && !t.crashed {
			a.Slots.Reads[slot] = [1]common.Hash{t.env.StateDB.GetState(scope.Address(), slot)}
		}
	case op == vm.SSTORE:
		a.Slots.Writes[t.operand(stack, 0).Bytes32()]++
	case op == vm.TLOAD:
		a.Slots.TransientReads[t.operand(stack, 0).Bytes32()]++
	case op == vm.TSTORE:
		a.Slots.TransientWrites[t.operand(stack, 0).Bytes32()]++
	case op == vm.KECCAK256:
		t.hashed(scope.MemoryData(), t.operand(stack, 0).Uint64(), t.operand(stack, 1).Uint64())
	}
}

// operand counts from the top of the stack.
func (t *accessTree) operand(stack []uint256.Int, i int) *uint256.Int {
	if i >= len(stack) {
		t.crashed = true
		return new(uint256.Int)
	}
	return &stack[len(stack)-1-i]
}

func (t *accessTree) hashed(memory []byte, offset, size uint64) {
	switch {
	case inReach(len(memory), offset, size):
		preimage := make([]byte, size)
		copy(preimage, memory[min(int(offset), len(memory)):])
		t.preimages[string(preimage)] = true
	case max(offset, size) <= math.MaxInt64 && offset+size > math.MaxInt64: // geth's sum overflows
		t.preimages[""], t.crashed = true, t.crashed || offset < uint64(len(memory))
	}
}

// inReach reports whether geth's tracers copy the data of a step. They go up to 1 MiB past the end of memory.
func inReach(memory int, offset, size uint64) bool {
	reach := uint64(memory) + 1<<20
	return offset <= reach && size <= reach-offset
}

func (t *accessTree) result() (json.RawMessage, error) {
	if t.crashed {
		return nil, fmt.Errorf("%w: geth's erc7562Tracer fails at a step of this transaction that lacks sound operands", item.ErrUnsupported)
	}
	top := accessCallOf(t.open[0])
	for _, preimage := range slices.Sorted(maps.Keys(t.preimages)) {
		top.Preimages = append(top.Preimages, []byte(preimage))
	}
	return json.Marshal(top)
}

func accessCallOf(c *call) accessCall {
	shape := accessCall{callStart: &c.callStart, callEffects: &c.callEffects, accesses: c.accesses, Type: c.Type}
	for _, inner := range c.Calls {
		shape.Calls = append(shape.Calls, accessCallOf(inner))
	}
	return shape
}
