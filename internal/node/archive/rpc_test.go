package archive

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/larchain/tracewell/internal/base/jsonrpc"
	"github.com/larchain/tracewell/internal/larchain"
)

// register is a contract. Called with a word, it stores that and returns the
// one before; called with nothing, it reverts with the word that it holds.
const (
	registerCode = "5f545f52" + "36600c57" + "60205ffd" + "5b5f355f55" + "60205ff3"
	registerInit = "0x" + "74" + registerCode + "5f52" + "6015600bf3"
)

type object = map[string]any

type rpcClient struct {
	*testing.T
	handler http.Handler
}

func (c rpcClient) try(method string, params ...any) (json.RawMessage, *jsonrpc.Error) {
	c.Helper()
	body, err := json.Marshal(object{"jsonrpc": "2.0", "id": 1, "method": method, "params": append([]any{}, params...)})
	check(c, err)
	request, response := httptest.NewRequest(http.MethodPost, "http://localhost/", bytes.NewReader(body)), httptest.NewRecorder()
	request.Header.Set("Content-Type", "application/json")
	c.handler.ServeHTTP(response, request)
	var answer struct {
		Result json.RawMessage
		Error  *jsonrpc.Error
	}
	check(c, json.Unmarshal(response.Body.Bytes(), &answer))
	return answer.Result, answer.Error
}

// call returns a result as text, without the quotes of a string.
func (c rpcClient) call(method string, params ...any) string {
	c.Helper()
	result, failure := c.try(method, params...)
	if failure != nil {
		c.Fatalf("%s: %v", method, failure)
	}
	return strings.Trim(string(result), `"`)
}

func (c rpcClient) expect(want, method string, params ...any) {
	c.Helper()
	if got := c.call(method, params...); got != want {
		c.Errorf("%s%v = %s, want %s", method, params, got, want)
	}
}

func (c rpcClient) send(tx object) (receipt struct{ TransactionHash, ContractAddress, Status, BlockNumber string }) {
	c.Helper()
	check(c, json.Unmarshal([]byte(c.call("eth_getTransactionReceipt", c.call("eth_sendTransaction", tx))), &receipt))
	return receipt
}

func hexWord(n int) string { return fmt.Sprintf("0x%064x", n) }

func TestABlockCanBeFilledToItsGasLimit(t *testing.T) {
	config := inFolder(t, 2)
	a := open(t, config)
	c := rpcClient{t, a.Handler()}
	burn := func(total uint64) (txs []object) {
		for ; total > 0; total -= min(total, larchain.MaxTransactionGas) {
			txs = append(txs, object{"from": a.Funded()[0], "input": "0xfe", "gas": larchain.Quantity(min(total, larchain.MaxTransactionGas))})
		}
		return txs
	}
	ledgers, err := open(t, small(3)).Replay(t.Context(), a.Tip()+1, 0)
	check(t, err)
	room, tip := larchain.MaxBlockGas-ledgers.Header.GasUsed, a.Tip()
	if _, failure := c.try("larchain_sendBlock", burn(room+1)); failure == nil || !strings.Contains(failure.Message, "transaction 9: block is full") || a.Tip() != tip {
		t.Fatalf("one gas too many gives %v, and the tip %d", failure, a.Tip())
	}
	c.call("larchain_sendBlock", burn(room))
	check(t, a.Mine(Depth))
	check(t, a.Close())

	a = open(t, config)
	if full, err := a.Replay(t.Context(), tip+1, 0); err != nil || full.Header.GasUsed != larchain.MaxBlockGas {
		t.Fatalf("after a restart: %+v, %v", full, err)
	}
	verifyItems(t, rootOf(a), a, tip+1)
}

func TestAUserDeploysCallsAndTraces(t *testing.T) {
	a := open(t, small(1))
	c, root := rpcClient{t, a.Handler()}, rootOf(a)
	var accounts []string
	check(t, json.Unmarshal([]byte(c.call("eth_accounts")), &accounts))
	me := accounts[0]

	deployed := c.send(object{"from": me, "data": registerInit, "value": "0x0100", "type": "0x2", "maxFeePerGas": "0x1", "to": nil})
	register := deployed.ContractAddress
	c.expect("0x"+registerCode, "eth_getCode", register, "latest")
	c.expect("0x", "eth_getCode", register, "earliest")
	c.expect("0x100", "eth_getBalance", register)

	store := object{"from": me, "to": register, "input": hexWord(7)}
	var gas larchain.Quantity
	check(t, gas.UnmarshalText([]byte(c.call("eth_estimateGas", store))))
	for _, attempt := range []struct {
		gas    larchain.Quantity
		status string
	}{{gas - gas/40, "0x0"}, {gas, "0x1"}} {
		if store["gas"] = attempt.gas; c.send(store).Status != attempt.status {
			t.Errorf("with %d gas of an estimated %d, the status is not %s", attempt.gas, gas, attempt.status)
		}
	}
	c.expect("0x3", "eth_getTransactionCount", me, "pending")
	c.expect(hexWord(7), "eth_call", object{"to": register, "data": hexWord(8)})
	c.expect(hexWord(7), "eth_getStorageAt", register, hexWord(0))
	c.expect(hexWord(0), "eth_getStorageAt", register, "0x0", deployed.BlockNumber)
	for _, method := range []string{"eth_call", "eth_estimateGas"} {
		if _, failure := c.try(method, object{"to": register}); failure == nil || failure.Code != 3 || failure.Data != hexWord(7) {
			t.Errorf("%s of a revert: %+v", method, failure)
		}
	}

	reverted := c.send(object{"from": me, "to": register})
	at, tip := reverted.BlockNumber, a.Tip()
	hashes, err := a.TxHashes(tip)
	check(t, err)
	trace, err := a.TraceJSON(tip, len(hashes)-1, "callTracer")
	check(t, err)
	if !bytes.Contains(trace, []byte("execution reverted")) {
		t.Errorf("the trace is %s", trace)
	}
	c.expect(string(trace), "debug_traceTransaction", reverted.TransactionHash, object{"tracer": "callTracer"})

	c.expect("null", "larchain_finalAt", at)
	c.expect(at, "larchain_reorg", 2)
	c.expect(fmt.Sprintf("%#x", tip+Depth), "larchain_mine", "0x80")
	final, _ := a.FinalAt(tip)
	c.expect(fmt.Sprint(final.UnixMilli()), "larchain_finalAt", at)
	verifyItems(t, root, a, span(tip-4, tip)...)
}

func TestBadRequestsNameTheirCause(t *testing.T) {
	a := open(t, small(1))
	c, me, tip := rpcClient{t, a.Handler()}, a.Funded()[0], a.Tip()
	for want, request := range map[string][]any{
		"unknown account":    {"eth_sendTransaction", object{"to": me}},
		"nonce is 5":         {"eth_sendTransaction", object{"from": me, "to": me, "nonce": "0x5"}},
		"insufficient funds": {"eth_sendTransaction", object{"from": me, "to": me, "value": "0x" + strings.Repeat("f", 64)}},
		"up to 256 bits":     {"eth_sendTransaction", object{"from": me, "value": "100"}},
		"both set":           {"eth_call", object{"data": "0x01", "input": "0x02"}},
		"40 hex digits":      {"eth_getBalance", "0x12"},
		"not found":          {"eth_getCode", me, "0xffff"},
		"invalid opcode":     {"eth_estimateGas", object{"data": "0xfe"}},
		"over the limit":     {"larchain_mine", maxMined + 1},
		"1 to 127 blocks":    {"larchain_reorg", Depth},
		"invalid argument 0": {"larchain_setInterval", -1},
	} {
		if _, failure := c.try(request[0].(string), request[1:]...); failure == nil || !strings.Contains(failure.Message, want) {
			t.Errorf("%v: %v, want an error with %q", request, failure, want)
		}
	}
	if a.Tip() != tip {
		t.Error("a bad request added a block")
	}
}
