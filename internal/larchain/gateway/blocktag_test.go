package gateway_test

import (
	"net/http"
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
