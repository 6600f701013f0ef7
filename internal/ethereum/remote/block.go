package remote

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/trie"
)

// maxUncles is Ethereum's limit.
const maxUncles = 2

// Block returns a whole block, which has the number that was asked for and the hash that the node gave. Nothing has executed it.
func (n *Node) Block(ctx context.Context, number uint64) (*types.Block, error) {
	block, err := n.block(ctx, number)
	switch {
	case lacksBlock(err):
		return nil, fmt.Errorf("%w. A node that has dropped old blocks needs --import", failed(fmt.Sprint("block ", number), err))
	case err != nil:
		return nil, failed(fmt.Sprint("block ", number), err)
	}
	return block, nil
}

// block does not use go-ethereum's ethclient, which drops the answer's hash.
func (n *Node) block(ctx context.Context, number uint64) (*types.Block, error) {
	text, err := n.call(ctx, "eth_getBlockByNumber", hexutil.Uint64(number), true)
	if err != nil {
		return nil, err
	}
	var header types.Header
	var answer struct {
		Hash         common.Hash
		Transactions types.Transactions
		Uncles       []common.Hash
		Withdrawals  types.Withdrawals
	}
	switch err := errors.Join(json.Unmarshal(text, &header), json.Unmarshal(text, &answer)); {
	case err != nil:
		return nil, err
	case header.Hash() != answer.Hash:
		return nil, errors.New("the header does not lead to the answer's hash, so it lacks a field, or has one that this program does not know")
	case header.Number.Uint64() != number:
		return nil, fmt.Errorf("it gave block %v", header.Number)
	case len(answer.Uncles) > maxUncles || slices.Contains(answer.Transactions, nil) || slices.Contains(answer.Withdrawals, nil):
		return nil, errWrongBody
	}
	body := types.Body{Transactions: answer.Transactions}
	if header.WithdrawalsHash != nil { // an empty list is encoded, and a missing one is not
		body.Withdrawals = append(types.Withdrawals{}, answer.Withdrawals...)
	}
	for i := range answer.Uncles {
		body.Uncles = append(body.Uncles, new(types.Header))
		if err := n.read(ctx, body.Uncles[i], "eth_getUncleByBlockHashAndIndex", answer.Hash, hexutil.Uint(i)); err != nil {
			return nil, err
		}
	}
	if types.DeriveSha(answer.Transactions, trie.NewStackTrie(nil)) != header.TxHash || types.CalcUncleHash(body.Uncles) != header.UncleHash ||
		header.WithdrawalsHash != nil && types.DeriveSha(answer.Withdrawals, trie.NewStackTrie(nil)) != *header.WithdrawalsHash {
		return nil, errWrongBody
	}
	return types.NewBlockWithHeader(&header).WithBody(body), nil
}

var errWrongBody = errors.New("the answer's body is not its header's")
