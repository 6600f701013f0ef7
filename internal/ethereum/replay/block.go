// Package replay runs an Ethereum block on a [witness.Tape], with go-ethereum's EVM.
//
// Which preimages a replay asks for is wire format, and it depends on geth's version. It does not depend on
// tracing: a tracer sees only an [Execution], which holds all that its transaction read.
package replay

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/consensus/beacon"
	"github.com/ethereum/go-ethereum/consensus/ethash"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"

	"github.com/larchain/tracewell/internal/base/panics"
	"github.com/larchain/tracewell/internal/ethereum"
	"github.com/larchain/tracewell/internal/ethereum/witness"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A Block runs a block's transactions in order, and then what closes it. After an error it must be dropped.
type Block struct {
	env       *Env
	block     *types.Block
	parent    *types.Header
	before    *tapeState
	ancestors *ancestors
	meter     Meter
	unpaid    unpaid

	state    *state.StateDB
	evm      *vm.EVM // is nil until the first run
	gas      *core.GasPool
	receipts types.Receipts
	logs     int
}

// NewBlock returns a replay that has run nothing. tick is as in [Meter].
func NewBlock(rules *ethereum.Rules, parent *types.Header, block *types.Block, tape *witness.Tape, tick func(work, bytes int) error) *Block {
	return &Block{
		env: NewEnv(rules, block), block: block, parent: parent, meter: Meter{Tick: tick, failed: tape.Err}, gas: core.NewGasPool(block.GasLimit()),
		before: &tapeState{
			Database: emptyDatabase(), tape: tape, root: parent.Root, withCode: !rules.OnlyRunCode, storageRoots: map[common.Address]common.Hash{},
		},
		ancestors: &ancestors{tape, block.NumberU64() - 1, []common.Hash{block.ParentHash(), parent.ParentHash}},
	}
}

// run calls f, after the system calls that open the block if it is the first.
func (b *Block) run(f func() error) error {
	err := panics.Catch(func() (err error) {
		if h := b.env.Header; b.evm == nil {
			if b.state, err = state.NewWithReader(b.parent.Root, b.before, b.before); err != nil {
				return err
			}
			// geth gives a receipt and its logs their places in the chain only if a hook is to be shown them.
			b.unpaid.state = b.state
			hooks := b.meter.around(&tracing.Hooks{OnTxEnd: func(*types.Receipt, error) {}, OnOpcodeV2: b.unpaid.onOpcode})
			b.evm = b.env.newEVM(b.state, b.ancestors.hash, &b.meter, hooks, anyWording)
			core.PreExecution(context.Background(), h.ParentBeaconRoot, b.parent, b.env.Rules.Config, b.evm, h.Number, h.Time)
		}
		_, err = b.meter.finish(cmp.Or(f(), b.state.Error()))
		return err
	})
	if _, panicked := errors.AsType[*panics.Error](err); panicked {
		// Unless a read has failed, all that geth was given is proved, so no sender is at fault.
		return cmp.Or(b.before.tape.Err(), b.meter.err, fmt.Errorf("%w: %w", item.ErrUnsupported, err))
	}
	return err
}

// Apply runs the next transaction, and returns its execution if that is to be kept. Neither is yet checked against the header.
func (b *Block) Apply(keep bool) (receipt *types.Receipt, x *Execution, err error) {
	h, index := b.env.Header, len(b.receipts)
	tx := b.block.Transactions()[index]
	err = b.run(func() error {
		message, err := core.TransactionToMessage(tx, b.env.Signer(), h.BaseFee)
		if err != nil {
			return err
		}
		if keep {
			if x, err = b.capture(index, message); err != nil {
				return err
			}
		}
		b.unpaid.begin(b.env)
		b.state.SetTxContext(tx.Hash(), index, uint32(index+1))
		receipt, _, err = core.ApplyTransactionWithEVM(context.Background(), message, b.gas, b.state, h.Number, b.env.Hash, h.Time, tx, b.evm)
		return err
	})
	if err == nil && keep {
		err = x.settle(receipt)
	}
	if err != nil {
		return nil, nil, err
	}
	b.receipts, b.logs = append(b.receipts, receipt), b.logs+len(receipt.Logs)
	return receipt, x, nil
}

// Close does what follows the last transaction, and checks the state root.
func (b *Block) Close() error {
	h := b.env.Header
	b.before.withCode = false
	return b.run(func() error {
		defer b.evm.Release()
		// The logs would give only the deposits, which change no state, and whose contract the rules may not name.
		_, _, err := core.PostExecution(context.Background(), b.env.Rules.Config, h.Number, h.Time, nil, b.block.Withdrawals(), b.evm, uint32(len(b.receipts)+1))
		if err != nil {
			return err
		}
		beacon.New(ethash.NewFaker()).Finalize(b.env.chain(), h, b.state, b.block.Body()) // it pays the miners, and checks no seal
		if b.state.IntermediateRoot(b.evm.GetRules()) != h.Root {
			return errors.New("replay gives another state root")
		}
		return nil
	})
}

// ProveReceipt checks a receipt against a header's root, by the nodes on a tape.
func ProveReceipt(tape *witness.Tape, root common.Hash, index int, receipt *types.Receipt) error {
	value, err := receipt.MarshalBinary()
	if err == nil {
		err = witness.Trie{Tape: tape, Root: root}.Expect(witness.ListKey(index), value)
	}
	if err != nil {
		return fmt.Errorf("the replay's receipt is not proved: %w", err)
	}
	return nil
}
