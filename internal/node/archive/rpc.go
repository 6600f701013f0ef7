package archive

import (
	"context"
	"encoding/json"
	"math"
	"net/http"
	"time"

	"github.com/larchain/tracewell/internal/api/abi"
	"github.com/larchain/tracewell/internal/api/gateway"
	"github.com/larchain/tracewell/internal/api/view"
	"github.com/larchain/tracewell/internal/base/jsonrpc"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/ledger"
	"github.com/larchain/tracewell/internal/larchain/vm"
)

// maxMined bounds the blocks that one request may add.
const maxMined = 2000

// Handler serves JSON-RPC and the trace page as a gateway does, and the feed
// that a [Remote] reads. Hosts are the names by which the archive may be
// called, besides localhost and IP addresses.
func (a *Archive) Handler(hosts ...string) http.Handler {
	names, err := abi.Load(ledger.ABI())
	if err != nil {
		panic(err) // it is part of the program
	}
	mux := a.FeedHandler()
	mux.Handle("/", gateway.New(gateway.Config{Backend: a, Hosts: hosts, Names: view.Names{ABI: names}, Methods: jsonrpc.Methods{
		"eth_accounts":            func(context.Context, jsonrpc.Params) (any, error) { return a.funded, nil },
		"eth_getBalance":          a.accountMethod(balanceOf),
		"eth_getCode":             a.accountMethod(codeOf),
		"eth_getTransactionCount": a.accountMethod(nonceOf),
		"eth_getStorageAt":        a.getStorageAt,
		"eth_call":                a.callMethod(outputOf),
		"eth_estimateGas":         a.callMethod(gasFor),
		"eth_sendTransaction":     a.sendTransaction,
		"larchain_sendBlock":      a.sendBlock,
		"larchain_mine":           a.controlMethod(maxMined, a.Mine),
		"larchain_reorg":          a.controlMethod(math.MaxInt32, a.Reorg),
		"larchain_setInterval":    a.controlMethod(math.MaxInt32, a.setIntervalMillis),
		"larchain_finalAt":        a.finalAtMillis,
	}}))
	return mux
}

// inState calls f with the state after the block that a tag names.
func (a *Archive) inState(ctx context.Context, tag gateway.BlockTag, f func(snapshot) (any, error)) (any, error) {
	block, err := tag.Resolve(ctx, a)
	if err != nil {
		return nil, err
	}
	a.mu.RLock()
	defer a.mu.RUnlock()
	if _, err := a.find(block); err != nil {
		return nil, err
	}
	return f(a.state.after(block))
}

func (a *Archive) accountMethod(read func(snapshot, larchain.Account) (any, error)) jsonrpc.Method {
	return func(ctx context.Context, p jsonrpc.Params) (any, error) {
		var address larchain.Address
		var tag gateway.BlockTag
		if err := p.Read(1, &address, &tag); err != nil {
			return nil, err
		}
		return a.inState(ctx, tag, func(s snapshot) (any, error) {
			account, err := s.account(address)
			if err != nil {
				return nil, err
			}
			return read(s, account)
		})
	}
}

func balanceOf(_ snapshot, a larchain.Account) (any, error) { return larchain.Amount(a.Balance), nil }

func nonceOf(_ snapshot, a larchain.Account) (any, error) { return larchain.Quantity(a.Nonce), nil }

func codeOf(s snapshot, a larchain.Account) (any, error) {
	if a.CodeHash == (larchain.Hash{}) {
		return larchain.Bytes{}, nil
	}
	code, err := s.Code(a.CodeHash)
	if err != nil {
		return nil, err
	}
	return larchain.Bytes(code.Bytes()), nil
}

func (a *Archive) getStorageAt(ctx context.Context, p jsonrpc.Params) (any, error) {
	var address larchain.Address
	var slot larchain.Amount
	var tag gateway.BlockTag
	if err := p.Read(2, &address, &slot, &tag); err != nil {
		return nil, err
	}
	return a.inState(ctx, tag, func(s snapshot) (any, error) {
		return larchain.ParseSlot(s.get(larchain.SlotKey(address, slot.Word())))
	})
}

func (a *Archive) callMethod(run func(snapshot, *larchain.Transaction) (any, error)) jsonrpc.Method {
	return func(ctx context.Context, p jsonrpc.Params) (any, error) {
		var r request
		var tag gateway.BlockTag
		if err := p.Read(1, &r, &tag); err != nil {
			return nil, err
		}
		return a.inState(ctx, tag, func(s snapshot) (any, error) {
			tx, err := r.transaction(s)
			if err != nil {
				return nil, err
			}
			tx.Gas = min(tx.Gas, larchain.MaxTransactionGas)
			return run(s, tx)
		})
	}
}

func outputOf(s snapshot, tx *larchain.Transaction) (any, error) {
	x, err := s.try(tx)
	if err != nil {
		return nil, err
	}
	output, err := x.Output(vm.Hooks{})
	return larchain.Bytes(output), err
}

func gasFor(s snapshot, tx *larchain.Transaction) (any, error) {
	gas, err := s.estimateGas(*tx)
	return larchain.Quantity(gas), err
}

func (a *Archive) sendTransaction(_ context.Context, p jsonrpc.Params) (any, error) {
	var r request
	if err := p.Read(1, &r); err != nil {
		return nil, err
	}
	hashes, err := a.sendRequests(r)
	if err != nil {
		return nil, err
	}
	return hashes[0], nil
}

func (a *Archive) sendBlock(_ context.Context, p jsonrpc.Params) (any, error) {
	var requests []request
	if err := p.Read(1, &requests); err != nil {
		return nil, err
	}
	if len(requests) == 0 || len(requests) > larchain.MaxTransactions {
		return nil, jsonrpc.Errorf(jsonrpc.CodeInvalidParams, "invalid argument 0: give 1 to %d transactions", larchain.MaxTransactions)
	}
	return a.sendRequests(requests...)
}

// sendRequests gives a transaction without a gas limit all the gas, and does
// not estimate: one that reverts is as worth tracing as any.
func (a *Archive) sendRequests(requests ...request) (hashes []larchain.Hash, err error) {
	err = a.change(func() (event, error) {
		var txs []*larchain.Transaction
		earlier := map[larchain.Address]uint64{}
		for _, r := range requests {
			tx, err := r.transaction(a.state.after(a.head.Header.Number)) // only a change writes these
			if err != nil {
				return event{}, err
			}
			if tx.Nonce += earlier[tx.From]; r.Nonce != nil {
				tx.Nonce = uint64(*r.Nonce)
			}
			earlier[tx.From]++
			txs, hashes = append(txs, tx), append(hashes, tx.Hash())
		}
		return a.send(txs)
	})
	return hashes, err
}

// A count is a JSON number, or a quantity.
type count uint64

func (c *count) UnmarshalJSON(text []byte) error {
	if text[0] == '"' {
		return json.Unmarshal(text, (*larchain.Quantity)(c))
	}
	return json.Unmarshal(text, (*uint64)(c))
}

// controlMethod returns a method that takes one number, and answers with the newest block.
func (a *Archive) controlMethod(limit count, do func(int) error) jsonrpc.Method {
	return func(_ context.Context, p jsonrpc.Params) (any, error) {
		var n count
		if err := p.Read(1, &n); err != nil {
			return nil, err
		}
		if n > limit {
			return nil, jsonrpc.Errorf(jsonrpc.CodeInvalidParams, "invalid argument 0: %d is over the limit of %d", n, limit)
		}
		err := do(int(n))
		return larchain.Quantity(a.Tip()), err
	}
}

func (a *Archive) setIntervalMillis(ms int) error {
	a.SetInterval(time.Duration(ms) * time.Millisecond)
	return nil
}

func (a *Archive) finalAtMillis(_ context.Context, p jsonrpc.Params) (any, error) {
	var block count
	if err := p.Read(1, &block); err != nil {
		return nil, err
	}
	if at, final := a.FinalAt(uint64(block)); final {
		return at.UnixMilli(), nil
	}
	return nil, nil
}
