package gateway

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"io"
	"slices"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/base/jsonrpc"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/tracer"
	"github.com/larchain/tracewell/internal/larchain/vm"
)

// codeReverted is go-ethereum's error code for a call that has reverted.
const codeReverted = 3

// A Request is a transaction as JSON-RPC gives it. Gas is free and nothing is signed, so its other fields are ignored.
type Request struct {
	From        address
	To          *address
	Gas, Nonce  *quantity
	Value       amount
	Data, Input larchain.Bytes

	GasPrice, MaxFeePerGas amount
	// These would change what a call does on Ethereum, and Larchain has nothing like them.
	AuthorizationList, BlobVersionedHashes, Blobs []unread
}

// An amount is a [larchain.Amount] that may be empty, as in go-ethereum.
type amount larchain.Amount

func (a *amount) UnmarshalText(text []byte) error {
	if *a = (amount{}); len(text) == 0 {
		return nil
	}
	return (*larchain.Amount)(a).UnmarshalText(text)
}

// unread is a value of which only the presence matters.
type unread struct{}

func (*unread) UnmarshalJSON([]byte) error {
	return nil
}

// Call returns the request without its nonce.
func (r Request) Call() (*query.Call, error) {
	if len(r.AuthorizationList)+len(r.BlobVersionedHashes)+len(r.Blobs) > 0 {
		return nil, jsonrpc.Errorf(jsonrpc.CodeInvalidParams, `Larchain has no delegations or blobs: leave out "authorizationList", "blobVersionedHashes" and "blobs"`)
	}
	if r.Input == nil {
		r.Input = r.Data
	} else if len(r.Data) > 0 && !bytes.Equal(r.Data, r.Input) {
		return nil, jsonrpc.Errorf(jsonrpc.CodeInvalidParams, `"data" and "input" are both set, and differ`)
	}
	return &query.Call{From: r.From, To: r.To, Gas: r.Gas, Value: larchain.Amount(r.Value), Input: r.Input}, nil
}

// callOptions are those of debug_traceCall's that are no tracer's.
type callOptions struct {
	StateOverrides map[address]query.AccountOverride
	BlockOverrides query.BlockOverrides
	TxIndex        *quantity
}

func (a api) run(ctx context.Context, r Request, tag BlockTag, o callOptions, estimate bool) (*query.Answer, error) {
	c, err := r.Call()
	if err != nil {
		return nil, err
	}
	c.StateOverrides, c.BlockOverrides, c.TxIndex = o.StateOverrides, o.BlockOverrides, o.TxIndex
	// These rules are go-ethereum's.
	if r.GasPrice == (amount{}) && r.MaxFeePerGas == (amount{}) {
		c.BlockOverrides.BaseFee = nil
	}
	if estimate && c.Gas != nil && uint64(*c.Gas) < vm.IntrinsicGas(&larchain.Transaction{To: new(address)}) {
		c.Gas = nil
	}
	answer, err := a.ask(ctx, tag, query.Question{Call: c, Estimate: estimate})
	if tx := c.Transaction(); estimate && (err == nil && errors.Is(answer.Execution.Err, vm.ErrOutOfGas) || errors.Is(err, vm.ErrInvalidTransaction) && tx.Gas < vm.IntrinsicGas(tx)) {
		return nil, jsonrpc.Errorf(jsonrpc.CodeServer, "gas required exceeds allowance (%d)", min(tx.Gas, larchain.MaxTransactionGas))
	}
	return answer, err
}

// call returns eth_call, or eth_estimateGas.
func (a api) call(estimate bool) jsonrpc.Method {
	return func(ctx context.Context, p jsonrpc.Params) (any, error) {
		var (
			r   Request
			tag BlockTag
			o   callOptions
		)
		if err := p.Read(1, &r, &tag, &o.StateOverrides, &o.BlockOverrides); err != nil {
			return nil, err
		}
		answer, err := a.run(ctx, r, tag, o, estimate)
		if err != nil {
			return nil, err
		} else if estimate && answer.Execution.Err == nil {
			return quantity(answer.Gas), nil
		}
		output, err := answer.Output(ctx)
		if reverted, ok := errors.AsType[*query.Failure](err); ok && errors.Is(err, vm.ErrReverted) {
			err = &jsonrpc.Error{Code: codeReverted, Message: err.Error(), Data: larchain.Bytes(reverted.Output)}
		}
		return hexOf(output), err
	}
}

// hexOf returns the JSON of some bytes, of which little is in memory at a time.
func hexOf(data []byte) jsonrpc.Stream {
	return func(_ context.Context, w io.Writer) error {
		text := []byte(`"0x`)
		for chunk := range slices.Chunk(data, 32<<10) {
			text = hex.AppendEncode(text, chunk)
			if _, err := w.Write(text); err != nil {
				return err
			}
			text = text[:0]
		}
		_, err := w.Write(append(text, '"'))
		return err
	}
}

func (a api) traceCall(ctx context.Context, p jsonrpc.Params) (any, error) {
	var (
		r       Request
		tag     BlockTag
		o       callOptions
		options json.RawMessage
	)
	if err := p.Read(1, &r, &tag, &options); err != nil {
		return nil, err
	}
	t, err := tracer.FromRPC(options)
	if err != nil {
		return nil, tracerError(2, err)
	}
	if err := p.Read(1, new(json.RawMessage), new(json.RawMessage), &o); err != nil {
		return nil, err
	}
	answer, err := a.run(ctx, r, tag, o, false)
	if err != nil {
		return nil, err
	}
	return jsonrpc.Stream(func(ctx context.Context, w io.Writer) error { return answer.WriteTrace(ctx, w, t) }), nil
}
