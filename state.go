package tracewell

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"math/big"

	"github.com/holiman/uint256"

	"github.com/larchain/tracewell/internal/api/evidence"
	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/client/light"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/execution"
	"github.com/larchain/tracewell/internal/proof/history"
)

// ParseAddress reads 40 hex digits in either case, with or without 0x.
func ParseAddress(text string) (Address, error) {
	var a Address
	err := a.UnmarshalText([]byte(text))
	return a, err
}

// An Answer is an [*Account], a [*Slot] or an [*Outcome]. Each is proved against the state root of its block.
type Answer interface {
	// Block returns the block whose state was read.
	Block() Block
	// Basis returns how that block was tied to the root file.
	Basis() Basis
	// Evidence returns a file from which [Config.VerifyAnswer], or "tracewell verify", gets the same answer.
	Evidence() ([]byte, error)
}

// proved implements [Answer].
type proved struct {
	answer *query.Answer
	basis  Basis
}

// Block implements [Answer].
func (p proved) Block() Block { return blockOf(p.answer.Header) }

// Basis implements [Answer].
func (p proved) Basis() Basis { return p.basis }

// Evidence implements [Answer].
func (p proved) Evidence() ([]byte, error) {
	file, err := confined(p.answer.Evidence)
	return bytes.Clone(file), err
}

// An Account is what an address had after a block. One that was never used has zeros.
type Account struct {
	proved
	Address Address
	Balance *big.Int
	Nonce   uint64
	Code    []byte
}

// A Slot is one word of a contract's storage after a block.
type Slot struct {
	proved
	Address    Address
	Key, Value Hash
}

// A Message is a call to try. It sees the number and the time of the block that it runs after.
type Message struct {
	From Address
	// To is nil to create a contract.
	To *Address
	// Gas is the most that a transaction may have, if it is zero.
	Gas uint64
	// Value may be nil.
	Value *big.Int
	Input []byte
	// StateOverrides and BlockOverrides may be nil. They are the JSON of eth_call's third and fourth arguments.
	StateOverrides, BlockOverrides json.RawMessage
}

// An Outcome is what came of a [Message].
type Outcome struct {
	proved
	Message Message
	// Output is what the call returned, or reverted with.
	Output  []byte
	GasUsed uint64
	// Error is empty if the call succeeded. Otherwise it has go-ethereum's text, such as "execution reverted".
	Error string
	// RevertReason is the text of Solidity's Error or Panic. A contract chose it, so quote it before showing it.
	RevertReason string
}

// Account reads an account after a block. Errors are as for [Client.Trace].
func (c *Client) Account(ctx context.Context, block uint64, address Address) (*Account, error) {
	return ask[*Account](ctx, c, query.Question{Block: larchain.Quantity(block), Address: address, WithCode: true})
}

// Slot reads a word of a contract's storage after a block.
func (c *Client) Slot(ctx context.Context, block uint64, address Address, key Hash) (*Slot, error) {
	return ask[*Slot](ctx, c, query.Question{Block: larchain.Quantity(block), Address: address, Slot: &key})
}

// Call runs a message on the state after a block, and changes nothing. One that reverts is no error: its
// outcome says so. One that cannot begin, as for lack of funds, gives an error that is no [*Refusal].
func (c *Client) Call(ctx context.Context, block uint64, m Message) (*Outcome, error) {
	call, err := m.call()
	if err != nil {
		return nil, err
	}
	return ask[*Outcome](ctx, c, query.Question{Block: larchain.Quantity(block), Call: call})
}

// EstimateGas returns enough gas for a message, within a 64th of the least. If the message fails, so does it.
func (c *Client) EstimateGas(ctx context.Context, block uint64, m Message) (uint64, error) {
	call, err := m.call()
	if err != nil {
		return 0, err
	}
	return request(ctx, c, func(ctx context.Context) (uint64, error) {
		a, err := query.Ask(ctx, c.backend, query.Question{Block: larchain.Quantity(block), Call: call, Estimate: true})
		if err != nil {
			return 0, err
		}
		_, err = a.Output(ctx)
		return a.Gas, err
	})
}

// WriteJSON streams the result of debug_traceCall, as [Trace.WriteJSON] does that of a transaction.
func (o *Outcome) WriteJSON(ctx context.Context, w io.Writer, with Tracer) error {
	return with.write(ctx, w, execution.WithID(o.answer.Execution.ChainID), o.answer.WriteTrace)
}

// VerifyAnswer is [Config.Verify] for the evidence of an [Answer]. Check that the result is of the block and the address that you expect.
func (c Config) VerifyAnswer(file []byte) (Answer, error) {
	ctx := context.Background() // gas bounds the run
	a, basis, err := verifyWith(c, file, func(root *history.Root, file []byte, link evidence.Linker) (*query.Answer, error) {
		return light.VerifyState(ctx, root, file, link)
	})
	if err != nil {
		return nil, err
	}
	return answerOf(ctx, proved{a, basis})
}

func ask[T Answer](ctx context.Context, c *Client, q query.Question) (T, error) {
	answer, err := request(ctx, c, func(ctx context.Context) (Answer, error) {
		a, err := query.Prove(ctx, c.backend, q)
		if err != nil {
			return nil, err
		}
		return answerOf(ctx, proved{answer: a})
	})
	typed, _ := answer.(T)
	return typed, err
}

func answerOf(ctx context.Context, p proved) (Answer, error) {
	switch a := p.answer; {
	case a.Call != nil:
		return outcomeOf(ctx, p)
	case a.Slot != nil:
		return &Slot{p, a.Address, *a.Slot, a.Word}, nil
	case !a.WithCode && a.Account.CodeHash != Hash{}:
		return nil, query.Refuse(ErrUnsupported, `the evidence lacks the account's code; ask for it with "withCode"`)
	default:
		return &Account{p, a.Address, a.Account.Balance.ToBig(), a.Account.Nonce, bytes.Clone(a.Code.Bytes())}, nil
	}
}

func outcomeOf(ctx context.Context, p proved) (_ Answer, err error) {
	o := &Outcome{proved: p, Message: messageOf(p.answer.Call)}
	o.Output, err = p.answer.Output(ctx)
	if failure, ok := errors.AsType[*query.Failure](err); ok {
		o.Output, o.Error, o.RevertReason = failure.Output, failure.Err.Error(), failure.Reason()
	} else if err != nil {
		return nil, err
	}
	o.GasUsed = p.answer.Execution.Receipt.GasUsed
	return o, nil
}

func (m Message) call() (*query.Call, error) {
	call := &query.Call{From: m.From, Input: bytes.Clone(m.Input)}
	if m.To != nil {
		call.To = new(*m.To)
	}
	if m.Gas != 0 {
		call.Gas = new(larchain.Quantity(m.Gas))
	}
	if m.Value != nil && (m.Value.Sign() < 0 || (*uint256.Int)(&call.Value).SetFromBig(m.Value)) {
		return nil, errors.New("a message's value is from 0 to 2^256 - 1")
	}
	overrides, err := json.Marshal(map[string]json.RawMessage{"stateOverrides": m.StateOverrides, "blockOverrides": m.BlockOverrides})
	if err != nil {
		return nil, err
	}
	return call, json.Unmarshal(overrides, call)
}

func messageOf(call *query.Call) Message {
	tx := call.Transaction()
	m := Message{From: tx.From, Gas: tx.Gas, Value: tx.Value.ToBig(), Input: bytes.Clone(tx.Input)}
	if tx.To != nil {
		m.To = new(*tx.To)
	}
	if call.HasOverrides() { // they came from JSON, so they go back to it
		m.StateOverrides, _ = json.Marshal(call.StateOverrides)
		m.BlockOverrides, _ = json.Marshal(call.BlockOverrides)
	}
	return m
}
