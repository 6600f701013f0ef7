package gateway

import (
	"context"
	"io"
	"math"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/base/jsonrpc"
	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/larchain/tracer"
)

// replayMethods are those of Parity's trace module that give no flat list.
func (a api) replayMethods() jsonrpc.Methods {
	return jsonrpc.Methods{
		"trace_replayTransaction":       a.replayTransaction,
		"trace_replayBlockTransactions": orNull(a.replayBlock),
		"trace_call":                    a.replayCall,
		"trace_get":                     orNull(a.frameAt),
	}
}

// replayOf reads the second argument of those methods.
func replayOf(parts []string) (replay tracer.Replay, _ error) {
	for _, part := range parts {
		switch part {
		case "trace":
			replay.Trace = true
		case "stateDiff":
			replay.StateDiff = true
		case "vmTrace":
			return replay, query.Refuse(query.Unsupported, "vmTrace is not served; debug_traceTransaction gives every step")
		default:
			return replay, jsonrpc.Errorf(jsonrpc.CodeInvalidParams, `invalid argument 1: %.40q is neither "trace" nor "stateDiff"`, part)
		}
	}
	return replay, nil
}

// readReplay reads a subject, the parts that are wanted of it, and any optional arguments.
func readReplay(p jsonrpc.Params, subject any, optional ...any) (tracer.Replay, error) {
	var parts []string
	if err := p.Read(2, append([]any{subject, &parts}, optional...)...); err != nil {
		return tracer.Replay{}, err
	}
	return replayOf(parts)
}

func (a api) replayTransaction(ctx context.Context, p jsonrpc.Params) (any, error) {
	var tx hash
	replay, err := readReplay(p, &tx)
	if err != nil {
		return nil, err
	}
	r, err := a.traceableTransaction(ctx, tx)
	return rerunning(r, func(ctx context.Context, w io.Writer) error { return replay.Write(ctx, w, r.Executions()[0]) }), err
}

func (a api) replayBlock(ctx context.Context, p jsonrpc.Params) (any, error) {
	var tag BlockTag
	replay, err := readReplay(p, &tag)
	if err != nil {
		return nil, err
	}
	replay.Named = true
	r, err := a.wholeBlock(ctx, tag)
	if err != nil {
		return nil, err
	}
	return rerunning(r, list(mapped(r.Executions(), func(x *chain.Execution) jsonrpc.Stream {
		return func(ctx context.Context, w io.Writer) error { return replay.Write(ctx, w, x) }
	}))), nil
}

func (a api) replayCall(ctx context.Context, p jsonrpc.Params) (any, error) {
	var (
		r   Request
		tag BlockTag
		o   callOptions
	)
	replay, err := readReplay(p, &r, &tag, &o.StateOverrides, &o.BlockOverrides)
	if err != nil {
		return nil, err
	}
	answer, err := a.run(ctx, r, tag, o, false)
	if err != nil {
		return nil, err
	}
	return jsonrpc.Stream(func(ctx context.Context, w io.Writer) error {
		return budget.From(ctx).Run(answer.Execution.Work, func() error { return replay.Write(ctx, w, answer.Execution.Plain(hash{})) })
	}), nil
}

// frameAt reads the indices as a traceAddress, as Parity does.
func (a api) frameAt(ctx context.Context, p jsonrpc.Params) (any, error) {
	var (
		tx      hash
		indices []Count
	)
	if err := p.Read(2, &tx, &indices); err != nil {
		return nil, err
	}
	path := make([]int, len(indices))
	for i, index := range indices {
		path[i] = int(min(index, math.MaxInt32))
	}
	r, err := a.transaction(ctx, tx)
	return rerunning(r, func(ctx context.Context, w io.Writer) error {
		return tracer.WriteParityAt(ctx, w, r.Executions()[0], path)
	}), err
}
