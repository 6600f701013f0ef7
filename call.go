package tracewell

import (
	"bytes"
	"iter"
	"math/big"
	"slices"

	"github.com/larchain/tracewell/internal/larchain/tracer"
)

// A Transaction is the call tree of one transaction.
type Transaction struct {
	Hash Hash
	// Index is its place in its block, from 0.
	Index int
	// Call is the outermost call. Its Error says whether the transaction failed.
	Call *Call
}

// A Call is one call or creation, as go-ethereum's callTracer reports it. It
// belongs to the caller, who may change it.
type Call struct {
	// Type is CALL, CALLCODE, DELEGATECALL, STATICCALL, CREATE or CREATE2.
	Type     string
	From, To Address
	// Value is nil for STATICCALL. DELEGATECALL repeats its parent's, though nothing moves.
	Value         *big.Int
	Gas, GasUsed  uint64
	Input, Output []byte
	// Error is empty if the call succeeded, even if a failure above then undid it.
	Error string
	// RevertReason is the text of Solidity's Error or Panic. A contract chose
	// it, so quote it before showing it.
	RevertReason string
	Calls        []*Call
	// Logs has those that no failure undid.
	Logs []Log
}

// A Log is an event that a call emitted.
type Log struct {
	Address Address
	Topics  []Hash
	Data    []byte
	// Index counts the block's earlier logs, and Position the call's earlier calls.
	Index, Position int
}

// All yields the call and every call below it, in the order in which they
// began, each with its depth below c.
func (c *Call) All() iter.Seq2[int, *Call] {
	return func(yield func(int, *Call) bool) { c.walk(0, yield) }
}

func (c *Call) walk(depth int, yield func(int, *Call) bool) bool {
	return yield(depth, c) && !slices.ContainsFunc(c.Calls, func(below *Call) bool { return !below.walk(depth+1, yield) })
}

func callOf(f *tracer.Frame) *Call {
	c := &Call{
		Type: f.Type.String(), From: f.From, To: f.To, Value: f.Value.ToBig(), Gas: f.Gas, GasUsed: f.GasUsed,
		Input: bytes.Clone(f.Input), Output: bytes.Clone(f.Output), Error: f.Error, RevertReason: f.RevertReason,
	}
	for _, below := range f.Calls {
		c.Calls = append(c.Calls, callOf(below))
	}
	for _, l := range f.Logs {
		c.Logs = append(c.Logs, Log{l.Address, slices.Clone(l.Topics), bytes.Clone(l.Data), l.Index, l.Position})
	}
	return c
}
