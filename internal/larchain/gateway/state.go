package gateway

import (
	"context"
	"errors"

	"github.com/larchain/tracewell/internal/base/jsonrpc"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/query"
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
		if who == (address{}) && errors.Is(err, query.Unsupported) {
			if !a.emptyMiner {
				return nil, query.Refuse(query.Unsupported,
					"no witness proves the zero address at block %d; if Foundry reads it as the miner, add /foundry to this gateway's URL", block)
			}
			err = nil
		}
		return field(account), err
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
	return query.SlotAfter(ctx, a.backend, block, who, slot.Word())
}
