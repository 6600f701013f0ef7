package query

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/base/panics"
	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/chain/calltree"
	"github.com/larchain/tracewell/internal/proof/item"
)

// ErrGenesis refuses to trace block 0, which has no parent state.
var ErrGenesis = Refuse(Unsupported, "genesis is not traceable")

// A Result is a transaction or a whole block, replayed and ready to be traced.
// Tracing it needs no network, and may be done many times and concurrently.
type Result struct {
	Block *Block
	// Index is the transaction's place in the block, or [WholeBlock].
	Index int
}

// Find replays all that a target needs.
func Find(ctx context.Context, b Backend, t Target) (*Result, error) {
	at, err := PositionOf(ctx, b, t)
	if err != nil {
		return nil, err
	}
	return At(ctx, b, at)
}

// PositionOf returns where a target is, which takes a search if it is a hash.
func PositionOf(ctx context.Context, b Backend, t Target) (Position, error) {
	if t.byHash {
		return Locate(ctx, b, t.hash)
	}
	return t.position, nil
}

// genesisWait bounds what block 1 adds to the refusal of an unknown hash, on a network that lacks that block.
const genesisWait = 2 * time.Second

// Locate is [Backend.Locate], but it also knows block 0, for which peers have no locator.
// A search may take all the time, so block 1 is then read beside its last part.
func Locate(ctx context.Context, b Backend, hash chain.Hash) (Position, error) {
	var reading panics.Group
	defer reading.Wait()
	ctx, end := context.WithCancel(ctx)
	defer end()
	searching, unknown := context.WithCancel(ctx)
	defer unknown()
	wait, isGenesis := time.Duration(math.MaxInt64), false
	if deadline, ok := ctx.Deadline(); ok {
		wait = max(time.Until(deadline)-genesisWait, time.Until(deadline)/2)
	}
	reading.Go(func() {
		if _ = beat.Sleep(searching, wait); ctx.Err() != nil {
			return
		}
		ctx, task := budget.Fork(ctx)
		defer task.End()
		ctx, cancel := context.WithTimeout(ctx, genesisWait)
		defer cancel()
		if first, err := b.Replay(ctx, 1, 0); err == nil && first.Header.ParentHash == hash {
			isGenesis = true
			end()
		}
	})
	at, err := b.Locate(ctx, hash)
	if !errors.Is(err, NotFound) && !errors.Is(err, ErrUnknownHash) {
		end()
	}
	unknown()
	if reading.Wait(); isGenesis {
		return Position{0, WholeBlock}, nil
	}
	return at, err
}

// FindWithin is [Find] with a time limit.
func FindWithin(ctx context.Context, limit time.Duration, b Backend, t Target) (*Result, error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	return Find(ctx, b, t)
}

// At replays all that a position needs.
func At(ctx context.Context, b Backend, at Position) (*Result, error) {
	if at.Block == 0 {
		return nil, ErrGenesis
	}
	txs := AllTransactions
	if at.Index != WholeBlock {
		txs = min(at.Index, AllTransactions-1) + 1
	}
	block, err := b.Replay(ctx, at.Block, txs)
	if err != nil {
		return nil, err
	}
	if count := len(block.TxHashes); at.Index < WholeBlock || at.Index >= count {
		return nil, Refuse(NotFound, "block %d has %d transactions, so none has index %d", at.Block, count, at.Index)
	}
	return &Result{block, at.Index}, nil
}

// String says what the result is of.
func (r *Result) String() string {
	h := r.Block.Header
	if r.Index == WholeBlock {
		return fmt.Sprintf("block %d (%v)", h.Number, h.Hash)
	}
	return fmt.Sprintf("transaction %d:%d (%v)", h.Number, r.Index, r.Block.TxHashes[r.Index])
}

// Narrow returns the result for a target, if the result is of that target or of the whole block that has it.
func (r *Result) Narrow(t Target) (*Result, bool) {
	at, number := t.position, r.Block.Header.Number
	if t.byHash {
		if i := slices.Index(r.Block.TxHashes, t.hash); i >= 0 {
			at = Position{number, i}
		} else if at = (Position{number, WholeBlock}); t.hash != r.Block.Header.Hash {
			return nil, false
		}
	}
	if at.Block != number || at.Index >= len(r.Block.TxHashes) || at.Index != r.Index && r.Index != WholeBlock {
		return nil, false
	}
	return &Result{r.Block, at.Index}, true
}

// Executions returns the one transaction of the result, or all of its block.
func (r *Result) Executions() []*chain.Execution {
	if r.Index == WholeBlock {
		return r.Block.Executions
	}
	return r.Block.Executions[r.Index : r.Index+1]
}

// Work returns the work of running the result's transactions once, as a [budget.Task] counts it.
func (r *Result) Work() (work int) {
	for _, x := range r.Executions() {
		work += x.Work
	}
	return work
}

// WriteTrace streams the JSON that debug_traceTransaction gives, or for a whole
// block debug_traceBlockByNumber. [chain.ErrTimeout] comes before any output.
func (r *Result) WriteTrace(ctx context.Context, w io.Writer, t chain.Tracer) error {
	return budget.From(ctx).Run(r.Work(), func() error {
		// Output cannot be taken back, and a slow reader is not the tracer's fault. So a
		// trace that has a timeout is made once against the clock, and again if it is long.
		if untimed := t.Untimed(); untimed != t && !r.isHeldWhole() {
			var trial shortBuffer
			if err := budget.From(ctx).Take(shortTrace); err != nil {
				return err
			}
			if err := r.writeTrace(ctx, &trial, t); err != nil {
				return err
			}
			if !trial.overflowed {
				_, err := w.Write(trial.text)
				return err
			}
			t = untimed
		}
		return r.writeTrace(ctx, w, t)
	})
}

// isHeldWhole reports whether the tracer sends nothing until it has ended, as geth's own do for one transaction.
func (r *Result) isHeldWhole() bool { return r.Index != WholeBlock && r.Block.Shapes != nil }

// shortTrace holds the call trees of nearly every block.
const shortTrace = 256 << 10

// A shortBuffer keeps what is written to it, unless that passes shortTrace.
type shortBuffer struct {
	text       []byte
	overflowed bool
}

func (b *shortBuffer) Write(p []byte) (int, error) {
	if b.overflowed = b.overflowed || len(b.text)+len(p) > shortTrace; !b.overflowed {
		b.text = append(b.text, p...)
	}
	return len(p), nil
}

// writeTrace gives a transaction of a block an "error" in place of its "result", as geth does, if the tracer refuses just that one.
func (r *Result) writeTrace(ctx context.Context, w io.Writer, t chain.Tracer) error {
	if r.Index != WholeBlock {
		return refuseTrace(t.Trace(ctx, w, r.Block.Executions[r.Index]))
	}
	if _, err := io.WriteString(w, "["); err != nil {
		return err
	}
	for i, x := range r.Block.Executions {
		start := fmt.Sprintf(`%s{"txHash":"%v",`, ","[:min(i, 1)], r.Block.TxHashes[i])
		err := t.Trace(ctx, Prefixed(w, start+`"result":`), x)
		if errors.Is(err, chain.ErrTraceTooLarge) || errors.Is(err, item.ErrUnsupported) {
			why, _ := json.Marshal(refuseTrace(err).Error()) // a string always encodes
			_, err = fmt.Fprintf(w, `%s"error":%s`, start, why)
		}
		if err != nil {
			return err
		}
		if _, err := io.WriteString(w, "}"); err != nil {
			return err
		}
	}
	_, err := io.WriteString(w, "]")
	return err
}

// refuseTrace turns the errors with which a [chain.Tracer] declines a transaction into refusals.
func refuseTrace(err error) error {
	switch {
	case errors.Is(err, chain.ErrTraceTooLarge):
		return Refuse(TooLarge, "%v", err)
	case errors.Is(err, item.ErrUnsupported):
		return Refuse(Unsupported, "%v", err)
	}
	return err
}

// RefuseLarge turns a tracer's complaint about size into a refusal.
func RefuseLarge(err error) error {
	if errors.Is(err, calltree.ErrTooLarge) {
		return Refuse(TooLarge, "%v; the JSON of callTracer has no limit", err)
	}
	return err
}

// Prefixed returns a writer that sends prefix to w only if something follows it,
// so that a trace which times out leaves nothing behind.
func Prefixed(w io.Writer, prefix string) io.Writer { return &prefixWriter{w, prefix} }

type prefixWriter struct {
	w      io.Writer
	prefix string
}

func (p *prefixWriter) Write(b []byte) (int, error) {
	if p.prefix != "" {
		if _, err := io.WriteString(p.w, p.prefix); err != nil {
			return 0, err
		}
		p.prefix = ""
	}
	return p.w.Write(b)
}
