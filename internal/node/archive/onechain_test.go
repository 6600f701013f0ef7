package archive

import (
	"context"
	"fmt"
	"iter"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/larchain/tracewell/internal/api/gateway"
	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/larchain"
)

// A fickle node replaces its newest blocks just after it has located a hash or begun a search, if it is armed.
type fickle struct {
	*Archive
	armed atomic.Bool
}

func (f *fickle) Locate(ctx context.Context, hash larchain.Hash) (query.Position, error) {
	at, err := f.Archive.Locate(ctx, hash)
	if f.armed.Swap(false) && err == nil {
		err = f.Reorg(2)
	}
	return at, err
}

func (f *fickle) Search(ctx context.Context, s query.Search) iter.Seq2[query.Found, error] {
	return func(yield func(query.Found, error) bool) {
		for found, err := range f.Archive.Search(ctx, s) {
			if f.armed.Swap(false) && err == nil {
				err = f.Reorg(60)
			}
			if !yield(found, err) {
				return
			}
		}
	}
}

func TestARangeOfLogsIsFromOneSideOfAReorg(t *testing.T) {
	longtest.Skip(t)
	node := &fickle{Archive: open(t, small(1))}
	c := rpcClient{t, gateway.New(gateway.Config{Backend: node})}
	ask := func() string { return c.call("eth_getLogs", object{"fromBlock": larchain.Quantity(node.Tip() - 59)}) }
	before := ask()
	node.armed.Store(true)
	if during, after := ask(), ask(); before == after || during != before && during != after {
		t.Errorf("the logs have %d bytes before a reorg, %d during it, and %d after it", len(before), len(during), len(after))
	}
}

func TestAHashIsAnsweredAboutThatHashAcrossAReorg(t *testing.T) {
	node := &fickle{Archive: open(t, small(3))}
	c := rpcClient{t, gateway.New(gateway.Config{Backend: node})}
	call := object{"to": larchain.Address{1}}
	for method, params := range map[string]func(block, tx larchain.Hash) []any{
		"eth_getTransactionReceipt":             func(_, tx larchain.Hash) []any { return []any{tx} },
		"eth_getTransactionByHash":              func(_, tx larchain.Hash) []any { return []any{tx} },
		"debug_traceTransaction":                func(_, tx larchain.Hash) []any { return []any{tx, object{"tracer": "callTracer"}} },
		"trace_transaction":                     func(_, tx larchain.Hash) []any { return []any{tx} },
		"tracewell_explain":                     func(_, tx larchain.Hash) []any { return []any{tx} },
		"eth_getBlockByHash":                    func(block, _ larchain.Hash) []any { return []any{block, false} },
		"eth_getBlockReceipts":                  func(block, _ larchain.Hash) []any { return []any{block} },
		"eth_getBlockTransactionCountByHash":    func(block, _ larchain.Hash) []any { return []any{block} },
		"eth_getTransactionByBlockHashAndIndex": func(block, _ larchain.Hash) []any { return []any{block, "0x0"} },
		"debug_traceBlockByHash":                func(block, _ larchain.Hash) []any { return []any{block, object{"tracer": "callTracer"}} },
		"eth_getLogs":                           func(block, _ larchain.Hash) []any { return []any{object{"blockHash": block}} },
		"eth_getBalance":                        func(block, _ larchain.Hash) []any { return []any{larchain.Address{1}, block} },
		"eth_call":                              func(block, _ larchain.Hash) []any { return []any{call, object{"blockHash": block}} },
		"debug_traceCall":                       func(block, _ larchain.Hash) []any { return []any{call, block, object{"txIndex": "0x0"}} },
	} {
		tip, err := node.Replay(t.Context(), node.Tip(), 0)
		check(t, err)
		ask := func() string {
			result, failure := c.try(method, params(tip.Header.Hash, tip.TxHashes[len(tip.TxHashes)-1])...)
			return fmt.Sprintf("%s %v", result, failure)
		}
		before := ask()
		node.armed.Store(true)
		if during, after := ask(), ask(); !strings.HasSuffix(before, "<nil>") || node.armed.Load() || during != after {
			t.Errorf("%s gives\n%.200s before a reorg,\n%.200s during it, and\n%.200s after it", method, before, during, after)
		}
	}
}

func TestOnlyAReorgOfWhatWasReadMakesAQuestionBeginAgain(t *testing.T) {
	a := open(t, small(3))
	for depth, want := range map[int]int{1: 1, 2: 2} {
		tries := 0
		_, err := a.OnOneChain(t.Context(), func(ctx context.Context) (any, error) {
			_, err := a.Replay(ctx, a.Tip()-1, 0)
			if tries++; tries == 1 {
				check(t, a.Reorg(depth))
			}
			check(t, err)
			return a.Replay(ctx, a.Tip(), 0)
		})
		if err != nil || tries != want {
			t.Errorf("a reorg of %d blocks: %d tries, and %v", depth, tries, err)
		}
	}
}
