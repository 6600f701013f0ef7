package gateway_test

import (
	"encoding/json"
	"net/http/httptest"
	"testing"

	"github.com/larchain/tracewell/internal/api/gateway"
	"github.com/larchain/tracewell/internal/client/light/lighttest"
	"github.com/larchain/tracewell/internal/node/archive"
)

func FuzzArguments(f *testing.F) {
	a, err := archive.Open(f.Context(), lighttest.SmallChain)
	must(f, err)
	defer a.Close()
	b, err := a.Replay(f.Context(), 4, 0)
	must(f, err)
	block, tx := `"`+b.Header.Hash.String()+`"`, `"`+b.TxHashes[1].String()+`"`
	for _, call := range []string{
		`eth_getBlockByNumber "latest",true`, `eth_getBlockReceipts ` + block, `eth_getTransactionReceipt ` + tx,
		`eth_getTransactionByBlockNumberAndIndex "0x4","0x1"`, `debug_traceBlockByNumber "0x2",{"tracer":"callTracer"}`,
		`eth_getLogs {"fromBlock":"earliest","toBlock":"0x2","address":[],"topics":[null,` + tx + `]}`,
		`debug_traceTransaction ` + tx + `,{"limit":5}`, `tracewell_explain "4:1"`, `tracewell_getSteps "4:1","0",3`,
	} {
		f.Add(call)
	}
	h := gateway.New(gateway.Config{Backend: a})
	f.Fuzz(func(t *testing.T, call string) {
		w := httptest.NewRecorder()
		if h.ServeHTTP(w, request(t.Context(), call)); !json.Valid(w.Body.Bytes()) {
			t.Errorf("the answer is not JSON: %.300s", w.Body)
		}
	})
}
