// Package bundletest makes a tiny chain for tests. Its bundles are small enough
// to change byte by byte, and hold each kind of read that a witness might forget.
package bundletest

import (
	"slices"

	"github.com/holiman/uint256"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/bundle"
	"github.com/larchain/tracewell/internal/larchain/vm"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/proof/smt"
)

// The blocks of a [Chain].
const (
	Genesis   = iota
	Transfers // two, one of them to a new account
	Empty
	Tour   // seven transactions with all kinds of reads and writes
	Single // one transaction, with a long input, which calls a contract that the tour created
	Length
)

// A Block is a block with all that a full node knows of it.
type Block struct {
	*larchain.Block
	TxHashes []larchain.Hash
	// Executions were run on the full state, with no witness.
	Executions []*vm.Execution
	// State is the tree after the block.
	State  smt.Tree
	Bundle item.Item
}

// A Chain has [Length] blocks.
type Chain struct {
	Blocks []Block
	// State is the flat state after the last block.
	State *vm.MemoryState
}

var (
	alice, bob, stranger        = larchain.Address{19: 0xa1}, larchain.Address{19: 0xb0}, larchain.Address{19: 0x57}
	store, twin, undo, sizer    = larchain.Address{19: 0xc0}, larchain.Address{19: 0xc1}, larchain.Address{19: 0xc2}, larchain.Address{19: 0xc3}
	neverCalled, rescuer, child = larchain.Address{19: 0xc4}, larchain.Address{19: 0xc5}, vm.CreateAddress(bob, 1)
)

func code(ops ...vm.Op) []byte {
	b := make([]byte, len(ops))
	for i, op := range ops {
		b[i] = byte(op)
	}
	return b
}

// storeCode sets the slot named by its input's first byte to the second byte, and logs.
var storeCode = code(vm.PUSH0, vm.CALLDATALOAD, vm.DUP1, vm.PUSH1, 1, vm.BYTE, vm.SWAP1, vm.PUSH0, vm.BYTE,
	vm.SSTORE, vm.PUSH0, vm.PUSH0, vm.LOG0)

// genesis returns the first state. Chains of different seeds differ in a balance.
func genesis(seed uint64, state *vm.MemoryState) []larchain.Write {
	var writes []larchain.Write
	account := func(a larchain.Address, balance uint64, code []byte) {
		value := larchain.Account{Balance: *uint256.NewInt(balance), CodeHash: state.PutCode(code)}.Value()
		writes = append(writes, larchain.Write{Key: larchain.AccountKey(a), Value: value})
	}
	account(alice, 1000+seed, nil)
	account(bob, 1000, nil)
	account(store, 0, storeCode)
	account(twin, 0, storeCode)
	account(undo, 0, code(vm.PUSH1, 1, vm.SLOAD, vm.PUSH1, 9, vm.SSTORE, vm.PUSH0, vm.PUSH0, vm.REVERT))
	account(sizer, 0, code(vm.PUSH1, vm.Op(neverCalled[19]), vm.EXTCODESIZE, vm.PUSH1, 0xee, vm.BALANCE))
	account(neverCalled, 0, code(vm.JUMPDEST, vm.STOP))
	account(rescuer, 0, code(vm.PUSH0, vm.PUSH0, vm.PUSH0, vm.PUSH0, vm.PUSH0, vm.PUSH1, vm.Op(undo[19]), vm.GAS, vm.CALL))
	for _, a := range []larchain.Address{store, undo} {
		for slot := range byte(12) {
			writes = append(writes, larchain.Write{Key: larchain.SlotKey(a, larchain.Hash{31: slot}), Value: []byte{slot + 1}})
		}
	}
	return writes
}

func transactions() [Length][]*larchain.Transaction {
	nonces := map[larchain.Address]uint64{}
	send := func(from larchain.Address, to *larchain.Address, value uint64, input ...byte) *larchain.Transaction {
		nonces[from]++
		return &larchain.Transaction{From: from, To: to, Nonce: nonces[from] - 1, Gas: 200_000, Value: *uint256.NewInt(value), Input: input}
	}
	childCode := append(slices.Clone(storeCode), byte(vm.STOP))
	size := vm.Op(len(childCode))
	deploy := append(code(vm.PUSH1, size, vm.PUSH1, 10, vm.PUSH0, vm.CODECOPY, vm.PUSH1, size, vm.PUSH0, vm.RETURN), childCode...)
	return [Length][]*larchain.Transaction{
		Transfers: {send(alice, &bob, 5), send(bob, &stranger, 7)},
		Tour: {
			send(alice, &store, 0, 3, 0),  // deletes a slot
			send(alice, &store, 0, 3, 44), // reads only what the block has written, so has no tape
			send(alice, &twin, 1, 50, 1),  // fills an absent slot, with code that came already
			send(alice, &rescuer, 0),      // reads and writes in a call that reverts
			send(alice, &sizer, 0),        // touches code that never runs, and an absent account
			send(bob, nil, 0, deploy...),
			send(bob, &child, 0, 1, 1), // runs code that the block created
		},
		Single: {send(alice, &child, 0, []byte{1, 0, 35: 5, 67: 0}...)},
	}
}

// NewChain builds the chain of a seed.
func NewChain(seed uint64) *Chain {
	c := &Chain{State: vm.NewMemoryState()}
	parent := Block{Block: new(larchain.Block)}
	for number, txs := range transactions() {
		h := larchain.Header{Rules: larchain.Rules, Number: uint64(number), Time: 12 * uint64(number), TxCount: len(txs)}
		b := Block{}
		run := vm.NewBlock(vm.Env{Number: h.Number, Time: h.Time}, c.State)
		var receipts []larchain.Hash
		for _, tx := range txs {
			x := must(run.Apply(tx))
			b.Executions, b.TxHashes, receipts = append(b.Executions, x), append(b.TxHashes, tx.Hash()), append(receipts, x.Receipt.Hash())
		}
		c.State.Commit(run)
		writes := run.Writes()
		if number == Genesis {
			writes = genesis(seed, c.State)
			for _, w := range writes {
				c.State.Put(w.Key, w.Value)
			}
		} else {
			h.ParentHash = parent.Header.Hash()
		}
		b.State = parent.State.Update(bundle.TreeWrites(writes))
		h.TxRoot, h.ReceiptRoot = larchain.ListRoot(b.TxHashes), larchain.ListRoot(receipts)
		h.StateRoot, h.GasUsed = b.State.Root(), run.GasUsed()
		b.Block = &larchain.Block{Header: h, Transactions: txs}
		b.Bundle = must(bundle.Build(larchain.DefaultChainID, parent.Header, b.Block, parent.State, c.State.Code))
		c.Blocks, parent = append(c.Blocks, b), b
	}
	return c
}

// Hashes returns the hash of each block.
func (c *Chain) Hashes() [][32]byte {
	var hashes [][32]byte
	for _, b := range c.Blocks {
		hashes = append(hashes, b.Header.Hash())
	}
	return hashes
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
