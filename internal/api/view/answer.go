package view

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"io"

	"github.com/holiman/uint256"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/larchain"
)

// WriteAnswer prints an account, a slot or the outcome of a call, after the verdict. It then returns the call's [*query.Failure], if it has one.
func (t Text) WriteAnswer(ctx context.Context, w io.Writer, a *query.Answer, against string) (err error) {
	p := printer{t, bufio.NewWriter(w)}
	p.verdict(a.Header, against)
	p.field("State root", "%v %s", a.Header.StateRoot, p.paint(faint, "(proves all below)"))
	switch {
	case a.Call != nil:
		if err = p.outcome(ctx, a); err != nil && !errors.As(err, new(*query.Failure)) {
			return err // the verdict is still in the buffer
		}
	case a.Slot != nil:
		p.field("Account", "%s", p.fullAddress(a.Address))
		p.field("Slot", "%s", word(*a.Slot))
		p.field("Value", "%v", a.Word)
		p.field("", "%s", new(uint256.Int).SetBytes32(a.Word[:]).Dec())
	default:
		p.account(a)
	}
	return errors.Join(err, p.w.Flush())
}

func (p printer) account(a *query.Answer) {
	p.field("Account", "%s", p.fullAddress(a.Address))
	p.field("Balance", "%s", a.Account.Balance.Dec())
	p.field("Nonce", "%d", a.Account.Nonce)
	if code := larchain.Bytes(a.Code.Bytes()); a.Account.CodeHash == (larchain.Hash{}) {
		p.field("Code", "none")
	} else if a.WithCode {
		p.field("Code", "%s: %s", plural(len(code), "byte"), p.value(code.String()))
	}
}

func (p printer) outcome(ctx context.Context, a *query.Answer) error {
	c := &Call{Input: a.Call.Input, Creates: a.Call.To == nil, Function: p.ABI.Call(a.Call.Input)}
	output, err := a.Output(ctx)
	failure, failed := errors.AsType[*query.Failure](err)
	if err != nil && !failed {
		return err
	}
	p.Full = true // two calls may differ only in what would be left out
	to := "a new contract"
	if a.Call.To != nil {
		to = p.fullAddress(*a.Call.To)
	}
	p.field("Call", "%s%s", p.paint(cyan, to), p.invocation(c))
	if c.Creates {
		p.field("Init code", "%v", c.Input)
	}
	p.field("From", "%s", p.fullAddress(a.Call.From))
	if tx := a.Execution.Tx; !tx.Value.IsZero() || tx.Gas < larchain.MaxTransactionGas {
		p.field("With", "value %s and %s gas", tx.Value.Dec(), grouped(tx.Gas))
	}
	for _, account := range a.Execution.Accounts {
		if name := precompileAt(account.Address); name != "" {
			p.field("Note", "%s", p.paint(yellow, "the call uses the address of Ethereum's "+name+" precompile, which Larchain lacks"))
		}
	}
	if a.Call.HasOverrides() {
		p.field("Overridden", "%s", p.paint(yellow, OverriddenNote))
		state, _ := json.Marshal(a.Call.StateOverrides) // both came from JSON
		block, _ := json.Marshal(a.Call.BlockOverrides)
		p.field("", "state %s, block %s", state, block)
	}
	if failed {
		c.Output, c.Error, c.Reason = failure.Output, failure.Err.Error(), p.ABI.Error(failure.Output)
		p.field("Status", "%s: %s", p.paint(red, "failed"), p.failure(c))
		return err
	}
	if c.Function != nil {
		c.Returns, c.ReturnsExtra = c.Function.Returns(output)
	}
	if c.Returns != nil {
		p.field("Returns", "%s%s", p.args(c.Returns), p.extra(c.ReturnsExtra))
	} else {
		p.field("Returns", "%v", larchain.Bytes(output))
	}
	if a.Estimate {
		p.field("Estimate", "%s gas", grouped(a.Gas))
	}
	return nil
}

// OverriddenNote goes with the outcome of a call that has overrides.
const OverriddenNote = "the call replaces parts of the state or the block, so its outcome is not the chain's"
