// Package chain is what a client, a gateway and an attester need of any chain, so that each is written once.
//
// Peers and bridges need less: an [item.Verifier]. State and calls are not here, since only Larchain can prove them.
package chain

import (
	"context"
	"encoding/json"
	"errors"
	"iter"

	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

var (
	// ErrNotStored marks a transaction past those that fitted into its block's bundle. No peer has what it needs.
	ErrNotStored = errors.New("its block is too large, and is not stored that far")
	// ErrUnknownTracer marks the name of a tracer that the chain lacks.
	ErrUnknownTracer = errors.New("unknown tracer")
	// ErrTimeout marks a trace that took longer than its "timeout" option allows. The text is geth's.
	ErrTimeout = errors.New("execution timeout")
	// ErrTraceTooLarge marks a trace that would have to be held whole, and is too large for that.
	ErrTraceTooLarge = errors.New("the trace is too large to hold")
)

// A Kind is a family of chains. Its text is the name that people know.
type Kind string

// The kinds of chain.
const (
	Larchain Kind = "Larchain"
	Ethereum Kind = "Ethereum"
)

// Finality ends the sentence "a block can be traced".
func (k Kind) Finality() string {
	if k == Larchain {
		return "once 128 blocks have followed it"
	}
	return "once it is final"
}

// A Chain gives meaning to the items of one network. It is safe for concurrent use.
type Chain interface {
	// Kind says whose rules the chain follows.
	Kind() Kind
	// ID returns the number that CHAINID gives.
	ID() uint64
	// Holder returns the verifier of a peer or a bridge. It proves every byte of an item, and keeps no executions.
	Holder() item.LocatorMaker
	// Reader returns the verifier of one request.
	Reader(Options) item.Verifier
	// Located returns the position that a locator's check has proved. With [ErrNotStored], that is still true.
	Located(item.Check) (Position, error)
	// Replayed returns as much of a block as a bundle's check has verified so far.
	// Later parts do not change the result. It reports false for any other check.
	Replayed(item.Check) (Block, bool)
	// Attest replays a whole block, as an attester must before it signs the leaf. It takes all the parts, even those
	// that are not stored, and checks the state root. The caller must check that the result's Parent has the leaf before.
	Attest(ctx context.Context, leaf history.Proven, parts iter.Seq2[item.Part, error]) (Block, error)
	// Tracer returns the tracer that the last parameter of geth's debug_trace methods asks for.
	Tracer(options json.RawMessage) (Tracer, error)
	// UsualPartSize returns the bytes that a bundle's part usually takes on the wire.
	UsualPartSize(index int) int
}

// Options say how a reader checks a bundle.
type Options struct {
	// TraceFrom is the first transaction whose execution is kept.
	TraceFrom int
	// CheckSignatures recovers each sender, where the leaf would vouch for it. The replay then follows from the block's hash alone.
	// It is off because it triples the work of a light block. Evidence turns it on. See journal/ethereum-clients.md.
	CheckSignatures bool
	// Task, if not nil, pays for the cores and the memory of the checks, but not for the parts. If it
	// is refused, a check fails with its error, which blames no sender.
	Task *budget.Task
	// Halt, if not nil, is called about once a millisecond of a replay, from any goroutine, as a context's Err may be.
	// Its error ends the check after an [Overtime], and blames no sender. A lie in what the check has read by then still does.
	Halt func() error
	// Passed, if not nil, hears of the head, and of each part after it, once that is verified.
	Passed func(history.Proven, Progress)
}

// Progress is how far a bundle's check has come.
type Progress struct {
	// Ran counts the transactions that were run, Of all the block's.
	Ran, Of int
	// Stored and Unlisted are the [Block]'s.
	Stored   int
	Unlisted bool
	// Block returns all that is verified. That takes time in proportion to the block, so most callers ask only at the end.
	Block func() Block
}

// Within returns the options of a check that ends with ctx, and that ctx's budget pays for.
func Within(ctx context.Context) Options { return Options{Task: budget.From(ctx), Halt: ctx.Err} }

// Halted returns the error of the Task or of Halt.
func (o Options) Halted() error {
	if err := o.Task.Err(); err != nil || o.Halt == nil {
		return err
	}
	return o.Halt()
}

// Tick is a [Hooks.Tick] for the Task and Halt.
func (o Options) Tick(work, bytes int) error {
	if err := o.Task.Tick(work, bytes); err != nil || o.Halt == nil {
		return err
	}
	return o.Halt()
}
