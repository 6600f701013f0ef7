package archive

import (
	"context"
	"math"
	"net/http"
	"time"

	"github.com/larchain/tracewell/internal/api/abi"
	"github.com/larchain/tracewell/internal/api/gateway"
	"github.com/larchain/tracewell/internal/api/view"
	"github.com/larchain/tracewell/internal/base/jsonrpc"
	"github.com/larchain/tracewell/internal/base/release"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/ledger"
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
	network := a.attested.Root(0).Mark().OfAttesters() // an archive does not know the network's shards
	mux := a.FeedHandler()
	mux.Handle("/", gateway.New(gateway.Config{Program: "node", Version: release.Version(), Backend: a, Hosts: hosts, Names: view.Names{ABI: names}, Network: network, Cursors: a.cursors, Methods: jsonrpc.Methods{
		"eth_accounts":         func(context.Context, jsonrpc.Params) (any, error) { return a.funded, nil },
		"eth_sendTransaction":  a.sendTransaction,
		"larchain_sendBlock":   a.sendBlock,
		"larchain_mine":        a.controlMethod(maxMined, a.Mine),
		"larchain_reorg":       a.controlMethod(math.MaxInt32, a.Reorg),
		"larchain_setInterval": a.controlMethod(math.MaxInt32, a.setIntervalMillis),
		"larchain_finalAt":     a.finalAtMillis,
	}}))
	return mux
}

func (a *Archive) sendTransaction(_ context.Context, p jsonrpc.Params) (any, error) {
	var r gateway.Request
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
	var requests []gateway.Request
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
func (a *Archive) sendRequests(requests ...gateway.Request) (hashes []larchain.Hash, err error) {
	err = a.change(func() (event, error) {
		var txs []*larchain.Transaction
		earlier := map[larchain.Address]uint64{}
		for _, r := range requests {
			call, err := r.Call()
			if err != nil {
				return event{}, err
			}
			sender, err := a.state.after(a.head.Header.Number).account(r.From) // only a change writes these
			if err != nil {
				return event{}, err
			}
			tx := call.Transaction()
			if tx.Nonce = sender.Nonce + earlier[tx.From]; r.Nonce != nil {
				tx.Nonce = uint64(*r.Nonce)
			}
			earlier[tx.From]++
			txs, hashes = append(txs, tx), append(hashes, tx.Hash())
		}
		return a.send(txs)
	})
	return hashes, err
}

// controlMethod returns a method that takes one number, and answers with the newest block.
func (a *Archive) controlMethod(limit gateway.Count, do func(int) error) jsonrpc.Method {
	return func(_ context.Context, p jsonrpc.Params) (any, error) {
		var n gateway.Count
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
	var block gateway.Count
	if err := p.Read(1, &block); err != nil {
		return nil, err
	}
	if at, final := a.FinalAt(uint64(block)); final {
		return at.UnixMilli(), nil
	}
	return nil, nil
}
