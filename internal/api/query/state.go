package query

import (
	"context"
	"errors"
	"fmt"

	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/vm"
)

// A State is the state after one block, as far as it has been proved. It is safe for concurrent use.
type State interface {
	// Header returns the block's header, which is known once any key is proved.
	Header() (larchain.Header, bool)
	// Peek returns a key's value, and its account's code if that is wanted. It never
	// waits. What is not yet proved is a guess, and may be nothing.
	Peek(key larchain.Key, withCode bool) (value []byte, code *vm.Code, proved bool)
	// Prove returns nil once Peek gives the key as proved. If guessed is not nil, it also
	// looks for guesses at the keys that are used with this one, and calls guessed when it has some.
	Prove(ctx context.Context, key larchain.Key, withCode bool, guessed func()) error
	// Evidence returns a file that answers a question from some proved keys.
	Evidence(q Question, keys []larchain.Key) ([]byte, error)
}

// ErrNoState refuses state, calls and estimates on a chain that is not Larchain.
var ErrNoState = Refuse(Unsupported, "on an Ethereum chain, peers prove only what past transactions read, so state, calls and estimates need a full node. "+
	"prestateTracer shows the state that a transaction met")

// ErrReplaced says that a block has left the chain while it was being read. A final block never does.
var ErrReplaced = errors.New("the block was replaced")

// A Question asks about the state after a block: for the outcome of a call if it has one, or
// else for a slot if it has one, or else for an account. Evidence files hold its JSON.
type Question struct {
	Block   larchain.Quantity `json:"block"`
	Address larchain.Address  `json:"address,omitzero"`
	// WithCode asks for the account's code too.
	WithCode bool           `json:"withCode,omitempty"`
	Slot     *larchain.Hash `json:"slot,omitempty"`
	Call     *Call          `json:"call,omitempty"`
	// Estimate asks for the gas that the call needs too.
	Estimate bool `json:"estimate,omitempty"`
}

// StateBlock returns the block whose state root proves the answer.
func (q Question) StateBlock() uint64 {
	if q.Call != nil && q.Call.TxIndex != nil && q.Block > 0 {
		return uint64(q.Block) - 1
	}
	return uint64(q.Block)
}

// NeedsCode reports whether the answer depends on the code of the accounts that it reads.
func (q Question) NeedsCode() bool { return q.Call != nil || q.WithCode && q.Slot == nil }

// Key returns the account or the slot that a question with no call is about.
func (q Question) Key() larchain.Key {
	if q.Slot != nil {
		return larchain.SlotKey(q.Address, *q.Slot)
	}
	return larchain.AccountKey(q.Address)
}

func (q Question) String() string {
	switch {
	case q.Call == nil:
		return fmt.Sprintf("%v at block %d", q.Key(), q.Block)
	case q.Call.To == nil:
		return fmt.Sprintf("a creation at block %d", q.Block)
	}
	return fmt.Sprintf("a call to %v at block %d", q.Call.To, q.Block)
}

// An Answer has the fields that its [Question] asks for. All rest on the state root of Header.
type Answer struct {
	Question
	Header chain.Header

	Account larchain.Account
	Code    *vm.Code // nil for none
	Word    larchain.Hash
	// Execution is the call's, which may have failed. If the call could not begin, as for
	// lack of funds, it is nil, and Invalid matches [vm.ErrInvalidTransaction].
	Execution *vm.Execution
	Invalid   error
	// Gas is enough for a call that did not fail to do the same again.
	Gas uint64

	// Keys are those that the answer has read, and Evidence returns a file that proves them. Only [Prove] is sure to set these.
	Keys     []larchain.Key
	Evidence func() ([]byte, error)
}

// An AccountInfo is an account as eth_getAccountInfo gives it.
type AccountInfo struct {
	Balance larchain.Amount   `json:"balance"`
	Nonce   larchain.Quantity `json:"nonce"`
	Code    larchain.Bytes    `json:"code,omitzero"`
}

// AccountInfo returns the answer's account, with its code if that was asked for.
func (a *Answer) AccountInfo() AccountInfo {
	info := AccountInfo{Balance: larchain.Amount(a.Account.Balance), Nonce: larchain.Quantity(a.Account.Nonce)}
	if a.WithCode {
		info.Code = append(larchain.Bytes{}, a.Code.Bytes()...)
	}
	return info
}

// Ask answers a question. Besides a backend's errors, it can fail with the answer's Invalid.
func Ask(ctx context.Context, b Backend, q Question) (*Answer, error) {
	if q.Call == nil && b.Chain().Kind() == chain.Larchain {
		return readKey(ctx, b, q)
	}
	a, err := Prove(ctx, b, q)
	if err == nil && a.Invalid != nil {
		return nil, a.Invalid
	}
	return a, err
}

// Prove answers a question with evidence.
func Prove(ctx context.Context, b Backend, q Question) (a *Answer, err error) {
	if b.Chain().Kind() != chain.Larchain {
		return nil, ErrNoState
	}
	for err = ErrReplaced; errors.Is(err, ErrReplaced); {
		a, err = prove(ctx, b, q)
	}
	if err != nil {
		return nil, trueCause(err, blame(ctx, budget.From(ctx)))
	}
	return a, nil
}

func prove(ctx context.Context, b Backend, q Question) (*Answer, error) {
	if q.Call != nil {
		return runCall(ctx, b, q)
	}
	if err := beginSearch(budget.From(ctx), keyBytes); err != nil {
		return nil, err
	}
	s, err := b.State(ctx, q)
	if err != nil {
		return nil, err
	}
	if err := s.Prove(ctx, q.Key(), q.NeedsCode(), nil); err != nil {
		return nil, err
	}
	a := answerFrom(s, q, []larchain.Key{q.Key()})
	value, code, proved := s.Peek(q.Key(), q.NeedsCode())
	switch a.Code = code; {
	case !proved:
		err = ErrReplaced
	case q.Slot != nil:
		a.Word, err = larchain.ParseSlot(value)
	default:
		a.Account, err = larchain.ParseAccount(value)
	}
	return a, err
}

func answerFrom(s State, q Question, keys []larchain.Key) *Answer {
	header, _ := s.Header()
	return &Answer{Question: q, Header: header.Plain(), Keys: keys, Evidence: func() ([]byte, error) { return s.Evidence(q, keys) }}
}
