package execution

import (
	"bytes"
	"encoding/json"
	"errors"
	"math/big"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/eth/tracers"
)

// A tree gives the JSON of geth's callTracer, in time that grows only with its size. geth's own goes through
// each call again for every call that it is in, and cannot be stopped. See journal/bounding-geths-tracers.md.
type tree struct {
	withLog bool
	env     *tracing.VMContext
	gas     uint64
	// open has the calls that have not ended. The outermost stays.
	open []*call
}

// A call has no MarshalJSON, and nor may anything in it: the encoder checks all that such a method returns.
type call struct {
	callStart
	Calls []*call `json:"calls,omitempty"`
	callEffects
	// These are from Amsterdam on.
	RegularGas *hexutil.Uint64 `json:"regularGasUsed,omitempty"`
	StateGas   *hexutil.Big    `json:"stateGasUsed,omitempty"`
	Refund     *hexutil.Uint64 `json:"gasRefund,omitempty"`
	Reservoir  *hexutil.Uint64 `json:"stateGasReservoir,omitempty"`
	Type       string          `json:"type"`

	creates  bool
	accesses *accesses // only for erc7562Tracer
}

type callStart struct {
	From    common.Address  `json:"from"`
	Gas     hexutil.Uint64  `json:"gas"`
	GasUsed hexutil.Uint64  `json:"gasUsed"`
	To      *common.Address `json:"to,omitempty"`
	Input   hexutil.Bytes   `json:"input"`
	Output  hexutil.Bytes   `json:"output,omitempty"`
	Error   string          `json:"error,omitempty"`
	Reason  string          `json:"revertReason,omitempty"`
}

type callEffects struct {
	Logs  []placedLog  `json:"logs,omitempty"`
	Value *hexutil.Big `json:"value,omitempty"`
}

type placedLog struct {
	Address common.Address `json:"address"`
	Topics  []common.Hash  `json:"topics"`
	Data    hexutil.Bytes  `json:"data"`
	Index   hexutil.Uint   `json:"index"`
	// Position counts the inner calls before it.
	Position hexutil.Uint `json:"position"`
}

func (t *tree) tracer() *tracers.Tracer {
	hooks := &tracing.Hooks{OnTxStart: t.begin, OnEnterV2: t.enter, OnExitV2: t.exit, OnTxEndV2: t.end}
	if t.withLog {
		hooks.OnLog = t.log
	}
	return &tracers.Tracer{Hooks: hooks, GetResult: func() (json.RawMessage, error) { return json.Marshal(t.open[0]) }}
}

func (t *tree) running() *call { return t.open[len(t.open)-1] }

func (t *tree) begin(env *tracing.VMContext, tx *types.Transaction, _ common.Address) {
	t.env, t.gas = env, tx.Gas()
}

func (t *tree) enter(depth int, op byte, from, to common.Address, input []byte, gas tracing.Gas, value *big.Int) {
	kind := vm.OpCode(op)
	c := &call{Type: kind.String(), creates: kind == vm.CREATE || kind == vm.CREATE2}
	c.From, c.To, c.Input, c.Gas, c.Value = from, &to, bytes.Clone(input), hexutil.Uint64(t.gas), (*hexutil.Big)(value)
	if depth > 0 {
		c.Gas, t.running().Calls = hexutil.Uint64(gas.Execution), append(t.running().Calls, c)
	}
	if t.env.Rules.IsAmsterdam {
		c.Reservoir = new(hexutil.Uint64(gas.State))
	}
	t.open = append(t.open, c)
}

func (t *tree) exit(depth int, output []byte, left tracing.Gas, usage tracing.FrameGasUsage, err error, undone bool) {
	c := t.running()
	if failed := err != nil && undone; failed { // before Homestead, a creation that cannot pay for its code stands
		c.fail(output, err)
	} else {
		c.Output = bytes.Clone(output)
	}
	if depth == 0 {
		return
	}
	t.open, c.GasUsed = t.open[:len(t.open)-1], c.Gas-min(c.Gas, hexutil.Uint64(left.Execution))
	if t.env.Rules.IsAmsterdam {
		c.RegularGas, c.StateGas = new(hexutil.Uint64(usage.Execution)), (*hexutil.Big)(big.NewInt(usage.State))
	}
}

func (c *call) fail(output []byte, err error) {
	if c.Error = err.Error(); c.creates {
		c.To = nil
	}
	if errors.Is(err, vm.ErrExecutionReverted) {
		c.Output = bytes.Clone(output)
		if reason, err := abi.UnpackRevert(c.Output); err == nil {
			c.Reason = reason
		}
	}
}

func (t *tree) log(l *types.Log) {
	c := t.running()
	c.Logs = append(c.Logs, placedLog{l.Address, l.Topics, l.Data, hexutil.Uint(l.Index), hexutil.Uint(len(c.Calls))})
}

func (t *tree) end(receipt *types.Receipt, usage *tracing.TxGasUsage, _ error) {
	top := t.open[0]
	if top.GasUsed = hexutil.Uint64(receipt.GasUsed); usage != nil {
		top.RegularGas, top.Refund = new(hexutil.Uint64(usage.Block.Execution)), new(hexutil.Uint64(usage.Refund))
		top.StateGas = (*hexutil.Big)(new(big.Int).SetUint64(usage.Block.State))
	}
	top.dropUndoneLogs(false)
}

func (c *call) dropUndoneLogs(undone bool) {
	if undone = undone || c.Error != ""; undone {
		c.Logs = nil
	}
	for _, inner := range c.Calls {
		inner.dropUndoneLogs(undone)
	}
}
