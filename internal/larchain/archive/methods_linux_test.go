package archive

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"syscall"
	"testing"
)

// BenchmarkMethods times the gateway's methods on the ledger's smallest and largest blocks, with no network.
// It reports processor time, which holds on a busy machine.
func BenchmarkMethods(b *testing.B) {
	a := open(b, Config{Seed: 1, Blocks: 2000})
	handler, least, most := a.Handler(), a.records[1], a.records[1]
	for _, r := range a.records {
		if n := r.header.TxCount; n > most.header.TxCount {
			most = r
		} else if n >= 10 && n < least.header.TxCount {
			least = r
		}
	}
	cpu := func() float64 {
		var usage syscall.Rusage
		check(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1e6
	}
	const traceWith = `debug_traceBlockByNumber BLOCK,{"tracer":"%sTracer"}`
	for _, m := range []struct{ name, call, encoding string }{
		{"callTracer", fmt.Sprintf(traceWith, "call"), ""},
		{"gzip", fmt.Sprintf(traceWith, "call"), "gzip"},
		{"erc7562", fmt.Sprintf(traceWith, "erc7562"), ""},
		{"trigram", fmt.Sprintf(traceWith, "trigram"), ""},
		{"preimage", fmt.Sprintf(traceWith, "keccak256Preimage"), ""},
		{"trace_block", "trace_block BLOCK", ""},
		{"trace_transaction", "trace_transaction LAST", ""},
		{"getBlock", "eth_getBlockByNumber BLOCK,true", ""},
	} {
		for _, r := range []*record{least, most} {
			method, params, _ := strings.Cut(m.call, " ")
			params = strings.NewReplacer("BLOCK", fmt.Sprintf(`"%#x"`, r.header.Number), "LAST", fmt.Sprintf(`"%v"`, r.txHashes[len(r.txHashes)-1])).Replace(params)
			body := fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"method":%q,"params":[%s]}`, method, params)
			b.Run(fmt.Sprintf("%s/%d", m.name, r.header.TxCount), func(b *testing.B) {
				began, size := cpu(), 0
				for b.Loop() {
					w, request := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "http://localhost/", strings.NewReader(body))
					request.Header.Set("Accept-Encoding", m.encoding)
					handler.ServeHTTP(w, request)
					if size = w.Body.Len(); w.Code != http.StatusOK || bytes.Contains(w.Body.Bytes()[:min(size, 40)], []byte(`"error"`)) {
						b.Fatalf("%d: %.200s", w.Code, w.Body)
					}
				}
				b.ReportMetric((cpu()-began)/float64(b.N), "cpu-ms/op")
				b.ReportMetric(float64(size)/1e3, "kB")
			})
		}
	}
}
