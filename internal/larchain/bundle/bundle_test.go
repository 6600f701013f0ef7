package bundle_test

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/bundle"
	"github.com/larchain/tracewell/internal/larchain/bundle/bundletest"
	"github.com/larchain/tracewell/internal/larchain/tracer"
	"github.com/larchain/tracewell/internal/larchain/vm"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/history/historytest"
	"github.com/larchain/tracewell/internal/proof/item"
)

var (
	update = flag.Bool("update", false, "rewrite the golden files")

	chain = bundletest.NewChain(1)
	tour  = chain.Blocks[bundletest.Tour]
)

func proven(h larchain.Header) history.Proven { return historytest.Proven(h.Number, h.Hash()) }

func verify(key item.Key, header history.Proven, parts []item.Part) error {
	_, err := item.Verify(bundle.Verifier{}, key, header, parts)
	return err
}

// feed returns the check of a block's bundle after its first txs transactions.
func feed(t testing.TB, b bundletest.Block, txs int) item.Check {
	t.Helper()
	check, err := bundle.Verifier{}.Open(b.Bundle.Key, proven(b.Header), b.Bundle.Parts[0])
	if err != nil {
		t.Fatal(err)
	}
	for _, p := range b.Bundle.Parts[1 : 1+txs] {
		if err := check.Feed(p); err != nil {
			t.Fatal(err)
		}
	}
	return check
}

func replayed(t testing.TB, check item.Check) bundle.Block {
	t.Helper()
	b, ok := bundle.Replayed(check)
	if !ok {
		t.Fatal("a bundle's check gives no block")
	}
	return b
}

// traces returns what every tracer prints for each execution.
func traces(t *testing.T, executions []*vm.Execution) string {
	t.Helper()
	var out strings.Builder
	for _, name := range tracer.Names {
		tr, err := tracer.New(name, nil)
		if err != nil {
			t.Fatal(err)
		}
		for _, x := range executions {
			fmt.Fprintln(&out, x.Receipt, x.FirstLog, x.CumulativeGas)
			if err := tr.Write(t.Context(), &out, larchain.Hash{}, x); err != nil {
				t.Fatal(err)
			}
		}
	}
	return out.String()
}

func TestEveryPrefixTracesAsTheFullStateDoes(t *testing.T) {
	for _, b := range chain.Blocks {
		if err := verify(b.Bundle.Key, proven(b.Header), b.Bundle.Parts); err != nil {
			t.Fatal(err)
		}
		for txs := range len(b.TxHashes) + 1 {
			got := replayed(t, feed(t, b, txs))
			if got.Header() != b.Header || !slices.Equal(got.TxHashes(), b.TxHashes) || !reflect.DeepEqual(got.Parts(), b.Bundle.Parts[:1+txs]) {
				t.Errorf("block %d after %d transactions has another header, list or parts", b.Header.Number, txs)
			}
			if got, want := traces(t, got.Executions()), traces(t, b.Executions[:txs]); got != want {
				t.Errorf("block %d after %d transactions traces as\n%s\nwant\n%s", b.Header.Number, txs, got, want)
			}
		}
	}
}

func TestOnlyVerifiedTransactionsAreHandedOut(t *testing.T) {
	check := feed(t, tour, 2)
	early := replayed(t, check)
	if err := check.Feed(tour.Bundle.Parts[4]); err == nil || len(replayed(t, check).Executions()) != 2 {
		t.Errorf("a part out of order gave %v, and %d executions", err, len(replayed(t, check).Executions()))
	}
	if err := check.Feed(tour.Bundle.Parts[3]); err != nil || len(early.Executions()) != 2 || cap(early.Executions()) != 2 {
		t.Errorf("the next part gave %v, and showed through an earlier Block", err)
	}
	if _, ok := bundle.Located(check); ok {
		t.Error("a bundle's check passes for a locator's")
	}
	if _, ok := bundle.Replayed(struct{ item.Check }{check}); ok {
		t.Error("another package's check passes for a bundle's")
	}
	if err := verify(item.LocatorKey([32]byte{}), history.Proven{}, []item.Part{{}}); !errors.Is(err, item.ErrInvalid) {
		t.Errorf("the zero Proven gave %v", err)
	}
}

// Touch order is wire format. If this fails, stored bundles no longer verify:
// change the rules version, not the file.
func TestGoldenItems(t *testing.T) {
	var got bytes.Buffer
	for _, b := range chain.Blocks {
		fmt.Fprintf(&got, "block %d %v\n", b.Header.Number, b.Header.Hash())
		for i, p := range b.Bundle.Parts {
			fmt.Fprintf(&got, "part %d 0x%x\n", i, p.Data)
			for _, blob := range p.Blobs {
				fmt.Fprintf(&got, "blob 0x%x\n", blob.Bytes())
			}
		}
		for _, l := range bundle.Locators(b.Header, b.TxHashes) {
			fmt.Fprintf(&got, "%v 0x%x\n", l.Key, l.Parts[0].Data)
		}
	}
	const path = "testdata/items.golden"
	if *update {
		if err := os.WriteFile(path, got.Bytes(), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	want, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	if !bytes.Equal(got.Bytes(), want) {
		t.Errorf("the items differ from %s:\n%s", path, &got)
	}
}

func TestCodeComesOnceWithItsFirstTouch(t *testing.T) {
	var got []int
	for _, p := range tour.Bundle.Parts {
		got = append(got, len(p.Blobs))
	}
	if want := []int{0, 1, 0, 0, 2, 2, 0, 0}; !slices.Equal(got, want) {
		t.Errorf("blobs in each part = %v, want %v", got, want)
	}
}

func TestMeasureSeparatesBodiesFromTape(t *testing.T) {
	total := 0
	for _, p := range tour.Bundle.Parts {
		total += len(p.Data)
	}
	if got := bundle.Measure(tour.Bundle); got.Head+got.Transactions+got.Tape != total || got.Head != len(tour.Bundle.Parts[0].Data) || got.Tape == 0 {
		t.Errorf("Measure = %+v, of %d bytes", got, total)
	}
	tapeless := []item.Part{{}, tour.Bundle.Parts[2]}
	if got, want := bundle.Measure(item.Item{Parts: tapeless}), (bundle.Size{Transactions: len(tapeless[1].Data)}); got != want {
		t.Errorf("Measure of a part with no tape = %+v, want %+v", got, want)
	}
}

func TestBuildRefusesInputsThatDoNotFit(t *testing.T) {
	parent := chain.Blocks[bundletest.Tour-1]
	noCode := vm.NewMemoryState().Code
	short := &larchain.Block{Header: tour.Header, Transactions: tour.Transactions[:3]}
	second := func(_ item.Item, err error) error { return err }
	for want, err := range map[string]error{
		"state is not":         second(bundle.Build(larchain.DefaultChainID, parent.Header, tour.Block, tour.State, chain.State.Code)),
		"parent header is not": second(bundle.Build(larchain.DefaultChainID, chain.Blocks[bundletest.Transfers].Header, tour.Block, parent.State, chain.State.Code)),
		"no code":              second(bundle.Build(larchain.DefaultChainID, parent.Header, tour.Block, parent.State, noCode)),
		"transactions are not": second(bundle.Build(larchain.DefaultChainID, parent.Header, short, parent.State, chain.State.Code)),
	} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("error %v, want %q", err, want)
		}
	}
}
