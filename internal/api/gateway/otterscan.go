package gateway

import (
	"context"
	"encoding/json"
	"io"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/base/jsonrpc"
	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/tracer"
	"github.com/larchain/tracewell/internal/larchain/vm"
)

// otterscanLevel is the version of Otterscan's API that these methods make up.
const otterscanLevel = 8

// otterscanMethods are what the block explorer Otterscan asks of a node, besides the usual ones.
func (a api) otterscanMethods() jsonrpc.Methods {
	return jsonrpc.Methods{
		"ots_getApiLevel":                    constant(otterscanLevel),
		"erigon_getHeaderByNumber":           orNull(a.header),
		"ots_getBlockDetails":                orNull(a.blockDetails),
		"ots_getBlockDetailsByHash":          hashFirst(orNull(a.blockDetails)),
		"ots_getBlockTransactions":           orNull(a.blockPage),
		"ots_traceTransaction":               a.writing(tracer.WriteOtterscanCalls),
		"ots_getInternalOperations":          a.writing(tracer.WriteOtterscanOperations),
		"ots_getTransactionError":            a.writing(writeRevertData),
		"ots_searchTransactionsBefore":       a.otterscanSearch(true),
		"ots_searchTransactionsAfter":        a.otterscanSearch(false),
		"ots_hasCode":                        a.hasCode,
		"ots_getContractCreator":             orNull(a.creator),
		"ots_getTransactionBySenderAndNonce": orNull(a.bySenderAndNonce),
	}
}

// A looseTag is a [BlockTag] that may also be a JSON number, as Otterscan sends it.
type looseTag struct{ BlockTag }

func (t *looseTag) UnmarshalJSON(value []byte) error {
	if number := new(uint64); string(value) != "null" && json.Unmarshal(value, number) == nil {
		t.BlockTag = BlockTag{number: number}
		return nil
	}
	return t.BlockTag.UnmarshalJSON(value)
}

// A countedBlock has the number of its transactions in place of their list.
type countedBlock struct {
	blockShape
	Count int `json:"transactionCount"`
}

// countedBlock reads a block's tag and any further arguments, and replays the block.
func (a api) countedBlock(ctx context.Context, p jsonrpc.Params, more ...any) (*query.Block, countedBlock, error) {
	var tag looseTag
	if err := p.Read(1+len(more), append([]any{&tag}, more...)...); err != nil {
		return nil, countedBlock{}, err
	}
	b, err := a.replay(ctx, tag.BlockTag, query.AllTransactions)
	if err != nil {
		return nil, countedBlock{}, err
	}
	shape, err := blockOf(budget.From(ctx), b)
	return b, countedBlock{shape, len(b.TxHashes)}, err
}

func (a api) header(ctx context.Context, p jsonrpc.Params) (any, error) {
	_, block, err := a.countedBlock(ctx, p)
	return block.blockShape, err
}

// blockDetails has zeros for rewards and fees, which Larchain lacks.
func (a api) blockDetails(ctx context.Context, p jsonrpc.Params) (any, error) {
	_, block, err := a.countedBlock(ctx, p)
	return struct {
		Block    countedBlock        `json:"block"`
		Issuance map[string]quantity `json:"issuance"`
		Fees     quantity            `json:"totalFees"`
	}{block, map[string]quantity{"blockReward": 0, "uncleReward": 0, "issuance": 0}, 0}, err
}

// blockPage gives a page of a block's transactions, with their input cut to the selector and without their logs. Page 0 is the block's end.
func (a api) blockPage(ctx context.Context, p jsonrpc.Params) (any, error) {
	var page, size uint16
	b, block, err := a.countedBlock(ctx, p, &page, &size)
	if err != nil {
		return nil, err
	}
	end := max(0, block.Count-int(page)*int(size))
	xs := b.Executions[max(0, end-int(size)):end]
	txs := list(mapped(xs, func(x *chain.Execution) transactionShape {
		const selector = 4
		tx := transactionOf(placeIn(b, x.Index))
		tx.Input = tx.Input[:min(selector, len(tx.Input))]
		return tx
	}))
	receipts := list(mapped(xs, func(x *chain.Execution) receiptShape { return outcomeOf(placeIn(b, x.Index)) }))
	return object(member{"fullblock", withList(block, "transactions", txs)}, member{"receipts", receipts}), nil
}

// writing returns a method whose argument is a transaction's hash.
func (a api) writing(write func(context.Context, io.Writer, *chain.Execution) error) jsonrpc.Method {
	return func(ctx context.Context, p jsonrpc.Params) (any, error) {
		var tx hash
		if err := p.Read(1, &tx); err != nil {
			return nil, err
		}
		r, err := a.traceableTransaction(ctx, tx)
		return rerunning(r, func(ctx context.Context, w io.Writer) error { return write(ctx, w, r.Executions()[0]) }), err
	}
}

// rerunning returns a stream that pays for running a result's transactions again.
func rerunning(r *query.Result, write jsonrpc.Stream) jsonrpc.Stream {
	return func(ctx context.Context, w io.Writer) error {
		return budget.From(ctx).Run(r.Work(), func() error { return write(ctx, w) })
	}
}

func writeRevertData(ctx context.Context, w io.Writer, x *chain.Execution) (err error) {
	var data larchain.Bytes
	if x.Receipt.Failed {
		if data, err = vm.Of(x).Output(vm.Hooks{Tick: budget.From(ctx).Tick}); err != nil {
			return err
		}
	}
	return jsonrpc.Encode(ctx, w, data)
}

func hasCode(a larchain.Account) bool { return a.CodeHash != hash{} }

func (a api) hasCode(ctx context.Context, p jsonrpc.Params) (any, error) {
	q, tag := query.Question{}, looseTag{}
	if err := p.Read(1, &q.Address, &tag); err != nil {
		return nil, err
	}
	answer, err := a.ask(ctx, tag.BlockTag, q)
	return err == nil && hasCode(answer.Account), err
}

func (a api) creator(ctx context.Context, p jsonrpc.Params) (any, error) {
	var contract address
	if err := p.Read(1, &contract); err != nil {
		return nil, err
	}
	r, err := query.Origin(ctx, a.backend, contract, hasCode)
	if err != nil {
		return nil, err
	}
	made := struct {
		Hash    hash    `json:"hash"`
		Creator address `json:"creator"`
	}{Hash: r.Block.TxHashes[r.Index]}
	task := budget.From(ctx)
	err = task.Run(r.Work(), func() error {
		return r.Executions()[0].Rerun(vm.Hooks{Tick: task.Tick, Enter: func(c *vm.Call) error {
			if c.Type.Creates() && c.To == contract { // the address follows from its creator, so a failed try names the same one
				made.Creator = c.From
			}
			return nil
		}})
	})
	return made, err
}

func (a api) bySenderAndNonce(ctx context.Context, p jsonrpc.Params) (any, error) {
	var (
		sender address
		nonce  uint64
	)
	if err := p.Read(2, &sender, &nonce); err != nil {
		return nil, err
	}
	r, err := query.Origin(ctx, a.backend, sender, func(a larchain.Account) bool { return a.Nonce > nonce })
	if err != nil {
		return nil, err
	} else if r.Executions()[0].Tx.From != sender {
		return nil, query.ErrUnknown // a contract's nonce counts its creations
	}
	return r.Block.TxHashes[r.Index], nil
}
