package ethereum_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"hash/crc32"
	"math/big"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/ethclient"

	"github.com/larchain/tracewell"
	"github.com/larchain/tracewell/internal/base/jsonrpc"
	rules "github.com/larchain/tracewell/internal/ethereum"
	. "github.com/larchain/tracewell/internal/ethereum/ethereumtest" //nolint:revive // its words are these tests'
	"github.com/larchain/tracewell/internal/lab/longtest"
)

const calls = `{"tracer":"callTracer","tracerConfig":{"withLog":true}}`

var withLog = tracewell.Tracer{Name: "callTracer", Config: map[string]any{"withLog": true}}

func written(trace *tracewell.Trace, with tracewell.Tracer) []byte {
	var text bytes.Buffer
	Must(0, trace.WriteJSON(context.Background(), &text, with))
	return text.Bytes()
}

func (n *network) blocks() (all []*types.Block) {
	for number := range uint64(len(n.Blocks)) {
		all = append(all, n.Chain.GetBlockByNumber(number))
	}
	return all
}

func TestTracesEqualGethsWhileAThirdOfPeersLie(t *testing.T) {
	n := serve(t, NewTour())
	n.Peers[0].Lies.Store(true)
	n.Peers[3].Lies.Store(true)
	for _, block := range n.blocks()[1:] {
		for _, options := range []string{calls, `{}`, `{"tracer":"prestateTracer","timeout":"1m"}`, `{"tracer":"flatCallTracer"}`} {
			var whole []struct{ Result json.RawMessage }
			want := n.Traces(block.Hash(), options)
			if n.result(&whole, "debug_traceBlockByHash", block.Hash(), options); len(whole) != len(want) {
				t.Fatalf("block %d has %d traces, want %d", block.Number(), len(whole), len(want))
			}
			for i, tx := range block.Transactions() {
				if got := n.call("debug_traceTransaction", tx.Hash(), options); !bytes.Equal(got.Result, want[i]) || !bytes.Equal(whole[i].Result, want[i]) {
					t.Fatalf("%d:%d with %s gives %s, %+v; want %s", block.Number(), i, options, got.Result, got.Error, want[i])
				}
			}
		}
		for i, want := range n.Traces(block.Hash(), calls) {
			trace := Must(n.client.Trace(t.Context(), tracewell.Hash(block.Transactions()[i].Hash())))
			again := Must(n.config.Verify(Must(trace.Evidence())))
			if !bytes.Equal(written(trace, withLog), want) || !bytes.Equal(written(again, withLog), want) || again.Block().Hash != tracewell.Hash(block.Hash()) {
				t.Fatalf("%d:%d gives %s in Go, and %s from evidence; want %s", block.Number(), i, written(trace, withLog), written(again, withLog), want)
			}
		}
	}
}

func TestBlocksTransactionsReceiptsAndLogsAreTheNodes(t *testing.T) {
	n := serve(t, NewTour())
	logs := []*types.Log{}
	for _, block := range n.blocks() {
		var header types.Header
		var body struct {
			Size         string
			Transactions []*types.Transaction
			Withdrawals  types.Withdrawals
		}
		n.result(&header, "eth_getBlockByHash", block.Hash(), false)
		n.result(&body, "eth_getBlockByNumber", hex(block.NumberU64()), true)
		if header.Hash() != block.Hash() || body.Size != hex(block.Size()) || len(body.Transactions) != len(block.Transactions()) || len(body.Withdrawals) != len(block.Withdrawals()) {
			t.Fatalf("block %d is %+v, %+v", block.Number(), header, body)
		}
		var all types.Receipts
		n.result(&all, "eth_getBlockReceipts", block.Hash())
		receipts := n.Chain.GetReceiptsByHash(block.Hash())
		if len(all) != len(receipts) {
			t.Fatalf("block %d has %d receipts, want %d", block.Number(), len(all), len(receipts))
		}
		for i, want := range receipts {
			var byHash, byIndex types.Transaction
			var receipt types.Receipt
			n.result(&byHash, "eth_getTransactionByHash", want.TxHash)
			n.result(&byIndex, "eth_getTransactionByBlockNumberAndIndex", hex(block.NumberU64()), hex(i))
			n.result(&receipt, "eth_getTransactionReceipt", want.TxHash)
			if byHash.Hash() != want.TxHash || byIndex.Hash() != want.TxHash || body.Transactions[i].Hash() != want.TxHash {
				t.Errorf("%d:%d is another transaction", block.Number(), i)
			}
			if text := Must(json.Marshal(want)); !bytes.Equal(Must(json.Marshal(&receipt)), text) || !bytes.Equal(Must(json.Marshal(all[i])), text) {
				t.Errorf("%d:%d has the receipt %s, want %s", block.Number(), i, Must(json.Marshal(&receipt)), text)
			}
			logs = append(logs, want.Logs...)
		}
	}
	stores := slices.DeleteFunc(slices.Clone(logs), func(l *types.Log) bool { return l.Address != Store })
	var rare *types.Log
	for _, l := range stores { // one that a creation has caused, whose topic no other block has
		if l.Topics[0] != common.BytesToHash(Sender[:]) && l.BlockNumber == Cancun {
			rare = l
		}
	}
	for filter, want := range map[string][]*types.Log{
		`{"fromBlock":"0x0"}`: logs,
		`{"fromBlock":"0x0","address":["` + Idle.Hex() + `","` + Store.Hex() + `"]}`:                     stores,
		`{"fromBlock":"0x0","topics":[["` + common.Hash{1}.Hex() + `","` + rare.Topics[0].Hex() + `"]]}`: {rare},
	} {
		if got := n.call("eth_getLogs", filter); len(want) == 0 || !bytes.Equal(got.Result, Must(json.Marshal(want))) {
			t.Errorf("%s gives %.600s, %+v; want %.600s", filter, got.Result, got.Error, Must(json.Marshal(want)))
		}
	}
}

func TestFeesDelegationsAndHistories(t *testing.T) {
	n := serve(t, NewTour())
	block := n.blocks()[Prague]
	receipts := n.Chain.GetReceiptsByHash(block.Hash())
	for i, r := range receipts {
		var e struct {
			Chain       string
			Transaction struct{ Fee string }
		}
		fee := new(big.Int).Mul(r.EffectiveGasPrice, new(big.Int).SetUint64(r.GasUsed))
		if r.BlobGasUsed > 0 {
			fee.Add(fee, new(big.Int).Mul(r.BlobGasPrice, new(big.Int).SetUint64(r.BlobGasUsed)))
		}
		if n.result(&e, "tracewell_explain", r.TxHash); e.Chain != "Ethereum" || e.Transaction.Fee != fee.String() {
			t.Errorf("transaction %d is %+v, want a fee of %v", i, e, fee)
		}
	}
	delegating := Must(Must(n.client.TraceAt(t.Context(), Prague, len(receipts)-1)).Transactions())[0]
	if !slices.ContainsFunc(delegating.Changes, func(c tracewell.Change) bool { return c.Delegate != nil && *c.Delegate == tracewell.Address(Store) }) {
		t.Errorf("no change names the delegate: %+v", delegating.Changes)
	}

	var got, want []common.Hash
	for m, err := range n.client.History(t.Context(), tracewell.Address(Refuse), 0, 11) {
		got = append(got, common.Hash(Must(m, err).Hash))
	}
	for _, block := range n.blocks()[1:] {
		for i, trace := range n.Traces(block.Hash(), calls) {
			if bytes.Contains(trace, []byte(strings.ToLower(Refuse.Hex()))) {
				want = append(want, block.Transactions()[i].Hash())
			}
		}
	}
	if len(want) != 20 || !slices.Equal(got, want) {
		t.Errorf("the history has %d transactions, want the %d whose traces name the contract", len(got), len(want))
	}
}

func TestTheRestIsRefusedWithItsReason(t *testing.T) {
	n := serve(t, NewTour())
	tx := n.blocks()[2].Transactions()[1].Hash()
	for _, method := range []string{"eth_getBalance", "eth_getCode", "eth_getStorageAt", "eth_getProof", "eth_call", "eth_estimateGas", "debug_traceCall"} {
		n.wantRefusal(tracewell.ErrUnsupported, "need a full node", method, Store)
	}
	for method, words := range map[string]string{"eth_gasPrice": "baseFeePerGas", "eth_feeHistory": "baseFeePerGas", "trace_transaction": "flatCallTracer", "ots_getApiLevel": "Otterscan"} {
		n.wantRefusal(tracewell.ErrUnsupported, words, method)
	}
	n.wantRefusal(tracewell.ErrUnsupported, "need a full node", "tracewell_getEvidence", `{"block":"0x2","address":"`+Store.Hex()+`"}`)
	n.wantRefusal(tracewell.ErrUnsupported, "no index", "tracewell_getEvidence", `{"fromBlock":"0x1","toBlock":"0x2"}`)
	n.wantRefusal(tracewell.ErrUnsupported, "none in JavaScript", "debug_traceTransaction", tx, `{"tracer":"{result:function(){},fault:function(){}}"}`)
	n.wantRefusal(tracewell.ErrUnavailable, "once it is final", "eth_getTransactionReceipt", common.Hash{1})
	n.wantRefusal(tracewell.ErrTooRecent, "once it is final", "debug_traceBlockByNumber", "0xc")
	for options, words := range map[string]string{
		`{"tracer":"erc7562Tracer","tracerConfig":{"stackTopItemsSize":-1}}`:               "cannot be negative",
		`{"tracer":"muxTracer","tracerConfig":{"erc7562Tracer":{"stackTopItemsSize":-1}}}`: "cannot be negative",
		`{"tracer":"callTracer","tracerConfig":[]}`:                                        "must be a JSON object",
		`{"tracer":"prestateTracer","tracerConfig":{"diffMode":true,"includeEmpty":true}}`: "diffMode",
	} {
		if a := n.call("debug_traceTransaction", tx, options); a.Error.Code != jsonrpc.CodeInvalidParams || !strings.Contains(a.Error.Message, words) {
			t.Errorf("%s gives %s, %+v", options, a.Result, a.Error)
		}
	}
	if _, err := n.client.Account(t.Context(), 2, tracewell.Address(Store)); !errors.Is(err, tracewell.ErrUnsupported) {
		t.Errorf("an account gives %v", err)
	}
}

func TestATraceThatCannotBeHadIsRefusedAndItsNeighboursAreNot(t *testing.T) {
	node := NewNode(Genesis(true))
	block := node.Mine(func(m Miner) {
		m.Send(&Store, 100_000, Words(1, 2))
		wide, loop := program.New().Push(1).Push(1 << 20).Op(vm.MSTORE).Jumpdest()
		m.Send(nil, 3_000_000, wide.Jump(loop).Bytes())
		// A creation that lacks the funds never reads the new address, and prestateTracer does.
		m.Send(nil, 1_000_000, program.New().Push(0).Push(0).Push(1000).Op(vm.CREATE).Bytes())
	})
	n := serve(t, node)
	for index, c := range map[int]struct {
		reason tracewell.Reason
		with   tracewell.Tracer
	}{
		1: {tracewell.ErrTooLarge, tracewell.Tracer{Name: "structLogger", Config: map[string]any{"enableMemory": true}}},
		2: {tracewell.ErrUnsupported, tracewell.Tracer{Name: "prestateTracer"}},
	} {
		n.wantRefusal(c.reason, "", "debug_traceTransaction", block.Transactions()[index].Hash(), map[string]any{"tracer": c.with.Name, "tracerConfig": c.with.Config})
		var text bytes.Buffer
		if err := Must(n.client.TraceAt(t.Context(), 1, index)).WriteJSON(t.Context(), &text, c.with); !errors.Is(err, c.reason) || text.Len() > 0 {
			t.Errorf("%s gives %v after %d bytes", c.with.Name, err, text.Len())
		}
		var whole []struct {
			Result json.RawMessage
			Error  string
		}
		if Must(0, json.Unmarshal(written(Must(n.client.TraceBlock(t.Context(), 1)), c.with), &whole)); len(whole) != 3 {
			t.Fatalf("the block has %d entries", len(whole))
		}
		for i, entry := range whole {
			if refused := strings.HasPrefix(entry.Error, "refused: "+string(c.reason)); refused != (i == index) || refused != (entry.Result == nil) {
				t.Errorf("with %s, transaction %d of the block gives %.100s, %q", c.with.Name, i, entry.Result, entry.Error)
			}
		}
	}
}

func TestEveryChangedByteOfEvidenceIsRefused(t *testing.T) {
	longtest.Skip(t)
	n := serve(t, NewTour())
	file := Must(Must(n.client.TraceAt(t.Context(), Cancun, 1)).Evidence())
	for i := range len(file) - crc32.Size {
		forged := slices.Clone(file[:len(file)-crc32.Size])
		forged[i] ^= 1 << (i % 8)
		n.config.SignedOnly = true // so that no peer is asked
		if _, err := n.config.Verify(binary.BigEndian.AppendUint32(forged, crc32.ChecksumIEEE(forged))); !errors.As(err, new(*tracewell.Refusal)) {
			t.Errorf("a change of byte %d of %d gives %v", i, len(file), err)
		}
	}
}

func TestAForkThatTheRootFileLacksBansNobody(t *testing.T) {
	n := serve(t, NewTour())
	older := *n.Rules.Config
	older.AmsterdamTime = nil
	n.Root.Ethereum = Must(rules.NewRules(&older, n.Rules.Genesis())).ForRoot()
	n.connect()
	for _, tx := range n.blocks()[Amsterdam].Transactions() {
		if _, err := n.client.Trace(t.Context(), tracewell.Hash(tx.Hash())); !errors.Is(err, tracewell.ErrUnsupported) {
			t.Fatalf("a transaction after the fork gives %v", err)
		}
		n.wantRefusal(tracewell.ErrUnsupported, "root file", "debug_traceTransaction", tx.Hash(), calls)
	}
	for _, p := range n.Peers[2:] { // so that a ban of either other holder would show
		p.Stop()
	}
	for _, block := range n.blocks()[1:9] {
		if !bytes.Equal(written(Must(n.client.TraceAt(t.Context(), block.NumberU64(), 1)), withLog), n.Traces(block.Hash(), calls)[1]) {
			t.Errorf("block %d has a wrong trace", block.Number())
		}
	}
}

func TestBlocksPastTheLimitsAreServedAsFarAsTheyFit(t *testing.T) {
	longtest.Skip(t)
	node, large := NewOversized()
	n := serve(t, node)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	for i, want := range large {
		block := n.blocks()[i+1]
		number, txs := block.NumberU64(), block.Transactions()
		if last := want.Stored - 1; last >= 0 {
			trace := Must(n.client.Trace(ctx, tracewell.Hash(txs[last].Hash())))
			if got := written(Must(n.config.Verify(Must(trace.Evidence()))), withLog); !bytes.Equal(got, n.Traces(block.Hash(), calls)[last]) {
				t.Errorf("%s: the last that fits gives %s", want.Name, got)
			}
		}
		if want.Stored == len(txs) {
			continue
		}
		_, whole := n.client.TraceBlock(ctx, number)
		_, next := n.client.TraceAt(ctx, number, want.Stored)
		_, last := n.client.TraceAt(ctx, number, len(txs)-1)
		for _, err := range []error{whole, next, last} {
			if !errors.Is(err, tracewell.ErrTooLarge) {
				t.Errorf("%s gives %v", want.Name, err)
			}
		}
		for _, err := range n.client.Search(ctx, tracewell.Filter{FromBlock: number, ToBlock: number}) {
			if !errors.Is(err, tracewell.ErrTooLarge) {
				t.Errorf("%s: its logs give %v", want.Name, err)
			}
		}
		n.connect() // a client that has the block knows all its hashes
		_, err := n.client.Trace(ctx, tracewell.Hash(txs[len(txs)-1].Hash()))
		if located := want.Located == len(txs); located && !errors.Is(err, tracewell.ErrTooLarge) || !located && !errors.Is(err, tracewell.ErrUnavailable) {
			t.Errorf("%s: its last hash gives %v", want.Name, err)
		}
		if len(txs) == 1 { // its head alone can take a busy machine longer than a gateway waits
			continue
		}
		var count string
		var tx types.Transaction
		n.result(&count, "eth_getBlockTransactionCountByNumber", hex(number))
		if n.result(&tx, "eth_getTransactionByBlockNumberAndIndex", hex(number), hex(len(txs)-1)); count != hex(len(txs)) || tx.Hash() != txs[len(txs)-1].Hash() {
			t.Errorf("%s has %s transactions, and the last is %v", want.Name, count, tx.Hash())
		}
		if got := n.call("eth_getLogs", map[string]any{"blockHash": block.Hash(), "address": Idle}); string(got.Result) != "[]" {
			t.Errorf("%s: logs that its bloom filter rules out give %s, %+v", want.Name, got.Result, got.Error)
		}
		n.wantRefusal(tracewell.ErrTooLarge, "only the first", "eth_getBlockReceipts", hex(number))
	}
	const unlisted = "0x4"
	for _, method := range []string{"eth_getBlockByNumber", "eth_getBlockTransactionCountByNumber", "eth_getBlockReceipts", "debug_traceBlockByNumber", "tracewell_getEvidence"} {
		n.wantRefusal(tracewell.ErrTooLarge, "only its header", method, unlisted)
	}
	n.wantRefusal(tracewell.ErrTooLarge, "only its header", "eth_getTransactionByBlockNumberAndIndex", unlisted, "0x0")
}

func TestFiltersAndSubscriptionsGiveTheNodesShapes(t *testing.T) {
	n := serve(t, NewTour())
	var id string
	var logs []*types.Log
	n.result(&id, "eth_newFilter", `{"fromBlock":"0x7","toBlock":"0x7"}`)
	for _, r := range n.Chain.GetReceiptsByHash(n.blocks()[7].Hash()) {
		logs = append(logs, r.Logs...)
	}
	if got := n.call("eth_getFilterLogs", id); len(logs) == 0 || !bytes.Equal(got.Result, Must(json.Marshal(logs))) {
		t.Errorf("the filter gives %.300s, %+v", got.Result, got.Error)
	}

	server := httptest.NewServer(n.gateway)
	defer server.Close()
	client, heads := Must(ethclient.Dial("ws"+strings.TrimPrefix(server.URL, "http"))), make(chan *types.Header, 1)
	defer client.Close()
	subscription := Must(client.SubscribeNewHead(t.Context(), heads))
	block := n.Mine(func(m Miner) { m.Send(&Store, 1_000_000, Words(1, 2)) })
	n.feed.Append(n.Blocks[block.NumberU64()].Leaf)
	Must(0, n.Publish())
	select {
	case head := <-heads:
		if head.Hash() != block.Hash() {
			t.Errorf("the new head is %+v, want %+v", head, block.Header())
		}
	case err := <-subscription.Err():
		t.Fatal(err)
	case <-time.After(time.Minute):
		t.Fatal("no head has come")
	}
}
