package gateway

import (
	"context"
	"errors"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/base/jsonrpc"
	"github.com/larchain/tracewell/internal/larchain"
)

// stateMethods answer what a witness proves.
func (a api) stateMethods() jsonrpc.Methods {
	return jsonrpc.Methods{
		"eth_getBalance":          a.account(func(a query.Account) any { return larchain.Amount(a.Balance) }),
		"eth_getTransactionCount": a.account(func(a query.Account) any { return larchain.Quantity(a.Nonce) }),
		"eth_getCode":             a.account(func(a query.Account) any { return larchain.Bytes(a.Code.Bytes()) }),
		"eth_getStorageAt":        a.storage,
	}
}

func (a api) account(field func(query.Account) any) jsonrpc.Method {
	return func(ctx context.Context, p jsonrpc.Params) (any, error) {
		var (
			who address
			tag BlockTag
		)
		if err := p.Read(1, &who, &tag); err != nil {
			return nil, err
		}
		block, err := tag.Resolve(ctx, a.backend)
		if err != nil {
			return nil, err
		}
		account, err := query.AccountAfter(ctx, a.backend, block, who)
		return field(account), stateError(err, tag, block)
	}
}

func (a api) storage(ctx context.Context, p jsonrpc.Params) (any, error) {
	var (
		who  address
		slot larchain.Amount
		tag  BlockTag
	)
	if err := p.Read(2, &who, &slot, &tag); err != nil {
		return nil, err
	}
	block, err := tag.Resolve(ctx, a.backend)
	if err != nil {
		return nil, err
	}
	value, err := query.SlotAfter(ctx, a.backend, block, who, slot.Word())
	return value, stateError(err, tag, block)
}

// stateError tells nobody to wait for the block after "latest", since the word will have moved on by then.
func stateError(err error, tag BlockTag, block uint64) error {
	if errors.Is(err, query.ErrNextToCome) && tag.number == nil && tag.hash == nil {
		return query.Refuse(query.Unsupported, "no witness proves this at the newest block, %d: %v; ask a full node", block, query.ErrNextToCome)
	}
	return err
}
