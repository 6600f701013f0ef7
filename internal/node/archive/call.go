package archive

import (
	"errors"

	"github.com/holiman/uint256"

	"github.com/larchain/tracewell/internal/base/jsonrpc"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/ledger"
	"github.com/larchain/tracewell/internal/larchain/tracer"
	"github.com/larchain/tracewell/internal/larchain/vm"
)

// A request is a transaction as JSON-RPC gives it. Fields about fees, types
// and chains are ignored, since gas is free and nothing is signed.
type request struct {
	From        larchain.Address
	To          *larchain.Address
	Gas, Nonce  *larchain.Quantity
	Value       larchain.Amount
	Data, Input larchain.Bytes
}

// transaction returns the request with the sender's next nonce, and all the gas if it names none.
func (r request) transaction(s snapshot) (*larchain.Transaction, error) {
	tx := &larchain.Transaction{From: r.From, To: r.To, Gas: larchain.MaxTransactionGas, Value: uint256.Int(r.Value), Input: r.Input}
	if r.Input == nil {
		tx.Input = r.Data
	} else if r.Data != nil && string(r.Data) != string(r.Input) {
		return nil, jsonrpc.Errorf(jsonrpc.CodeInvalidParams, `"data" and "input" are both set, and differ`)
	}
	if r.Gas != nil {
		tx.Gas = uint64(*r.Gas)
	}
	sender, err := s.account(r.From)
	tx.Nonce = sender.Nonce
	return tx, err
}

// try runs a transaction as the first of the next block, and keeps nothing. A call that fails is an error.
func (s snapshot) try(tx *larchain.Transaction) (*vm.Execution, error) {
	x, err := vm.NewBlock(vm.Env{Number: s.block + 1, Time: ledger.Time(s.block + 1)}, s).Apply(tx)
	if err != nil || x.Err == nil {
		return x, err
	}
	if !errors.Is(x.Err, vm.ErrReverted) {
		return nil, x.Err
	}
	const codeReverted = 3
	output, err := x.Output(vm.Hooks{})
	if err != nil {
		return nil, err
	}
	failure := &jsonrpc.Error{Code: codeReverted, Message: x.Err.Error(), Data: larchain.Bytes(output)}
	if reason := tracer.RevertReason(output); reason != "" {
		failure.Message += ": " + reason
	}
	return nil, failure
}

// estimateGas returns enough gas for a transaction to succeed, within 2% of the
// least. That is more than it uses, since each call holds back a 64th.
func (s snapshot) estimateGas(tx larchain.Transaction) (uint64, error) {
	x, err := s.try(&tx)
	if err != nil {
		return 0, err
	}
	short, enough := x.Receipt.GasUsed-1, tx.Gas
	for tx.Gas = short + 1; enough-short > enough/64+1; tx.Gas = min((short+enough)/2, 2*short) {
		if _, err := s.try(&tx); err == nil {
			enough = tx.Gas
		} else {
			short = tx.Gas
		}
	}
	return enough, nil
}
