// Package index measures the index of the ledger: its size, the time to build it, and what reads cost.
// It is a test only because hops are counted on a simulated clock:
//
//	go test ./index -v -timeout 0 -blocks 3000
//	go test ./index -v -timeout 0 -blocks 140000 -block-scale 0.25
//	go test ./index -v -timeout 0 -blocks 140000 -reads 0
package index

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/indexsim"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/bundle"
	"github.com/larchain/tracewell/internal/larchain/chainindex"
	"github.com/larchain/tracewell/internal/larchain/ledger"
	"github.com/larchain/tracewell/internal/larchain/lookup"
	"github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/proof/smt"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/indexdisk"
)

var (
	blocks     = flag.Uint64("blocks", 3000, "the chain's length")
	blockScale = flag.Float64("block-scale", 1, "multiplies the transactions in a block")
	seed       = flag.Uint64("seed", 7, "of the ledger, and of the reads")
	reads      = flag.Int("reads", 400, "of each kind; with 0, no bundles are kept")
)

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// A sample is a block to read at, with the full state after it and the keys written in the 300 blocks before.
type sample struct {
	block  uint64
	tree   smt.Tree
	recent []larchain.Write
}

type world struct {
	*indexsim.Chain
	random  *rand.Rand
	samples []sample
	keys    []larchain.Key // drawn from all writes
	senders []larchain.Address
	hashes  []larchain.Hash
}

func TestMeasure(t *testing.T) {
	folder := must(disk.Open(t.TempDir()))
	defer folder.Close()
	w := generate(t, folder)
	w.sizes(folder)
	w.times()
	for _, liars := range []float64{0, 0.2} {
		fmt.Printf("\n%.0f%% of holders lie\n%-34s %15s %15s %20s %6s %8s %14s\n", 100*liars, "mean, p50, p99", "hops", "calls", "KB", "items", "audit KB", "lies, blamed")
		if *reads > 0 {
			w.state(t, liars)
		}
		w.lists(t, liars)
	}
}

func generate(t *testing.T, folder disk.FS) *world {
	ctx, l := context.Background(), must(ledger.New(ledger.Config{Seed: *seed, BlockScale: *blockScale}))
	state := l.State()
	genesis := ledger.Genesis(state)
	w := &world{Chain: must(indexsim.NewChain(ctx, folder, genesis, state.Code)), random: rand.New(rand.NewPCG(*seed, 0))}
	w.DropBundles = *reads == 0
	defer w.timeBuilder(t)()
	sampled := map[uint64]bool{}
	for range min(*reads, 24) {
		sampled[*blocks/2+w.random.Uint64N(*blocks/2-1)] = true
	}
	var recent [300][]larchain.Write
	head := must(l.Run(ctx, genesis, state, *blocks-1, func(batch []*ledger.Block) error {
		for _, b := range batch {
			n := b.Header.Number
			if sampled[n-1] {
				w.samples = append(w.samples, sample{n - 1, b.Parent.Tree, slices.Concat(recent[:]...)})
			}
			if recent[n%300] = b.Writes; len(b.Transactions) > 0 {
				i := w.random.IntN(len(b.Transactions))
				w.keys = append(w.keys, b.Writes[w.random.IntN(len(b.Writes))].Key)
				w.senders, w.hashes = append(w.senders, b.Transactions[i].From), append(w.hashes, b.TxHashes[i])
			}
		}
		return w.Add(ctx, batch...)
	}))
	w.samples = append(w.samples, sample{*blocks - 1, head.Tree, slices.Concat(recent[:]...)})
	return w
}

// sizes prints the mean of up to 4,000 pages of each level.
func (w *world) sizes(folder disk.FS) {
	total := 0.0
	for l := range index.Level(index.Levels) {
		tables := l.Tables(w.Size())
		if tables == 0 {
			break
		}
		count, bytes, largest := min(int(tables)*l.Pages(), 4000), 0, 0
		for _, i := range w.random.Perm(int(tables) * l.Pages())[:count] {
			size := item.Size(must(w.Item(index.PageID{Table: index.Table{Level: l, Number: uint64(i / l.Pages())}, Page: i % l.Pages()}.Key())).Parts)
			bytes, largest = bytes+size, max(largest, size)
		}
		perBlock := float64(bytes) / float64(count) * float64(l.Pages()) / float64(l.Blocks()) / 1000
		total += perBlock
		fmt.Printf("level %d: %.2f KB a block; a page has %d bytes, the largest %d\n", l, perBlock, bytes/count, largest)
	}
	tiles, onDisk := 0, int64(0)
	for t := range index.Tile(index.Tiles) {
		part := must(w.Item(t.Key())).Parts[0]
		tiles += len(part.Data)
	}
	check(folder.Walk(func(_ string, size int64) { onDisk += size }))
	fmt.Printf("in all %.2f KB and %.2f pages a block; the builder's files %.2f KB a block; tiles %.1f MB without code\n",
		total, float64(index.PageCount(w.Size()))/float64(w.Size()), float64(onDisk)/float64(w.Size())/1000, float64(tiles)/1e6)
}

// threadTime returns the processor time of the calling thread, which other programs do not lengthen.
func threadTime() time.Duration {
	var usage syscall.Rusage
	check(syscall.Getrusage(1, &usage)) // RUSAGE_THREAD
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func timed(name string, count int, do func(i int)) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	start := threadTime()
	for i := range count {
		do(i)
	}
	fmt.Printf("CPU for %s: %v\n", name, ((threadTime() - start) / time.Duration(count)).Round(time.Microsecond))
}

// timeBuilder has a second builder follow the chain's on a thread of its own, and returns a function that prints its cost.
func (w *world) timeBuilder(t *testing.T) (stop func()) {
	type block struct {
		hash  larchain.Hash
		notes []index.Note
	}
	folder, queue, done := must(disk.Open(t.TempDir())), make(chan block, 256), make(chan struct{})
	w.Indexed = func(_ uint64, hash larchain.Hash, notes []index.Note) { queue <- block{hash, slices.Clone(notes)} }
	queue <- block{}
	go func() {
		defer close(done)
		defer folder.Close()
		builder := must(indexdisk.Open(folder))
		timed("the builder, a block", int(*blocks), func(i int) {
			b := <-queue
			if check(builder.Add(context.Background(), uint64(i), b.hash, b.notes)); i%512 == 511 {
				check(builder.Commit())
			}
		})
	}()
	return func() { <-done }
}

// times prints what holders spend, with their pages in memory.
func (w *world) times() {
	holder := (&indexsim.Network{Chain: w.Chain}).Holder()
	var columns []index.Column
	for range 50 {
		columns = append(columns, index.Columns(index.Prefix(1+w.random.Uint64N(w.Size())), index.Term(w.random.Uint64()))...)
	}
	for _, c := range columns {
		c.ProveRows(holder.Pages)
	}
	timed("a hint", len(columns), func(i int) { columns[i].Hint(holder.Pages) })
	timed("a column of rows", len(columns), func(i int) { columns[i].ProveRows(holder.Pages) })
	if *reads == 0 {
		return
	}
	network, replayed := &indexsim.Network{Chain: w.Chain}, make([]bundle.Block, 500)
	for i := range replayed {
		block, _, err := network.Block(context.Background(), w.random.Uint64N(w.Size()), larchain.MaxTransactions)
		replayed[i] = must(block, err)
	}
	for _, v := range []bundle.Verifier{{NoTraces: true}, {}} {
		timed(fmt.Sprintf("verifying a bundle, NoTraces %v", v.NoTraces), len(replayed), func(i int) {
			n := replayed[i].Header().Number
			must(item.Verify(v, item.BundleKey(n), w.Header(n), replayed[i].Parts()))
		})
	}
	timed("a block's notes", len(replayed), func(i int) {
		must(chainindex.Notes(replayed[i].Header(), replayed[i].TxHashes(), replayed[i].Executions()))
	})
	timed("a piece, with its replay", 500, func(i int) {
		must(holder.Answer(chainindex.PieceQuestion{Block: 1 + w.random.Uint64N(w.Size()-1), From: smt.Prefix{Path: smt.Path{byte(i)}, Depth: 4}}))
	})
}

// measure prints one line. Each read has a new client, and returns what to audit.
func (w *world) measure(t *testing.T, name string, liars float64, count int, read func(lookup.Client) *lookup.State) {
	var hops, calls, kb []float64
	var items, audit, lies, blamed int
	synctest.Test(t, func(t *testing.T) {
		for range count {
			n := &indexsim.Network{Chain: w.Chain, RoundTrip: time.Second, Lie: indexsim.Liars(w.random.Uint64(), liars)}
			start := time.Now()
			state := read(n.Client())
			cost := n.Cost()
			hops, calls, kb = append(hops, time.Since(start).Seconds()), append(calls, float64(cost.Calls)), append(kb, float64(cost.Bytes)/1000)
			if state != nil {
				check(state.Discrepancies().Settle(t.Context()))
			}
			lied, caught, wronged := n.Verdicts()
			if wronged > 0 {
				t.Errorf("%s: an honest holder was blamed", name)
			}
			items, audit, lies, blamed = items+cost.Items, audit+n.Cost().Bytes-cost.Bytes, lies+lied, blamed+caught
		}
	})
	fmt.Printf("%-34s %15s %15s %20s %6.2f %8.1f %8d %5d\n", name, spread(hops), spread(calls), spread(kb), float64(items)/float64(count), float64(audit)/float64(count)/1000, lies, blamed)
}

func spread(values []float64) string {
	slices.Sort(values)
	sum := 0.0
	for _, v := range values {
		sum += v
	}
	return fmt.Sprintf("%.1f, %.3g, %.3g", sum/float64(len(values)), values[len(values)/2], values[len(values)*99/100])
}

func pick[T any](w *world, from []T) T { return from[w.random.IntN(len(from))] }

func (w *world) state(t *testing.T, liars float64) {
	anyKey := func(sample) larchain.Key { return pick(w, w.keys) }
	for _, kind := range []struct {
		name    string
		samples []sample
		key     func(sample) larchain.Key
	}{
		{"a key that is written at some time", w.samples, anyKey},
		{"the same, at the newest block", w.samples[len(w.samples)-1:], anyKey},
		{"a key written in the last hour", w.samples, func(s sample) larchain.Key { return pick(w, s.recent).Key }},
		{"an absent key", w.samples, func(sample) larchain.Key { return larchain.SlotKey(pick(w, w.senders), pick(w, w.hashes)) }},
		{"a deleted key", w.samples, func(s sample) larchain.Key {
			for {
				if key := pick(w, s.recent).Key; s.tree.Get(smt.Path(key.Path())) == nil {
					return key
				}
			}
		}},
	} {
		w.measure(t, kind.name, liars, *reads, func(c lookup.Client) *lookup.State {
			s := pick(w, kind.samples)
			key, state := kind.key(s), c.At(s.block)
			if got, err := state.Value(context.Background(), key); err != nil || !slices.Equal(got, s.tree.Get(smt.Path(key.Path()))) {
				t.Errorf("%v at block %d: %x, %v", key, s.block, got, err)
			}
			return state
		})
	}
}

func (w *world) lists(t *testing.T, liars float64) {
	ctx := context.Background()
	// The cost follows the digits of the chain's length, so each read takes another length.
	size := func() uint64 { return w.Size() - w.random.Uint64N(w.Size()/2) }
	search := func(c lookup.Client, f lookup.Filter, size uint64) (matches []lookup.Match) {
		f.To = larchain.Quantity(size - 1)
		for found, err := range c.Search(ctx, lookup.Search{Filter: f, Limit: 1000}, size) {
			check(err)
			matches = append(matches, found.Matches...)
		}
		return matches
	}
	list := func(c lookup.Client, a larchain.Address, size uint64) []lookup.Match {
		return search(c, lookup.Filter{Accounts: []larchain.Address{a}}, size)
	}
	var quiet, busy []larchain.Address
	for i := 0; i < 3000 && len(quiet) < 50; i++ {
		a := pick(w, w.senders)
		if len(list((&indexsim.Network{Chain: w.Chain}).Client(), a, w.Size())) <= 100 {
			quiet = append(quiet, a)
		} else {
			busy = append(busy, a)
		}
	}
	for i, addresses := range [][]larchain.Address{quiet, busy} {
		if len(addresses) > 0 {
			w.measure(t, []string{"a list of up to 100", "the first 1,000 of a longer list"}[i], liars, 100, func(c lookup.Client) *lookup.State {
				list(c, pick(w, addresses), size())
				return nil
			})
		}
	}
	w.measure(t, "an absent hash", liars, 100, func(c lookup.Client) *lookup.State {
		if found := search(c, lookup.Filter{Hash: new(larchain.SlotKey(pick(w, w.senders), pick(w, w.hashes)).Path())}, size()); found != nil {
			t.Errorf("an absent hash: %v", found)
		}
		return nil
	})
}
