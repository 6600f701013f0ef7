// Command witness measures, on the synthetic ledger, the bytes and CPU time of
// other ways to shape bundles, place code and prove locators.
//
// It samples the blocks of one peer, and prints the tables of
// journal/{bundle-shape,code-placement,locator-form,replay-speed}.md.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/bundle"
	"github.com/larchain/tracewell/internal/larchain/ledger"
	"github.com/larchain/tracewell/internal/larchain/vm"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/history/historytest"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A sample is one of the peer's blocks.
type sample struct {
	header, parent larchain.Header
	proven         history.Proven
	txs            []*larchain.Transaction
	txHashes       []larchain.Hash
	bundle         item.Item
}

func main() {
	seed := flag.Uint64("seed", 1, "the ledger's seed")
	blocks := flag.Uint64("blocks", 7200, "blocks that the peer holds")
	every := flag.Uint64("every", 14, "the peer holds one block in this many")
	flag.Parse()

	samples, code := draw(*seed, *blocks, *every)
	reportShape(samples, code)
	reportCode(samples, code)
	reportPacking(samples, code)
	reportLocators(samples)
	reportSqueeze(samples)
	reportStorage(samples, code)
}

// A codeSet has each contract that the samples use, once.
type codeSet map[item.BlobHash]*contract

type contract struct {
	blob   item.Blob
	packed []byte
}

func draw(seed, blocks, every uint64) ([]sample, codeSet) {
	l := must(ledger.New(ledger.Config{Seed: seed}))
	state := l.State()
	genesis := ledger.Genesis(state)
	past := historytest.NewBuilder(genesis.Header.Hash())
	deployed := map[larchain.Hash]*vm.Code{}
	lookUp := func(hash larchain.Hash) (*vm.Code, error) {
		if code := deployed[hash]; code != nil {
			return code, nil
		}
		return state.Code(hash)
	}

	var samples []sample
	code := codeSet{}
	// One more epoch closes the last sample's, so that every stub is complete.
	must(l.Run(context.Background(), genesis, state, blocks*every+history.EpochSize, func(run []*ledger.Block) error {
		for _, b := range run {
			past.Append(b.Header.Hash())
			for _, c := range b.Deployed {
				deployed[c.Hash()] = c
			}
			if b.Header.Number%every != 0 || len(samples) == int(blocks) {
				continue
			}
			it := must(bundle.Build(larchain.DefaultChainID, b.Parent.Header, &b.Block, b.Parent.Tree, lookUp))
			samples = append(samples, sample{header: b.Header, parent: b.Parent.Header, txs: b.Transactions, txHashes: b.TxHashes, bundle: it})
			for _, blob := range blobsOf(it.Parts) {
				if code[blob.Hash()] == nil {
					code[blob.Hash()] = &contract{blob, blob.Pack().Packed}
				}
			}
		}
		return nil
	}))

	known := history.NewLog(past.Root(16))
	check(known.Pull(context.Background(), past))
	for i := range samples {
		number := samples[i].header.Number
		check(known.Fill(context.Background(), past, number/history.EpochSize))
		samples[i].proven = must(known.Header(number))
	}
	return samples, code
}

func blobsOf(parts []item.Part) (blobs []item.Blob) {
	for _, p := range parts {
		blobs = append(blobs, p.Blobs...)
	}
	return blobs
}

// requests calls visit with the parts that a trace needs, for eight evenly
// spread positions in each block that has transactions. Workloads draw a block
// and then a position in the same way.
func requests(samples []sample, visit func(s *sample, prefix []item.Part)) {
	for i := range samples {
		s := &samples[i]
		for eighth := range min(8, 8*len(s.txHashes)) {
			visit(s, s.bundle.Parts[:2+len(s.txHashes)*(2*eighth+1)/16])
		}
	}
}

// A table collects named series of measurements.
type table struct {
	names  []string
	series map[string][]float64
}

func (t *table) add(name string, v float64) {
	if t.series == nil {
		t.series = map[string][]float64{}
	}
	if t.series[name] == nil {
		t.names = append(t.names, name)
	}
	t.series[name] = append(t.series[name], v)
}

func (t *table) addKB(name string, bytes int) { t.add(name, float64(bytes)/1e3) }

// time adds the milliseconds that f takes. It takes the least of three runs,
// which leaves out other programs and most garbage collection.
func (t *table) time(name string, f func()) {
	least := time.Hour
	for range 3 {
		start := time.Now()
		f()
		least = min(least, time.Since(start))
	}
	t.add(name, least.Seconds()*1e3)
}

func (t *table) print(title string) {
	fmt.Printf("\n| %s | mean | p50 | p99 | max |\n| --- | --- | --- | --- | --- |\n", title)
	for _, name := range t.names {
		v, sum := slices.Sorted(slices.Values(t.series[name])), 0.0
		for _, x := range v {
			sum += x
		}
		fmt.Printf("| %s | %.4g | %.4g | %.4g | %.4g |\n", name, sum/float64(len(v)), v[len(v)/2], v[len(v)*99/100], v[len(v)-1])
	}
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}
