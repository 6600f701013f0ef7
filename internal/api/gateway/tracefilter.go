package gateway

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"slices"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/base/jsonrpc"
	"github.com/larchain/tracewell/internal/larchain/lookup"
	"github.com/larchain/tracewell/internal/larchain/tracer"
)

// A traceFilter is the argument of trace_filter. A frame must fit both lists, or in Erigon's mode "union" either.
type traceFilter struct {
	From        *BlockTag      `json:"fromBlock"`
	To          BlockTag       `json:"toBlock"`
	FromAddress anyOf[address] `json:"fromAddress"`
	ToAddress   anyOf[address] `json:"toAddress"`
	Mode        string         `json:"mode"`
	After       uint32         `json:"after"`
	Count       *uint32        `json:"count"`
}

func (f *traceFilter) check() error {
	switch {
	case f.Mode != "" && f.Mode != "union" && f.Mode != "intersection":
		return jsonrpc.Errorf(jsonrpc.CodeInvalidParams, `invalid argument 0: mode is "union" or "intersection"`)
	case f.FromAddress.null || f.ToAddress.null:
		return errNullAddress
	}
	return nil
}

// accounts returns some addresses, of which every frame that fits has one.
func (f *traceFilter) accounts() []address {
	from, to := f.FromAddress.list, f.ToAddress.list
	if f.Mode == "union" {
		return slices.Concat(from, to)
	} else if from == nil || len(from) > lookup.MaxAlternatives && to != nil && len(to) < len(from) {
		return to
	}
	return from // callers are seldom as busy as what they call
}

func (f *traceFilter) picks(frame *tracer.Frame) bool {
	from, to := f.FromAddress.set, f.ToAddress.set
	named := to[frame.To] && (frame.Error == "" || !frame.Type.Creates()) // a failed creation's frame has no address
	if f.Mode == "union" && len(from)+len(to) > 0 {
		return from[frame.From] || named
	}
	return (from == nil || from[frame.From]) && (to == nil || named)
}

func (a api) filterTraces(ctx context.Context, p jsonrpc.Params) (any, error) {
	var asked traceFilter
	if err := cmp.Or(p.Read(1, &asked), asked.check()); err != nil {
		return nil, err
	}
	filter, err := resolveRange(ctx, a.backend, *cmp.Or(asked.From, &BlockTag{number: new(uint64)}), asked.To)
	filter.Accounts, filter.Replay = asked.accounts(), true
	if err = cmp.Or(err, checkScan("trace_filter", filter)); err != nil {
		return nil, err
	}
	var seen, kept int
	full := func() bool { return asked.Count != nil && kept >= int(*asked.Count) || kept > maxResults }
	pick := func(frame *tracer.Frame) bool {
		if full() || !asked.picks(frame) {
			return false
		} else if seen++; seen <= int(asked.After) {
			return false
		}
		kept++
		return true
	}
	text, progress := &paidBuffer{task: budget.From(ctx)}, newRangeProgress(ctx, filter)
	frames := tracer.NewParityList(ctx, text, pick)
	for found, err := range a.backend.Search(ctx, query.Search{Filter: filter}) {
		for _, m := range found.Matches {
			if err == nil && !full() {
				err = text.task.Run(m.Execution.Work, func() error { return frames.Add(m.Execution) })
			}
		}
		if err != nil {
			return nil, progress.explain(ctx, err)
		} else if kept > maxResults {
			return nil, progress.overflow(found.Header.Number, maxResults)
		}
		if progress.done(found.Header.Number); full() {
			break
		}
	}
	if err := text.task.Run(0, frames.Close); err != nil {
		return nil, progress.explain(ctx, err)
	}
	return jsonrpc.Stream(text.writeTo), nil
}

// A paidBuffer keeps what is written to it in memory that a task pays for.
type paidBuffer struct {
	task   *budget.Task
	pieces [][]byte
}

func (b *paidBuffer) Write(p []byte) (int, error) {
	if err := b.task.Take(len(p)); err != nil {
		return 0, err
	}
	b.pieces = append(b.pieces, bytes.Clone(p))
	return len(p), nil
}

func (b *paidBuffer) writeTo(_ context.Context, w io.Writer) error {
	for _, piece := range b.pieces {
		if _, err := w.Write(piece); err != nil {
			return err
		}
	}
	return nil
}
