package gateway

import (
	"context"
	"encoding/json"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/base/jsonrpc"
	"github.com/larchain/tracewell/internal/base/panics"
	"github.com/larchain/tracewell/internal/larchain"
)

// maxFeeBlocks bounds the headers that eth_feeHistory fetches. Like go-ethereum, it cuts a longer range short.
const maxFeeBlocks = 128

// A Count is a JSON number, or a quantity.
type Count uint64

// UnmarshalJSON implements [json.Unmarshaler].
func (c *Count) UnmarshalJSON(text []byte) error {
	if text[0] == '"' {
		return json.Unmarshal(text, (*quantity)(c))
	}
	return json.Unmarshal(text, (*uint64)(c))
}

// Gas is free, so only the share of each block that was used is not zero.
type feeHistory struct {
	Oldest   quantity     `json:"oldestBlock"`
	BaseFees []quantity   `json:"baseFeePerGas"`
	Used     []float64    `json:"gasUsedRatio"`
	Rewards  [][]quantity `json:"reward,omitempty"`
}

func (a api) feeHistory(ctx context.Context, p jsonrpc.Params) (any, error) {
	const maxPercentiles = 100
	var (
		asked       Count
		tag         BlockTag
		percentiles []float64
	)
	if err := p.Read(2, &asked, &tag, &percentiles); err != nil {
		return nil, err
	} else if len(percentiles) > maxPercentiles {
		return nil, jsonrpc.Errorf(jsonrpc.CodeInvalidParams, "invalid argument 2: give at most %d percentiles", maxPercentiles)
	}
	last, err := a.replay(ctx, tag, 0)
	if err != nil {
		return nil, err
	}
	count := min(uint64(asked), maxFeeBlocks, last.Header.Number+1)
	h := feeHistory{Oldest: quantity(last.Header.Number + 1 - count), BaseFees: make([]quantity, count+1), Used: make([]float64, count)}
	if len(percentiles) > 0 {
		h.Rewards = slices.Repeat([][]quantity{make([]quantity, len(percentiles))}, int(count))
	}
	if err := budget.From(ctx).Spread(min(int(count), batchWindow)); err != nil {
		return nil, err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(batchWindow)
	for i := range count {
		group.Go(func() error {
			return panics.Catch(func() error {
				ctx, task := budget.Fork(ctx)
				defer task.End()
				b, err := a.replay(ctx, BlockTag{number: new(uint64(h.Oldest) + i)}, 0)
				if err == nil {
					h.Used[i] = float64(b.Header.GasUsed) / larchain.MaxBlockGas
				}
				return err
			})
		})
	}
	return h, group.Wait()
}
