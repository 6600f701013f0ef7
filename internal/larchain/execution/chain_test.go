package execution_test

import (
	"bytes"
	"errors"
	"iter"
	"slices"
	"testing"

	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/larchain/bundle/bundletest"
	"github.com/larchain/tracewell/internal/larchain/execution"
	"github.com/larchain/tracewell/internal/larchain/tracer"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/history/historytest"
	"github.com/larchain/tracewell/internal/proof/item"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var (
	blocks  = bundletest.NewChain(1)
	headers = historytest.NewBuilder(blocks.Hashes()...)
	network = execution.New(headers.Root(4))
	tour    = blocks.Blocks[bundletest.Tour]
	leaf    = historytest.Header(headers, bundletest.Tour)
)

func TestAReaderGetsLarchainsOwnTraces(t *testing.T) {
	passed := 0
	options := chain.Within(t.Context())
	options.TraceFrom, options.Passed = 1, func(_ history.Proven, p chain.Progress) { passed = len(p.Block().Parts) }
	check := must(network.Reader(options).Open(tour.Bundle.Key, leaf, tour.Bundle.Parts[0]))
	for _, part := range tour.Bundle.Parts[1:] {
		must(0, check.Feed(part))
	}
	b, _ := network.Replayed(check)
	if b.Header.Leaf != leaf.Hash() || b.Parent.Hash != b.Header.ParentHash || b.Executions[0] != nil || passed != len(tour.Bundle.Parts) {
		t.Fatalf("the block is %+v, and %d parts passed", b.Header, passed)
	}
	flat := []byte(`{"tracer":"flatCallTracer"}`)
	for i, x := range b.Executions[1:] {
		var got, want bytes.Buffer
		must(0, must(network.Tracer(flat)).Trace(t.Context(), &got, x))
		must(0, must(tracer.FromRPC(flat)).Write(t.Context(), &want, tour.Header.Hash(), tour.Executions[i+1]))
		if x.Hash != tour.TxHashes[i+1] || got.String() != want.String() {
			t.Errorf("transaction %v has the trace %s, want %s", x.Hash, &got, &want)
		}
	}
	for i, l := range network.Holder().Locators(check) {
		at := must(network.Located(must(network.Holder().Open(l.Key, leaf, l.Parts[0]))))
		if want := (chain.Position{Block: bundletest.Tour, Index: i - 1}); at != want {
			t.Errorf("locator %d gives %v, want %v", i, at, want)
		}
	}
}

func stream(parts []item.Part) iter.Seq2[item.Part, error] {
	return func(yield func(item.Part, error) bool) {
		for _, p := range parts {
			if !yield(p, nil) {
				return
			}
		}
	}
}

func TestOnlyAWholeBlockIsAttested(t *testing.T) {
	parts := tour.Bundle.Parts
	if b := must(network.Attest(t.Context(), leaf, stream(parts))); b.Parent.Leaf != tour.Header.ParentHash {
		t.Errorf("the parent's leaf is %v", b.Parent.Leaf)
	}
	for _, wrong := range [][]item.Part{nil, parts[:len(parts)-1], slices.Concat(parts, parts[1:2])} {
		if _, err := network.Attest(t.Context(), leaf, stream(wrong)); !errors.Is(err, item.ErrInvalid) {
			t.Errorf("%d parts of %d give %v", len(wrong), len(parts), err)
		}
	}
}
