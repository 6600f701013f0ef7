package gateway

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"

	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/base/jsonrpc"
	"github.com/larchain/tracewell/internal/base/pipeline"
	"github.com/larchain/tracewell/internal/larchain/query"
)

// Limits on eth_getLogs, which replays every block of its range.
const (
	maxLogBlocks = 128
	maxLogs      = 50_000
)

// anyOf is one value or a list of them. Empty, or with a null in it, it matches everything.
type anyOf[T comparable] struct {
	values map[T]bool
	null   bool
}

func (a *anyOf[T]) UnmarshalJSON(text []byte) error {
	if text[0] == '"' {
		text = slices.Concat([]byte("["), text, []byte("]"))
	}
	var values []*T
	err := json.Unmarshal(text, &values)
	for _, v := range values {
		switch {
		case v == nil:
			a.null = true
		case a.values == nil:
			a.values = map[T]bool{*v: true}
		default:
			a.values[*v] = true
		}
	}
	return err
}

func (a anyOf[T]) matches(v T) bool { return a.values == nil || a.null || a.values[v] }

type logFilter struct {
	BlockHash *hash          `json:"blockHash"`
	From      *BlockTag      `json:"fromBlock"`
	To        *BlockTag      `json:"toBlock"`
	Address   anyOf[address] `json:"address"`
	Topics    []anyOf[hash]  `json:"topics"`
}

// check refuses what go-ethereum does, in place of guessing what was meant.
func (f *logFilter) check() error {
	switch {
	case f.BlockHash != nil && (f.From != nil || f.To != nil):
		return jsonrpc.Errorf(jsonrpc.CodeInvalidParams, "invalid argument 0: give either blockHash or a range of blocks")
	case f.Address.null:
		return jsonrpc.Errorf(jsonrpc.CodeInvalidParams, "invalid argument 0: an address is null")
	}
	return nil
}

func (f *logFilter) matches(l logShape) bool {
	if !f.Address.matches(l.Address) || len(f.Topics) > len(l.Topics) {
		return false
	}
	for i, topic := range f.Topics {
		if !topic.matches(l.Topics[i]) {
			return false
		}
	}
	return true
}

// blocks returns the numbers of the blocks that the filter covers.
func (f *logFilter) blocks(ctx context.Context, b query.Backend) ([]uint64, error) {
	unnamed := &BlockTag{hash: f.BlockHash} // the latest, if there is no hash
	from, to := *cmp.Or(f.From, unnamed), *cmp.Or(f.To, unnamed)
	first, err := from.Resolve(ctx, b)
	last := first
	if err == nil && to != from {
		last, err = to.Resolve(ctx, b)
	}
	switch {
	case err != nil:
		return nil, err
	case first > last:
		return nil, jsonrpc.Errorf(jsonrpc.CodeInvalidParams, "invalid block range params")
	case last-first >= maxLogBlocks:
		return nil, query.Refuse(query.TooLarge, "eth_getLogs covers at most %d blocks at a time", maxLogBlocks)
	}
	first = max(first, 1) // block 0 has no logs
	numbers := make([]uint64, last+1-first)
	for i := range numbers {
		numbers[i] = first + uint64(i)
	}
	return numbers, nil
}

func (a api) logs(ctx context.Context, p jsonrpc.Params) (any, error) {
	var filter logFilter
	if err := cmp.Or(p.Read(1, &filter), filter.check()); err != nil {
		return nil, err
	}
	numbers, err := filter.blocks(ctx, a.backend)
	if err != nil {
		return nil, err
	}
	type found struct {
		block *query.Block
		task  *budget.Task // that pins it
		err   error
	}
	replay := func(ctx context.Context, number uint64) (f found) {
		ctx, f.task = budget.Fork(ctx)
		f.block, f.err = a.backend.Replay(ctx, number, query.AllTransactions)
		return f
	}
	var logs []logShape
	task := budget.From(ctx)
	if err := task.Spread(min(len(numbers), batchWindow)); err != nil {
		return nil, err
	}
	for f := range pipeline.Map(ctx, slices.Values(numbers), batchWindow, replay) {
		if errors.Is(f.err, query.ErrUnknown) {
			break // past the end of the chain
		} else if f.err == nil {
			f.err = task.Run(0, func() error { return filter.collect(task, f.block, &logs) })
		}
		if f.task.End(); f.err != nil {
			return nil, f.err
		}
	}
	return list(slices.Values(logs)), nil
}

// collect appends copies of a block's matching logs, which the task pays for.
func (f *logFilter) collect(task *budget.Task, b *query.Block, logs *[]logShape) error {
	const logSize, logWork = 512, 16
	for p := range each(b, func(p place) place { return p }) {
		if err := task.Tick(logWork*len(p.x.Receipt.Logs), 0); err != nil {
			return err
		}
		for l := range logsOf(p) {
			if !f.matches(l) {
				continue
			}
			if len(*logs) == maxLogs {
				return query.Refuse(query.TooLarge, "more than %d logs match; ask for fewer blocks", maxLogs)
			}
			if err := task.Take(logSize + len(l.Data)); err != nil {
				return err
			}
			l.Data = bytes.Clone(l.Data)
			*logs = append(*logs, l)
		}
	}
	return nil
}
