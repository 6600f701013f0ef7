package execution

import (
	"errors"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/holiman/uint256"

	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/ethereum/bundle"
	"github.com/larchain/tracewell/internal/ethereum/replay"
)

func (n network) blockOf(b bundle.Block) chain.Block {
	head := b.Head()
	env := replay.NewEnv(n.rules, head.Block)
	out := chain.Block{
		Header: headerOf(env.Header, env.Hash, head.Seal), Parent: headerOf(head.Parent, env.Header.ParentHash, head.ParentSeal),
		Unlisted: head.Seal.Kept == 0, Stored: b.Stored(), Parts: b.Parts(),
	}
	out.Header.TxCount = len(head.Block.Transactions())
	out.Shapes = shapes{env, head.Block, out.Unlisted}
	for _, tx := range head.Block.Transactions() {
		out.TxHashes = append(out.TxHashes, chain.Hash(tx.Hash()))
	}
	out.Executions = make([]*chain.Execution, len(b.Executions()))
	precompiles := precompilesOf(env)
	for i, x := range b.Executions() {
		if x != nil {
			out.Executions[i] = plain(x, precompiles)
		}
	}
	return out
}

func headerOf(h *types.Header, hash common.Hash, seal bundle.Seal) chain.Header {
	return chain.Header{
		Number: h.Number.Uint64(), Time: h.Time, GasUsed: h.GasUsed, GasLimit: h.GasLimit,
		Hash: chain.Hash(hash), Leaf: seal.Leaf(hash), ParentHash: chain.Hash(h.ParentHash), StateRoot: chain.Hash(h.Root),
		TxRoot: chain.Hash(h.TxHash), ReceiptRoot: chain.Hash(h.ReceiptHash),
	}
}

// Of returns an execution in the form that every chain has.
func Of(x *replay.Execution) *chain.Execution { return plain(x, precompilesOf(x.Env)) }

func precompilesOf(env *replay.Env) (addresses []chain.Address) {
	h := env.Header
	for _, address := range vm.ActivePrecompiles(env.Rules.Config.Rules(h.Number, h.Difficulty.Sign() == 0, h.Time)) {
		addresses = append(addresses, chain.Address(address))
	}
	return addresses
}

func feeOf(x *replay.Execution) *uint256.Int {
	fee := new(big.Int).Mul(gasPrice(x.Header, x.Tx), new(big.Int).SetUint64(x.Receipt.GasUsed))
	if price := x.Receipt.BlobGasPrice; price != nil {
		fee.Add(fee, new(big.Int).Mul(price, new(big.Int).SetUint64(x.Receipt.BlobGasUsed)))
	}
	return uint256.MustFromBig(fee) // it came out of a balance
}

func plain(x *replay.Execution, precompiles []chain.Address) *chain.Execution {
	tx := &chain.Transaction{From: chain.Address(x.From), To: (*chain.Address)(x.Tx.To()), Nonce: x.Tx.Nonce(), Gas: x.Tx.Gas(), Input: x.Tx.Data()}
	tx.Value.SetFromBig(x.Tx.Value())
	receipt := chain.Receipt{Failed: x.Err != nil, GasUsed: x.Receipt.GasUsed}
	for _, l := range x.Receipt.Logs {
		receipt.Logs = append(receipt.Logs, logOf(l))
	}
	return &chain.Execution{
		Runner: runner{x}, Hash: chain.Hash(x.Tx.Hash()), BlockHash: chain.Hash(x.Hash), Number: x.Header.Number.Uint64(), Time: x.Header.Time,
		Index: x.Index, Tx: tx, Receipt: receipt, Cost: x.Cost, Err: failureOf(x.Err),
		CumulativeGas: x.Receipt.CumulativeGasUsed, FirstLog: x.FirstLog, Accounts: x.Accounts, Slots: x.Slots,
		Precompiles: precompiles, Fee: feeOf(x),
	}
}

func logOf(l *types.Log) chain.Log {
	topics := make([]chain.Hash, len(l.Topics))
	for i, topic := range l.Topics {
		topics[i] = chain.Hash(topic)
	}
	return chain.Log{Address: chain.Address(l.Address), Topics: topics, Data: l.Data}
}

func failureOf(err error) error {
	if errors.Is(err, vm.ErrExecutionReverted) {
		return chain.ErrReverted
	}
	return err
}

// A runner has geth's EVM call the hooks that every chain has.
type runner struct{ *replay.Execution }

func (r runner) Rerun(hooks chain.Hooks) error {
	w := &watcher{Hooks: hooks, meter: replay.Meter{Tick: hooks.Tick}}
	own := &tracing.Hooks{OnTxStart: func(env *tracing.VMContext, _ *types.Transaction, _ common.Address) { w.state = env.StateDB }}
	if hooks.Enter != nil {
		own.OnEnter = w.enter
	}
	if hooks.Exit != nil {
		own.OnExit = w.exit
	}
	if hooks.Log != nil {
		own.OnLog = func(l *types.Log) { w.meter.Stop(hooks.Log(logOf(l))) }
	}
	if hooks.Step != nil || hooks.Fault != nil {
		own.OnOpcode, own.OnFault = w.step, w.fault
	}
	return r.Watch(&w.meter, own)
}

type watcher struct {
	chain.Hooks
	meter replay.Meter
	state tracing.StateDB
	last  chain.Step
}

func (w *watcher) enter(_ int, op byte, from, to common.Address, input []byte, gas uint64, value *big.Int) {
	call := chain.Call{Type: chain.Op(op), From: chain.Address(from), To: chain.Address(to), Gas: gas, Input: input}
	if value != nil {
		call.Value.SetFromBig(value)
	}
	w.meter.Stop(w.Enter(&call))
}

func (w *watcher) exit(_ int, output []byte, gasUsed uint64, err error, undone bool) {
	if !undone { // before Homestead, a creation stands though it could not pay for its code
		err = nil
	} else if !errors.Is(err, vm.ErrExecutionReverted) {
		output = nil // geth passes on the code that a creation failed to deploy, which its caller never sees
	}
	w.meter.Stop(w.Exit(&chain.Result{Output: output, GasUsed: gasUsed, Err: failureOf(err)}))
}

func (w *watcher) step(pc uint64, op byte, gas, cost uint64, scope tracing.OpContext, returned []byte, depth int, err error) {
	if w.Step == nil {
		return
	}
	s := w.describe(pc, op, gas, cost, scope, depth, err)
	s.ReturnData = returned
	if top := len(s.Stack) - 1; err == nil && s.Op == chain.SLOAD {
		s.Word = chain.Hash(w.state.GetState(scope.Address(), s.Stack[top].Bytes32()))
	} else if err == nil && s.Op == chain.SSTORE {
		s.Word = s.Stack[top-1].Bytes32()
	}
	w.meter.Stop(w.Step(s))
}

func (w *watcher) fault(pc uint64, op byte, gas, cost uint64, scope tracing.OpContext, depth int, err error) {
	if w.Fault != nil {
		w.meter.Stop(w.Fault(w.describe(pc, op, gas, cost, scope, depth, err)))
	}
}

func (w *watcher) describe(pc uint64, op byte, gas, cost uint64, scope tracing.OpContext, depth int, err error) *chain.Step {
	w.last = chain.Step{
		PC: int(pc), Op: chain.Op(op), Gas: gas, Cost: cost, Depth: depth, Address: chain.Address(scope.Address()),
		Stack: scope.StackData(), Memory: scope.MemoryData(), Err: failureOf(err),
	}
	return &w.last
}
