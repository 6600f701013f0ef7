package execution

import (
	"encoding/json"
	"maps"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/ethereum/replay"
)

// shapes are those of the Ethereum JSON-RPC specification, with the fields in geth's order.
type shapes struct {
	*replay.Env
	block    *types.Block
	unlisted bool
}

func (s shapes) Block(full bool) (any, error) {
	if s.unlisted {
		return nil, chain.ErrNotStored
	}
	var fields map[string]any
	header, err := json.Marshal(s.Header)
	if err == nil {
		err = json.Unmarshal(header, &fields)
	}
	if err != nil {
		return nil, err
	}
	maps.DeleteFunc(fields, func(_ string, value any) bool { return value == nil }) // those of later forks
	txs, uncles := make([]any, len(s.block.Transactions())), make([]common.Hash, len(s.block.Uncles()))
	for i, tx := range s.block.Transactions() {
		if txs[i] = tx.Hash(); full {
			if txs[i], err = s.Transaction(i); err != nil {
				return nil, err
			}
		}
	}
	for i, uncle := range s.block.Uncles() {
		uncles[i] = uncle.Hash()
	}
	fields["size"], fields["transactions"], fields["uncles"] = hexutil.Uint64(s.block.Size()), txs, uncles
	if withdrawals := s.block.Withdrawals(); withdrawals != nil {
		fields["withdrawals"] = withdrawals
	}
	return fields, nil
}

func (s shapes) HeaderOnly() any { return s.Header }

func (s shapes) MayLog(entry []byte) bool { return s.Header.Bloom.Test(entry) }

type transactionShape struct {
	BlockHash      common.Hash                  `json:"blockHash"`
	BlockNumber    *hexutil.Big                 `json:"blockNumber"`
	BlockTimestamp hexutil.Uint64               `json:"blockTimestamp"`
	From           common.Address               `json:"from"`
	Gas            hexutil.Uint64               `json:"gas"`
	GasPrice       *hexutil.Big                 `json:"gasPrice"`
	MaxFee         *hexutil.Big                 `json:"maxFeePerGas,omitzero"`
	MaxPriorityFee *hexutil.Big                 `json:"maxPriorityFeePerGas,omitzero"`
	MaxBlobFee     *hexutil.Big                 `json:"maxFeePerBlobGas,omitzero"`
	Hash           common.Hash                  `json:"hash"`
	Input          hexutil.Bytes                `json:"input"`
	Nonce          hexutil.Uint64               `json:"nonce"`
	To             *common.Address              `json:"to"`
	Index          hexutil.Uint64               `json:"transactionIndex"`
	Value          *hexutil.Big                 `json:"value"`
	Type           hexutil.Uint64               `json:"type"`
	AccessList     *types.AccessList            `json:"accessList,omitzero"`
	ChainID        *hexutil.Big                 `json:"chainId,omitzero"`
	BlobHashes     []common.Hash                `json:"blobVersionedHashes,omitempty"`
	Authorizations []types.SetCodeAuthorization `json:"authorizationList,omitempty"`
	V              *hexutil.Big                 `json:"v"`
	R              *hexutil.Big                 `json:"r"`
	S              *hexutil.Big                 `json:"s"`
	YParity        *hexutil.Big                 `json:"yParity,omitzero"`
}

func quantity(n *big.Int) *hexutil.Big { return (*hexutil.Big)(n) }

func (s shapes) Transaction(index int) (any, error) {
	tx := s.block.Transactions()[index]
	from, err := types.Sender(s.Signer(), tx)
	if err != nil {
		return nil, err
	}
	v, r, sig := tx.RawSignatureValues()
	shape := transactionShape{
		BlockHash: s.Hash, BlockNumber: quantity(s.Header.Number), BlockTimestamp: hexutil.Uint64(s.Header.Time), Index: hexutil.Uint64(index),
		Hash: tx.Hash(), Type: hexutil.Uint64(tx.Type()), From: from, To: tx.To(), Nonce: hexutil.Uint64(tx.Nonce()), Value: quantity(tx.Value()),
		Input: tx.Data(), Gas: hexutil.Uint64(tx.Gas()), GasPrice: quantity(gasPrice(s.Header, tx)), V: quantity(v), R: quantity(r), S: quantity(sig),
		MaxBlobFee: quantity(tx.BlobGasFeeCap()), BlobHashes: tx.BlobHashes(), Authorizations: tx.SetCodeAuthorizations(),
	}
	if tx.Protected() {
		shape.ChainID = quantity(tx.ChainId())
	}
	if tx.Type() >= types.AccessListTxType {
		shape.AccessList, shape.YParity = new(tx.AccessList()), shape.V
	}
	if tx.Type() >= types.DynamicFeeTxType {
		shape.MaxFee, shape.MaxPriorityFee = quantity(tx.GasFeeCap()), quantity(tx.GasTipCap())
	}
	return shape, nil
}

// gasPrice returns what a transaction paid for each gas. Both caps of an older type are its one price.
func gasPrice(h *types.Header, tx *types.Transaction) *big.Int {
	price := tx.GasTipCap()
	if h.BaseFee != nil && price.Add(price, h.BaseFee).Cmp(tx.GasFeeCap()) > 0 {
		return tx.GasFeeCap()
	}
	return price
}

func (s shapes) Receipt(plain *chain.Execution) any {
	x := plain.Runner.(runner)
	r := x.Receipt
	fields := map[string]any{
		"blockHash": s.Hash, "blockNumber": quantity(s.Header.Number), "transactionHash": x.Tx.Hash(), "transactionIndex": hexutil.Uint64(x.Index),
		"type": hexutil.Uint64(x.Tx.Type()), "from": x.From, "to": x.Tx.To(), "contractAddress": nil, "logs": append([]*types.Log{}, r.Logs...), "logsBloom": r.Bloom,
		"gasUsed": hexutil.Uint64(r.GasUsed), "cumulativeGasUsed": hexutil.Uint64(r.CumulativeGasUsed), "effectiveGasPrice": quantity(gasPrice(s.Header, x.Tx)),
	}
	if r.PostState != nil {
		fields["root"] = hexutil.Bytes(r.PostState)
	} else {
		fields["status"] = hexutil.Uint64(r.Status)
	}
	if x.Tx.To() == nil {
		fields["contractAddress"] = r.ContractAddress
	}
	if x.Tx.Type() == types.BlobTxType {
		fields["blobGasUsed"], fields["blobGasPrice"] = hexutil.Uint64(r.BlobGasUsed), quantity(r.BlobGasPrice)
	}
	return fields
}

func (s shapes) Genesis() chain.Shapes {
	header, body := s.Rules.Genesis(), types.Body{}
	if header.WithdrawalsHash != nil {
		body.Withdrawals = []*types.Withdrawal{}
	}
	block := types.NewBlockWithHeader(header).WithBody(body)
	return shapes{Env: replay.NewEnv(s.Rules, block), block: block}
}
