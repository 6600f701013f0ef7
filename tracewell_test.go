package tracewell_test

import (
	"bytes"
	"errors"
	"testing"

	"github.com/larchain/tracewell"
)

func open(t *testing.T) *tracewell.Client {
	t.Helper()
	c, err := tracewell.Open(tracewell.Config{Root: "root.json", State: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return c
}

func TestChangingACallChangesNoTrace(t *testing.T) {
	trace, err := open(t).TraceBlock(t.Context(), 4)
	if err != nil {
		t.Fatal(err)
	}
	txs, err := trace.Transactions()
	if hashes, _ := network.Archive.TxHashes(4); err != nil || len(txs) != len(hashes) || txs[1].Hash != hashes[1] {
		t.Fatalf("got %d transactions, %v", len(txs), err)
	}
	for _, tx := range txs {
		for _, call := range tx.Call.All() {
			clear(call.Input)
			clear(call.Output)
		}
	}
	var got bytes.Buffer
	err = trace.WriteJSON(t.Context(), &got, tracewell.Tracer{Name: "callTracer"})
	if want, _ := network.Archive.TraceBlockJSON(4, "callTracer"); err != nil || !bytes.Equal(got.Bytes(), want) {
		t.Errorf("the trace differs from the archive's: %v", err)
	}
}

func TestNegativeIndexIsNoBlock(t *testing.T) {
	if _, err := open(t).TraceAt(t.Context(), 4, -1); !errors.Is(err, tracewell.ErrNotFound) {
		t.Errorf("got %v", err)
	}
}

func TestNewestIsPastThePin(t *testing.T) {
	if got, err := open(t).Newest(t.Context()); got != network.Archive.Final() || err != nil {
		t.Errorf("got %d, %v; want %d", got, err, network.Archive.Final())
	}
}
