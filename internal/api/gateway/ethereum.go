package gateway

import (
	"context"
	"io"
	"strings"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/base/jsonrpc"
	"github.com/larchain/tracewell/internal/chain"
)

// What a gateway does otherwise on an Ethereum chain. Its blocks bring their own [chain.Shapes], and some methods are refused.

func (a api) onEthereum() bool { return a.backend.Chain().Kind() == chain.Ethereum }

// refusalOnEthereum returns why an Ethereum chain lacks a method, or nil.
func (a api) refusalOnEthereum(name string) error {
	refuse := func(why string) error { return query.Refuse(query.Unsupported, "%s %s", name, why) }
	switch {
	case a.stateMethods()[name] != nil, name == "eth_getProof":
		return query.ErrNoState
	case name == "eth_gasPrice", name == "eth_maxPriorityFeePerGas", name == "eth_feeHistory":
		return refuse("prices new transactions, which needs a full node; each block has its baseFeePerGas")
	case strings.HasPrefix(name, "trace_"):
		return refuse("is Parity's, and an Ethereum chain has only geth's tracers; flatCallTracer gives frames of that shape")
	case strings.HasPrefix(name, "ots_"), strings.HasPrefix(name, "erigon_"):
		return refuse("is Otterscan's, which needs state, and that is not served on an Ethereum chain")
	}
	return nil
}

// refuseOnEthereum wraps the methods that only Larchain has.
func (a api) refuseOnEthereum(methods jsonrpc.Methods) {
	for name, method := range methods {
		if refusal := a.refusalOnEthereum(name); refusal != nil {
			methods[name] = func(ctx context.Context, p jsonrpc.Params) (any, error) {
				if a.onEthereum() {
					return nil, refusal
				}
				return method(ctx, p)
			}
		}
	}
}

// shaped streams a shape that has at most so many bytes of data, and whose JSON is held whole.
func shaped(bytes int, shape func() (any, error)) jsonrpc.Stream {
	return func(ctx context.Context, w io.Writer) error {
		task := budget.From(ctx)
		return task.Run(bytes, func() error {
			if err := task.Expect(hexCopies * bytes); err != nil {
				return err
			}
			value, err := shape()
			if err != nil {
				return err
			}
			return jsonrpc.Encode(ctx, w, value)
		})
	}
}

// ethereumBlock needs only the block's head.
func ethereumBlock(b *query.Block, full bool) jsonrpc.Stream {
	bytes := fieldBytes + len(b.TxHashes)*len(hash{})
	if full {
		bytes = b.HeadSize + fieldBytes*(1+len(b.TxHashes))
	}
	return shaped(bytes, func() (any, error) { return b.Shapes.Block(full) })
}

// ethereumTransaction needs only the block's head, so it also gives a transaction that is not stored.
func ethereumTransaction(b *query.Block, index int) jsonrpc.Stream {
	return shaped(b.HeadSize, func() (any, error) { return b.Shapes.Transaction(index) })
}

func ethereumReceipt(b *query.Block, index int) jsonrpc.Stream {
	x, bytes := b.Executions[index], fieldBytes
	for _, l := range x.Receipt.Logs {
		bytes += fieldBytes/4 + len(l.Data)
	}
	return shaped(bytes, func() (any, error) { return b.Shapes.Receipt(x), nil })
}

// A gethLog is a [logShape] with the fields in geth's order, so that the bytes are the same as a node's.
type gethLog struct {
	Address     address     `json:"address"`
	Topics      []hash      `json:"topics"`
	Data        chain.Bytes `json:"data"`
	BlockNumber quantity    `json:"blockNumber"`
	TxHash      hash        `json:"transactionHash"`
	Index       quantity    `json:"transactionIndex"`
	BlockHash   hash        `json:"blockHash"`
	Time        quantity    `json:"blockTimestamp"`
	LogIndex    quantity    `json:"logIndex"`
	Removed     bool        `json:"removed"`
}

func (l gethLog) size() int { return len(l.Data) }

// inOwnOrder returns a log as the backend's chain writes it.
func (a api) inOwnOrder(l logShape) sized {
	if !a.onEthereum() {
		return l
	}
	return gethLog{l.Address, l.Topics, l.Data, l.BlockNumber, l.TxHash, l.Index, l.BlockHash, l.Time, l.LogIndex, l.Removed}
}
