package replay

import (
	"cmp"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/larchain/tracewell/internal/base/panics"
	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/proof/item"
)

// An Execution is a transaction that has run, with all that it read. It needs neither its
// [Block] nor a tape to run again. Nothing changes it, so it is safe for concurrent use.
type Execution struct {
	*Env
	Index   int
	Tx      *types.Transaction
	From    common.Address
	Receipt *types.Receipt
	// These are as in a [chain.Execution].
	FirstLog int
	Cost     chain.Cost
	Err      error
	Accounts []chain.AccountAccess
	Slots    []chain.SlotAccess

	reads *reads
	// alone is how the run ended that found the reads.
	alone outcome
}

// An outcome is enough of a run's end to notice that another run has gone another way.
type outcome struct {
	gasUsed uint64
	failed  bool
	logs    int
}

// capture runs the block's next transaction by itself, on a state that takes each value from the block's when it is first read.
// That finds the transaction's own reads, which the block's state hides by keeping values, and it copies nothing else.
func (b *Block) capture(index int, message *core.Message) (*Execution, error) {
	x := &Execution{Env: b.env, Index: index, Tx: b.block.Transactions()[index], From: message.From, FirstLog: b.logs, reads: newReads()}
	r := &reader{reads: x.reads, block: b.state, blockHash: b.ancestors.hash}
	meter := &Meter{Tick: b.meter.Tick, failed: func() error { return cmp.Or(b.before.tape.Err(), r.err) }}
	after, err := state.NewWithReader(common.Hash{}, emptyDatabase(), r)
	if err != nil {
		return nil, err
	}
	failing := &unpaid{state: after}
	failing.begin(b.env)
	called := &callees{reads: x.reads}
	result, err := x.run(after, r, meter, &tracing.Hooks{OnOpcodeV2: failing.onOpcode, OnEnterV2: called.onEnter})
	if x.Cost, err = meter.finish(err); err != nil {
		return nil, err
	}
	x.Err, x.alone = result.Err, outcome{result.UsedGas, result.Failed(), int(after.LogCount())}
	for _, address := range x.reads.accountOrder {
		x.Accounts = append(x.Accounts, x.access(r, after, address))
	}
	x.Accounts = called.appendUnread(x.Accounts)
	for _, key := range x.reads.slotOrder {
		x.Slots = append(x.Slots, chain.SlotAccess{
			Address: chain.Address(key.address), Slot: chain.Hash(key.slot),
			Before: chain.Hash(x.reads.slots[key]), After: chain.Hash(after.GetState(key.address, key.slot)),
		})
	}
	return x, nil
}

// access also adds an account's code to the reads, if the bundle has that whether or not it ran.
func (x *Execution) access(r *reader, after *state.StateDB, address common.Address) chain.AccountAccess {
	access, codeHash := chain.AccountAccess{Address: chain.Address(address), HadNoStorage: true}, types.EmptyCodeHash
	if before := r.accounts[address]; before != nil {
		if codeHash = common.Hash(before.CodeHash); codeHash != types.EmptyCodeHash && !x.Rules.OnlyRunCode {
			r.Code(address, codeHash)
		}
		access.Before = chain.Account{Nonce: before.Nonce, Balance: *before.Balance, Code: r.code[codeHash]}
		// From Byzantium on, the root is that of the block's start. But an account with no nonce and no code has not run since.
		access.HadNoStorage = before.Root == types.EmptyRootHash && before.Nonce == 0 && codeHash == types.EmptyCodeHash
		access.Cleared = !access.HadNoStorage && !after.Exist(address)
	}
	access.After = chain.Account{Nonce: after.GetNonce(address), Balance: *after.GetBalance(address), Code: access.Before.Code}
	if after.GetCodeHash(address) != codeHash {
		access.After.Code = after.GetCode(address)
	}
	return access
}

// settle takes the receipt of the transaction's run in its block.
func (x *Execution) settle(receipt *types.Receipt) error {
	x.Receipt = receipt
	return x.agrees(outcome{receipt.GasUsed, receipt.Status == types.ReceiptStatusFailed, len(receipt.Logs)})
}

func (x *Execution) agrees(o outcome) error {
	if o != x.alone {
		return fmt.Errorf("%w: two runs of transaction %v differ, which is a bug in this program", item.ErrUnsupported, x.Tx.Hash())
	}
	return nil
}

// Watch runs the transaction again, and calls geth's hooks as debug_traceTransaction does. After an error, all that they
// have seen is worthless. That is the meter's, or [item.ErrUnsupported] if a hook has read state that the transaction did not.
func (x *Execution) Watch(m *Meter, hooks *tracing.Hooks) error {
	r := &reader{reads: x.reads}
	m.failed = func() error { return r.err }
	err := panics.Catch(func() error {
		after, err := state.NewWithReader(common.Hash{}, emptyDatabase(), r)
		if err != nil {
			return err
		}
		result, err := x.run(after, r, m, x.withLogIndexes(hooks))
		if err != nil || m.err != nil {
			return err
		}
		hooks.EmitTxEnd(x.Receipt, result.GasUsage, nil)
		return x.agrees(outcome{result.UsedGas, result.Failed(), int(after.LogCount())})
	})
	_, err = m.finish(err)
	return err
}

// withLogIndexes counts the logs of the block's earlier transactions, which a run by itself lacks.
func (x *Execution) withLogIndexes(hooks *tracing.Hooks) *tracing.Hooks {
	shifted := *hooks
	if hooks.OnLog != nil {
		shifted.OnLog = func(l *types.Log) {
			own := *l
			own.Index += uint(x.FirstLog)
			hooks.OnLog(&own)
		}
	}
	return &shifted
}

// run runs the transaction by itself, on a new state that reads from r.
func (x *Execution) run(db *state.StateDB, r *reader, m *Meter, hooks *tracing.Hooks) (*core.ExecutionResult, error) {
	hooks = m.around(hooks)
	evm := x.newEVM(state.NewHookedState(db, hooks), r.hashOf, m, hooks, gethsWording)
	defer evm.Release()
	message, err := core.TransactionToMessage(x.Tx, x.Signer(), x.Header.BaseFee)
	if err != nil {
		return nil, err
	}
	if db.SetTxContext(x.Tx.Hash(), x.Index, uint32(x.Index+1)); hooks.OnTxStart != nil {
		hooks.OnTxStart(evm.GetVMContext(), x.Tx, x.From)
	}
	result, err := core.ApplyMessage(evm, message, core.NewGasPool(message.GasLimit))
	if err == nil {
		evm.StateDB.Finalise(evm.GetRules())
	}
	return result, err
}

// Size returns about the bytes that an execution holds, besides the code that its block loaded.
func (x *Execution) Size() int {
	const fixed, perAccount, perSlot, perLog = 2048, 512, 384, 512
	bytes := fixed + int(x.Tx.Size()) + perAccount*len(x.Accounts) + perSlot*len(x.Slots)
	for _, l := range x.Receipt.Logs {
		bytes += perLog + len(l.Data)
	}
	return bytes
}
