package execution

import (
	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/bundle"
	"github.com/larchain/tracewell/internal/larchain/vm"
)

// BlockOf returns a verified block in the form that every chain has.
func BlockOf(b bundle.Block) chain.Block {
	out := chain.Block{Header: HeaderOf(b.Header()), TxHashes: b.TxHashes(), Stored: len(b.TxHashes()), Parts: b.Parts()}
	if out.Header.Number > 0 {
		out.Parent = HeaderOf(b.Parent())
	}
	out.Executions = make([]*chain.Execution, len(b.Executions()))
	for i, x := range b.Executions() {
		if x != nil {
			out.Executions[i] = Of(x, out.Header.Hash)
		}
	}
	return out
}

// HeaderOf returns a header in the form that every chain has.
func HeaderOf(h larchain.Header) chain.Header {
	hash := h.Hash()
	return chain.Header{Number: h.Number, Time: h.Time, GasUsed: h.GasUsed, Hash: hash, Leaf: hash, ParentHash: h.ParentHash, StateRoot: h.StateRoot}
}

// Of returns an execution in the form that every chain has. It shares x's memory, and has x as its Runner.
func Of(x *vm.Execution, block chain.Hash) *chain.Execution {
	accounts := make([]chain.AccountAccess, len(x.Accounts))
	for i, a := range x.Accounts {
		accounts[i] = chain.AccountAccess{Address: a.Address, Before: account(a.Before, a.CodeBefore), After: account(a.After, a.CodeAfter)}
	}
	return &chain.Execution{
		Runner: x, Hash: x.Tx.Hash(), BlockHash: block, Number: x.Number, Time: x.Time, Index: x.Index,
		Tx: (*chain.Transaction)(x.Tx), Receipt: chain.Receipt(x.Receipt), Cost: x.Cost, Err: x.Err,
		CumulativeGas: x.CumulativeGas, FirstLog: x.FirstLog, Accounts: accounts, Slots: x.Slots,
	}
}

func account(a larchain.Account, code *vm.Code) chain.Account {
	return chain.Account{Nonce: a.Nonce, Balance: a.Balance, Code: code.Bytes()}
}
