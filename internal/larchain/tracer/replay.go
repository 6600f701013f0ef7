package tracer

import (
	"context"
	"io"

	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/vm"
)

// Replay says which parts of Parity's trace_replayTransaction are wanted.
type Replay struct {
	Trace, StateDiff bool
	// Named adds the transaction's hash, as trace_replayBlockTransactions does.
	Named bool
}

// Write streams that method's result. It fails as [Tracer.Write] does.
func (r Replay) Write(ctx context.Context, dst io.Writer, plain *chain.Execution) error {
	w, x := newWriter(ctx, dst), vm.Of(plain)
	for outermost := range frames(w, x, true) {
		w.hex(`{"output":`, outermost.Output)
	}
	if w.raw(`,"stateDiff":`); r.StateDiff {
		writeSide(w, "", (&prestateTracer{DiffMode: true}).gather(x), writeAccountDiff)
	} else {
		w.raw("null")
	}
	if w.raw(`,"trace":[`); r.Trace {
		parityTracer.writeFrames(w, plain.BlockHash, x)
	}
	if w.raw("]"); r.Named {
		hash := x.Tx.Hash()
		w.hex(`,"transactionHash":`, hash[:])
	}
	w.raw(`,"vmTrace":null}`)
	return w.flush()
}

// writeAccountDiff writes nothing for an account that has not changed. No account is ever removed, since Larchain has no SELFDESTRUCT.
func writeAccountDiff(w *writer, a touched) {
	if a.Before == a.After && len(a.slots) == 0 {
		return
	}
	born := a.Before == larchain.Account{}
	field := func(name string, same bool, value func(before string, side int)) {
		switch w.raw(name); {
		case born:
			value(`{"+":`, 1)
			w.raw("}")
		case same:
			w.raw(`"="`)
		default:
			value(`{"*":{"from":`, 0)
			value(`,"to":`, 1)
			w.raw("}}")
		}
	}
	accounts, codes := [2]*larchain.Account{&a.Before, &a.After}, [2]*vm.Code{a.CodeBefore, a.CodeAfter}
	w.comma()
	w.hex("", a.Address[:])
	field(`:{"balance":`, a.Before.Balance == a.After.Balance, func(before string, side int) { w.word(before, &accounts[side].Balance) })
	field(`,"code":`, a.Before.CodeHash == a.After.CodeHash, func(before string, side int) { w.hex(before, codes[side].Bytes()) })
	field(`,"nonce":`, a.Before.Nonce == a.After.Nonce, func(before string, side int) { w.quantity(before, accounts[side].Nonce) })
	w.raw(`,"storage":{`)
	for _, s := range a.slots {
		words := [2]larchain.Hash{s.Before, s.After}
		w.comma()
		w.hex("", s.Slot[:])
		field(":", false, func(before string, side int) { w.hex(before, words[side][:]) })
		_ = w.spill() // reported after the account
	}
	w.raw("}}")
}
