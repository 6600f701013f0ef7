package vm

import (
	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/larchain"
)

// Plain returns the execution in the form that every chain has. It shares x's memory, and has x as its Runner.
func (x *Execution) Plain(block chain.Hash) *chain.Execution {
	accounts := make([]chain.AccountAccess, len(x.Accounts))
	for i, a := range x.Accounts {
		accounts[i] = chain.AccountAccess{Address: a.Address, Before: plainAccount(a.Before, a.CodeBefore), After: plainAccount(a.After, a.CodeAfter)}
	}
	return &chain.Execution{
		Runner: x, Hash: x.Tx.Hash(), BlockHash: block, Number: x.Number, Time: x.Time, Index: x.Index,
		Tx: (*chain.Transaction)(x.Tx), Receipt: chain.Receipt(x.Receipt), Cost: x.Cost, Err: x.Err,
		CumulativeGas: x.CumulativeGas, FirstLog: x.FirstLog, Accounts: accounts, Slots: x.Slots,
	}
}

// Of undoes [Execution.Plain]. It panics for another chain's execution.
func Of(plain *chain.Execution) *Execution { return plain.Runner.(*Execution) }

func plainAccount(a larchain.Account, code *Code) chain.Account {
	return chain.Account{Nonce: a.Nonce, Balance: a.Balance, Code: code.Bytes()}
}
