package gateway_test

import (
	"net/http"
	"runtime"
	"testing"

	"github.com/larchain/tracewell/internal/api/gateway"
	"github.com/larchain/tracewell/internal/client/light/lighttest"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/vm"
	"github.com/larchain/tracewell/internal/larchain/vm/vmtest"
	"github.com/larchain/tracewell/internal/node/archive"
)

// A counter is a response that keeps only its size.
type counter struct{ size int64 }

func (*counter) Header() http.Header { return http.Header{} }
func (*counter) WriteHeader(int)     {}
func (c *counter) Write(p []byte) (int, error) {
	c.size += int64(len(p))
	return len(p), nil
}

// storageReads returns a function that asks for the struct logs of a transaction
// which reads 2,000 slots, and gives their size. Each read repeats all before it.
func storageReads(t testing.TB) func() int64 {
	t.Helper()
	a, err := archive.Open(t.Context(), lighttest.SmallChain)
	must(t, err)
	t.Cleanup(func() { a.Close() })
	count := vmtest.Asm(2000)
	loop := vmtest.Asm(count, vm.JUMPDEST, vm.DUP1, vm.SLOAD, vm.POP, 1, vm.SWAP1, vm.SUB, vm.DUP1, len(count), vm.JUMPI)
	tx := &larchain.Transaction{From: a.Funded()[0], Gas: 5_000_000, Input: loop}
	must(t, a.Send(tx))
	h := gateway.New(gateway.Config{Backend: a})
	return func() int64 {
		var w counter
		h.ServeHTTP(&w, request(t.Context(), `debug_traceTransaction "`+tx.Hash().String()+`"`))
		return w.size
	}
}

func TestStructLogsStream(t *testing.T) {
	trace := storageReads(t)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	size := trace()
	runtime.ReadMemStats(&after)
	// All that was ever allocated is a bound on what was held at once.
	if allocated := after.TotalAlloc - before.TotalAlloc; size < 270e6 || allocated > 100e6 {
		t.Errorf("a trace of %d bytes allocated %d", size, allocated)
	}
}

func BenchmarkStructLogs(b *testing.B) {
	trace := storageReads(b)
	b.ReportAllocs()
	for b.Loop() {
		b.SetBytes(trace())
	}
}
