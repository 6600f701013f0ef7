package geth

import (
	"bytes"
	"math/big"
	"net/http/httptest"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/larchain/tracewell/internal/api/gateway"
	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/client/light"
	"github.com/larchain/tracewell/internal/client/light/lighttest"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// go-ethereum's own client reads every block of a small network, through a gateway and real sockets.
func TestEthclientReadsAGateway(t *testing.T) {
	t.Parallel()
	ctx, conns := t.Context(), must(lighttest.Loopback(5))
	n := must(lighttest.Start(lighttest.SmallChain, conns[1:]))
	defer n.Close()
	backend := light.New(light.Config{Root: n.Root, Conn: conns[0]})
	defer backend.Close()
	server := httptest.NewServer(gateway.New(gateway.Config{Backend: query.Cached(backend)}))
	defer server.Close()
	client := must(ethclient.Dial(server.URL))
	defer client.Close()

	if progress := must(client.SyncProgress(ctx)); progress != nil {
		t.Errorf("it is syncing: %+v", progress)
	}
	for number := range must(client.BlockNumber(ctx)) + 1 {
		want, at := must(n.Archive.Replay(ctx, number, query.AllTransactions)), new(big.Int).SetUint64(number)
		hash := common.Hash(want.Header.Hash)
		block := must(client.BlockByNumber(ctx, at))
		if block.Root() != common.Hash(want.Header.StateRoot) || len(block.Transactions()) != len(want.TxHashes) ||
			must(client.HeaderByHash(ctx, hash)).Number.Uint64() != number {
			t.Fatalf("block %d is %+v", number, block.Header())
		}
		receipts, logs := must(client.BlockReceipts(ctx, rpc.BlockNumberOrHashWithHash(hash, true))), 0
		if block.Bloom() != types.MergeBloom(receipts) {
			t.Errorf("block %d has the bloom %x", number, block.Bloom())
		}
		for i, x := range want.Executions {
			tx, _, err := client.TransactionByHash(ctx, common.Hash(want.TxHashes[i]))
			if err != nil || !bytes.Equal(tx.Data(), x.Tx.Input) || must(client.TransactionSender(ctx, tx, hash, uint(i))) != common.Address(x.Tx.From) {
				t.Fatalf("transaction %d:%d is %+v, %v", number, i, tx, err)
			}
			if r := receipts[i]; r.GasUsed != x.Receipt.GasUsed || r.Bloom != types.CreateBloom(r) {
				t.Errorf("receipt %d:%d is %+v", number, i, r)
			}
			if nonce := must(client.NonceAt(ctx, common.Address(x.Tx.From), at)); nonce <= x.Tx.Nonce {
				t.Errorf("the sender of %d:%d has nonce %d afterwards", number, i, nonce)
			}
			logs += len(x.Receipt.Logs)
		}
		if got := must(client.FilterLogs(ctx, ethereum.FilterQuery{BlockHash: &hash})); len(got) != logs {
			t.Errorf("block %d has %d logs, not %d", number, len(got), logs)
		}
	}
}
