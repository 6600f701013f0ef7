package gateway_test

import (
	"net/http"
	"strings"
	"testing"
)

func TestABlockMayBeNamedByAnObject(t *testing.T) {
	withPair(t, func(t *testing.T, p pair) {
		receipts := ask(t, p.full, `eth_getBlockReceipts "0x4"`).Result
		if len(receipts) < 100 {
			t.Fatalf("block 4 has the receipts %s", receipts)
		}
		for block, want := range map[string]string{
			`{"blockNumber":"0x4"}`:                       string(receipts),
			`{"blockHash":BLOCK,"requireCanonical":true}`: string(receipts),
			`{"blockNumber":"0x4","blockHash":BLOCK}`:     "-32602 invalid argument 0: give either blockNumber or blockHash",
			`{}`: "-32602 invalid argument 0: give either blockNumber or blockHash",
			`4`:  `-32602 invalid argument 0: a block is a string, such as "0x64" or "latest"`,
		} {
			for _, h := range []http.Handler{p.light, p.full} {
				if got := ask(t, h, p.fill("eth_getBlockReceipts "+block)).String(); got != want {
					t.Errorf("%s: got %.200s, want %.200s", block, got, want)
				}
			}
		}
	})
}

func TestACutOffHashIsNoBlockNumber(t *testing.T) {
	withPair(t, func(t *testing.T, p pair) {
		for _, call := range []string{
			`eth_getBlockByHash "0x5",false`, `eth_getBlockByHash "0x8d93cf9a",false`, `eth_getBlockTransactionCountByHash "0x5"`,
			`eth_getTransactionByBlockHashAndIndex "0x5","0x0"`, `debug_traceBlockByHash "0x5"`, `eth_getLogs {"blockHash":"0x5"}`,
		} {
			for _, h := range []http.Handler{p.light, p.full} {
				if got := ask(t, h, call).String(); !strings.HasPrefix(got, "-32602 invalid argument 0") {
					t.Errorf("%s: got %.100s", call, got)
				}
			}
		}
	})
}
