// Command race times the trace of a mid-block transaction on one core:
// verified and replayed from a bundle, and by geth from state that it trusts.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"runtime"
	"runtime/pprof"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/ethereum/go-ethereum/core"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/bundle"
	"github.com/larchain/tracewell/internal/larchain/ledger"
	"github.com/larchain/tracewell/internal/larchain/tracer"
	"github.com/larchain/tracewell/internal/larchain/vm"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/history/historytest"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/test/geth"
)

var (
	options = flag.String("options", `{"tracer":"callTracer"}`, "the tracer, as debug_traceTransaction takes it")
	seed    = flag.Uint64("seed", 1, "the ledger's seed")
	blocks  = flag.Uint64("blocks", 200, "blocks to draw from the ledger")
	rounds  = flag.Int("rounds", 9, "times to trace each")
	profile = flag.String("cpuprofile", "", "write a profile of the timed part to this file")
)

// A target is a block's middle transaction, in the form that each runner starts from.
type target struct {
	geth.Sample
	index  int
	geth   *geth.Geth
	anchor history.Anchor
	proof  []byte
	record *item.Record
}

var runners = []struct {
	name string
	run  func(context.Context, *target) error
}{
	{"geth: replay and trace, from trusted state in memory", func(ctx context.Context, t *target) error {
		_, err := t.geth.Trace(ctx, t.index, *options)
		return err
	}},
	{"tracewell: replay and trace, from the same", trusting},
	{"tracewell: verify, replay and trace", func(ctx context.Context, t *target) error {
		return verifying(ctx, t, func(part, blob int) (item.Blob, error) {
			return item.NewBlob(t.Bundle.Parts[part].Blobs[blob].Bytes()), nil
		})
	}},
	{"tracewell: decompress code, verify, replay and trace", func(ctx context.Context, t *target) error {
		return verifying(ctx, t, func(part, blob int) (item.Blob, error) {
			return item.Unpack(t.record.Parts[part].Blobs[blob].Packed)
		})
	}},
}

// fresh gives code that has not been scanned yet, as geth's is for each trace.
type fresh struct{ *vm.MemoryState }

func (f fresh) Code(hash larchain.Hash) (*vm.Code, error) {
	code, err := f.MemoryState.Code(hash)
	return vm.NewCode(hash, code.Bytes()), err
}

func trusting(ctx context.Context, t *target) error {
	block := vm.NewBlock(t.Env, fresh{t.Before})
	defer block.Release()
	for _, tx := range t.Transactions[:t.index] {
		if _, err := block.Pass(tx); err != nil {
			return err
		}
	}
	x, err := block.Apply(t.Transactions[t.index])
	if err != nil {
		return err
	}
	return trace(ctx, t, x)
}

func verifying(ctx context.Context, t *target, blob func(part, index int) (item.Blob, error)) error {
	header, _, err := t.anchor.Verify(t.proof)
	if err != nil {
		return err
	}
	check, err := bundle.Verifier{TraceFrom: t.index}.Open(t.Bundle.Key, header, t.Bundle.Parts[0])
	if err != nil {
		return err
	}
	for i := 1; i <= t.index+1; i++ {
		part := item.Part{Data: t.Bundle.Parts[i].Data, Blobs: make([]item.Blob, len(t.Bundle.Parts[i].Blobs))}
		for j := range part.Blobs {
			if part.Blobs[j], err = blob(i, j); err != nil {
				return err
			}
		}
		if err := check.Feed(part); err != nil {
			return err
		}
	}
	block, _ := bundle.Replayed(check)
	return trace(ctx, t, block.Executions()[t.index])
}

func trace(ctx context.Context, t *target, x *vm.Execution) error {
	tr, err := tracer.FromRPC([]byte(*options))
	if err != nil {
		return err
	}
	return tr.Write(ctx, io.Discard, t.Header.Hash(), x)
}

func prepare(ctx context.Context, seed, blocks uint64) ([]*target, error) {
	samples, err := geth.Samples(ctx, ledger.Config{Seed: seed}, blocks)
	if err != nil {
		return nil, err
	}
	chain := historytest.NewBuilder(samples[0].Header.ParentHash)
	for _, s := range samples {
		chain.Append(s.Header.Hash())
	}
	headers := historytest.NewLog(chain.Root(8), chain)
	var targets []*target
	for _, s := range samples {
		if len(s.Transactions) == 0 {
			continue
		}
		stub := historytest.Header(chain, s.Env.Number).Stub()
		proof, err := headers.Prove(s.Env.Number, stub, headers.Size())
		if err != nil {
			return nil, err
		}
		reference, index := geth.NewGeth(s.Env, s.Before, s.Transactions), len(s.Transactions)/2
		// Larchain has no least price for input (EIP-7623), so geth refuses a rare transaction.
		if _, _, err := reference.State(index + 1); errors.Is(err, core.ErrFloorDataGas) {
			log.Printf("leaving out block %d, which geth cannot run: %v", s.Env.Number, err)
			continue
		}
		targets = append(targets, &target{s, index, reference, headers.Anchor(), proof, s.Bundle.Pack(stub, item.Blob.Pack)})
	}
	return targets, nil
}

// race returns, for each runner, the median time of each target in order of
// time. The runners take turns, so that other load slows them alike.
func race(ctx context.Context, targets []*target, rounds int) ([][]time.Duration, error) {
	runtime.GOMAXPROCS(1)
	runtime.GC()
	times := make([][][]time.Duration, len(runners))
	for r := range times {
		times[r] = make([][]time.Duration, len(targets))
	}
	for range rounds {
		for r, runner := range runners {
			for i, t := range targets {
				start := time.Now()
				if err := runner.run(ctx, t); err != nil {
					return nil, fmt.Errorf("%s, block %d: %w", runner.name, t.Env.Number, err)
				}
				times[r][i] = append(times[r][i], time.Since(start))
			}
		}
	}
	medians := make([][]time.Duration, len(runners))
	for r := range times {
		for _, runs := range times[r] {
			slices.Sort(runs)
			medians[r] = append(medians[r], runs[rounds/2])
		}
		slices.Sort(medians[r])
	}
	return medians, nil
}

func report(medians [][]time.Duration) error {
	mean := func(times []time.Duration) (sum float64) {
		for _, t := range times {
			sum += t.Seconds()
		}
		return sum / float64(len(times))
	}
	w := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintf(w, "the middle transaction of %d blocks, one core\tp50 µs\tp99 µs\tmean µs\tspeed\n", len(medians[0]))
	for r, times := range medians {
		fmt.Fprintf(w, "%s\t%d\t%d\t%.0f\t%.2fx\n", runners[r].name, times[len(times)/2].Microseconds(),
			times[len(times)*99/100].Microseconds(), mean(times)*1e6, mean(medians[0])/mean(times))
	}
	return w.Flush()
}

func run(ctx context.Context) error {
	flag.Parse()
	if *blocks < 10 || *rounds < 3 {
		return fmt.Errorf("%d blocks and %d rounds are too few: it takes 10 and 3", *blocks, *rounds)
	}
	targets, err := prepare(ctx, *seed, *blocks)
	if err != nil {
		return err
	}
	if *profile != "" {
		f, err := os.Create(*profile)
		if err != nil {
			return err
		}
		defer f.Close()
		if err := pprof.StartCPUProfile(f); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	medians, err := race(ctx, targets, *rounds)
	if err != nil {
		return err
	}
	return report(medians)
}

func main() {
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}
