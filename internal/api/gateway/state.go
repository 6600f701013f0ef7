package gateway

import (
	"context"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/base/jsonrpc"
	"github.com/larchain/tracewell/internal/larchain"
)

func (a api) stateMethods() jsonrpc.Methods {
	return jsonrpc.Methods{
		"eth_getBalance":          a.account(false, func(a *query.Answer) any { return larchain.Amount(a.Account.Balance) }),
		"eth_getTransactionCount": a.account(false, func(a *query.Answer) any { return quantity(a.Account.Nonce) }),
		"eth_getCode":             a.account(true, func(a *query.Answer) any { return larchain.Bytes(a.Code.Bytes()) }),
		"eth_getAccountInfo":      a.account(true, func(a *query.Answer) any { return a.AccountInfo() }),
		"eth_getStorageAt":        a.storage,
		"eth_call":                a.call(false),
		"eth_estimateGas":         a.call(true),
		"eth_createAccessList":    a.accessList,
		"debug_traceCall":         a.traceCall,
	}
}

// ask answers a question about the block that a tag names.
func (a api) ask(ctx context.Context, tag BlockTag, q query.Question) (*query.Answer, error) {
	block, err := tag.Resolve(ctx, a.backend)
	if err != nil {
		return nil, err
	}
	q.Block = quantity(block)
	return query.Ask(ctx, a.backend, q)
}

func (a api) account(withCode bool, field func(*query.Answer) any) jsonrpc.Method {
	return func(ctx context.Context, p jsonrpc.Params) (any, error) {
		q, tag := query.Question{WithCode: withCode}, BlockTag{}
		if err := p.Read(1, &q.Address, &tag); err != nil {
			return nil, err
		}
		answer, err := a.ask(ctx, tag, q)
		if err != nil {
			return nil, err
		}
		return field(answer), nil
	}
}

// A slotName is a [larchain.Amount]. As in go-ethereum, it may lack its digits. It may lack its 0x only with all 64, since "10" may mean ten.
type slotName larchain.Amount

func (s *slotName) UnmarshalText(text []byte) error {
	var word hash
	if string(text) == "0x" || word.UnmarshalText(text) == nil {
		text = []byte(word.String())
	}
	return (*larchain.Amount)(s).UnmarshalText(text)
}

func (a api) storage(ctx context.Context, p jsonrpc.Params) (any, error) {
	var (
		who  address
		slot slotName
		tag  BlockTag
	)
	if err := p.Read(2, &who, &slot, &tag); err != nil {
		return nil, err
	}
	answer, err := a.ask(ctx, tag, query.Question{Address: who, Slot: new(larchain.Amount(slot).Word())})
	if err != nil {
		return nil, err
	}
	return answer.Word, nil
}
