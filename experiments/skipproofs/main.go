// Command skipproofs measures how many bytes a trace would save if a client applied some of the
// earlier transactions from their bodies and receipts, without their proofs. See journal/skipping-proofs.md.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"text/tabwriter"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/bundle"
	"github.com/larchain/tracewell/internal/larchain/ledger"
	"github.com/larchain/tracewell/internal/larchain/vm"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/proof/smt"
)

// A rule says which transactions are not run, unless they are the one that is traced.
type rule struct {
	name  string
	skips func(*vm.Execution) bool
}

var rules = []rule{
	{"none", func(*vm.Execution) bool { return false }},
	{"failed", failed},
	{"ran no code", ranNoCode},
	{"both: all that is sound", func(x *vm.Execution) bool { return failed(x) || ranNoCode(x) }},
	{"all that changed only nonces and balances: unsound", changedLittle},
}

func failed(x *vm.Execution) bool { return x.Receipt.Failed }

func ranNoCode(x *vm.Execution) bool {
	return x.Tx.To != nil && !x.Receipt.Failed && x.Receipt.GasUsed == vm.IntrinsicGas(x.Tx)
}

func changedLittle(x *vm.Execution) bool {
	little := true
	for _, s := range x.Slots {
		little = little && s.Before == s.After
	}
	for _, a := range x.Accounts {
		little = little && a.CodeBefore == a.CodeAfter
	}
	return little
}

// A total sums over every transaction as the target, so each is as likely to be asked for.
type total struct{ targets, skipped, data, code, work int }

type chain struct {
	genesis  *ledger.State
	deployed map[larchain.Hash]*vm.Code
	packed   map[larchain.Hash]int
	tree     smt.Tree
}

func (c *chain) Value(key larchain.Key) ([]byte, error) { return c.tree.Get(smt.Path(key.Path())), nil }

func (c *chain) Code(hash larchain.Hash) (*vm.Code, error) {
	if code := c.deployed[hash]; code != nil {
		return code, nil
	}
	return c.genesis.Code(hash)
}

// A cutter cuts the tape again, for just some of a block's transactions.
type cutter struct {
	*chain
	tape   *smt.Recorder
	loaded map[*vm.Code]bool
}

// add returns the bytes of tape and of packed code that one more transaction needs.
func (c cutter) add(x *vm.Execution) (tape, code int) {
	for _, a := range x.Accounts {
		c.tape.Get(smt.Path(larchain.AccountKey(a.Address).Path()))
		if k := a.CodeBefore; k != nil && !c.loaded[k] {
			if c.loaded[k] = true; c.packed[k.Hash()] == 0 {
				c.packed[k.Hash()] = len(item.NewBlob(k.Bytes()).Pack().Packed)
			}
			code += c.packed[k.Hash()]
		}
	}
	for _, s := range x.Slots {
		c.tape.Get(smt.Path(larchain.SlotKey(s.Address, s.Slot).Path()))
	}
	return len(c.tape.Cut()), code
}

func (c *chain) measure(b *ledger.Block, totals []total) error {
	c.tree = b.Parent.Tree
	it, err := bundle.Build(larchain.DefaultChainID, b.Parent.Header, &b.Block, c.tree, c.Code)
	if err != nil {
		return err
	}
	var xs []*vm.Execution
	block := vm.NewBlock(vm.Env{Number: b.Header.Number, Time: b.Header.Time}, c)
	for _, tx := range b.Transactions {
		x, err := block.Apply(tx)
		if err != nil {
			return err
		}
		xs = append(xs, x)
	}
	for i, r := range rules {
		// What a target that is skipped for others needs itself is left out, so the savings are a little too high.
		cut, t := cutter{c, c.tree.NewRecorder(), map[*vm.Code]bool{}}, &totals[i]
		data, code, work := len(it.Parts[0].Data), 0, 0
		for j, x := range xs {
			data += bundle.Measure(item.Item{Parts: []item.Part{{}, it.Parts[1+j]}}).Transactions
			if r.skips(x) {
				const gasUsed = 3
				data, t.skipped = data+gasUsed, t.skipped+1
			} else {
				tape, blobs := cut.add(x)
				data, code, work = data+tape, code+blobs, work+x.Work
			}
			t.targets, t.data, t.code, t.work = t.targets+1, t.data+data, t.code+code, t.work+work
		}
	}
	for _, code := range b.Deployed {
		c.deployed[code.Hash()] = code
	}
	return nil
}

func main() {
	seed, blocks := flag.Uint64("seed", 1, "the ledger's seed"), flag.Uint64("blocks", 2000, "blocks to measure")
	flag.Parse()
	l, err := ledger.New(ledger.Config{Seed: *seed})
	if err != nil {
		log.Fatal(err)
	}
	c, totals := &chain{genesis: l.State(), deployed: map[larchain.Hash]*vm.Code{}, packed: map[larchain.Hash]int{}}, make([]total, len(rules))
	_, err = l.Run(context.Background(), ledger.Genesis(c.genesis), c.genesis, *blocks, func(blocks []*ledger.Block) (err error) {
		for i := 0; i < len(blocks) && err == nil; i++ {
			err = c.measure(blocks[i], totals)
		}
		return err
	})
	if err != nil {
		log.Fatal(err)
	}
	w, all := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0), totals[0]
	fmt.Fprintln(w, "skipped\tof transactions\tKB without code\tsaved\tKB with code\tsaved\tVM work saved")
	for i, t := range totals {
		share := func(part, whole int) float64 { return 100 * float64(part) / float64(whole) }
		kb := func(bytes int) float64 { return float64(bytes) / float64(t.targets) / 1000 }
		fmt.Fprintf(w, "%s\t%.1f%%\t%.1f\t%.1f%%\t%.1f\t%.1f%%\t%.1f%%\n", rules[i].name, share(t.skipped, t.targets),
			kb(t.data), 100-share(t.data, all.data), kb(t.data+t.code), 100-share(t.data+t.code, all.data+all.code), 100-share(t.work, all.work))
	}
	if err := w.Flush(); err != nil {
		log.Fatal(err)
	}
}
