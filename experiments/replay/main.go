// Command replay gives the processor time that it takes to verify and replay the ledger's blocks.
//
//	go run ./replay -as client    # half a block and one trace, with all code to unpack
//	go run ./replay -as gateway   # the same, with the code of earlier blocks kept
//	go run ./replay -as peer      # a whole block, with the code of earlier blocks kept
//
// On a busy machine, run two builds on one core at the same time: they then agree within 1%. It needs Linux.
package main

import (
	"context"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"time"

	"golang.org/x/sys/unix"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/bundle"
	"github.com/larchain/tracewell/internal/larchain/ledger"
	"github.com/larchain/tracewell/internal/larchain/tracer"
	"github.com/larchain/tracewell/internal/larchain/vm"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/history/historytest"
	"github.com/larchain/tracewell/internal/proof/item"
)

var (
	role    = flag.String("as", "client", "client, gateway or peer")
	seed    = flag.Uint64("seed", 1, "the ledger's seed")
	blocks  = flag.Uint64("blocks", 200, "blocks to draw from the ledger")
	period  = flag.Duration("for", 5*time.Second, "how long to run, from the next multiple of this on the clock, so that two runs start together")
	profile = flag.String("cpuprofile", "", "write a profile of the timed part to this file")
)

// keptUses is in how many blocks a contract must be, for a gateway or a peer to have it already.
const keptUses = 5

type block struct {
	item.Item
	header history.Proven
	packed *item.Record
}

func prepare(ctx context.Context) ([]block, error) {
	l, err := ledger.New(ledger.Config{Seed: *seed})
	if err != nil {
		return nil, err
	}
	state, deployed := l.State(), map[larchain.Hash]*vm.Code{}
	code := func(hash larchain.Hash) (*vm.Code, error) {
		if c := deployed[hash]; c != nil {
			return c, nil
		}
		return state.Code(hash)
	}
	var all []block
	genesis := ledger.Genesis(state)
	chain := historytest.NewBuilder(genesis.Header.Hash())
	_, err = l.Run(ctx, genesis, state, *blocks, func(run []*ledger.Block) error {
		for _, b := range run {
			it, err := bundle.Build(larchain.DefaultChainID, b.Parent.Header, &b.Block, b.Parent.Tree, code)
			if err != nil {
				return err
			}
			for _, c := range b.Deployed {
				deployed[c.Hash()] = c
			}
			chain.Append(b.Header.Hash())
			if header := historytest.Header(chain, b.Header.Number); len(b.Transactions) > 0 {
				all = append(all, block{it, header, it.Pack(header.Stub(), item.Blob.Pack)})
			}
		}
		return nil
	})
	return all, err
}

// keptCode returns the contracts that the role has already.
func keptCode(all []block) map[item.BlobHash]item.Blob {
	uses, kept := map[item.BlobHash]int{}, map[item.BlobHash]item.Blob{}
	for _, b := range all {
		for _, part := range b.Parts {
			for _, blob := range part.Blobs {
				if uses[blob.Hash()]++; uses[blob.Hash()] == keptUses && *role != "client" {
					kept[blob.Hash()] = blob
				}
			}
		}
	}
	return kept
}

func (b block) replay(ctx context.Context, kept map[item.BlobHash]item.Blob, calls *tracer.Tracer) error {
	verifier, parts := bundle.Verifier{NoTraces: true}, len(b.Parts)
	if *role != "peer" {
		parts = (parts-1)/2 + 2
		verifier = bundle.Verifier{TraceFrom: parts - 2}
	}
	check, err := verifier.Open(b.Key, b.header, b.Parts[0])
	if err != nil {
		return err
	}
	for i := 1; i < parts; i++ {
		part := item.Part{Data: b.Parts[i].Data}
		for _, packed := range b.packed.Parts[i].Blobs {
			blob, ok := kept[packed.Hash]
			if !ok {
				if blob, err = item.Unpack(packed.Packed); err != nil {
					return err
				}
			}
			part.Blobs = append(part.Blobs, blob)
		}
		if err := check.Feed(part); err != nil {
			return err
		}
	}
	if *role == "peer" {
		return nil
	}
	replayed, _ := bundle.Replayed(check)
	return calls.Write(ctx, io.Discard, b.header.Hash(), replayed.Executions()[parts-2])
}

func processorTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &now) // Linux always has this clock
	return time.Duration(now.Nano())
}

func run(ctx context.Context) error {
	all, err := prepare(ctx)
	if err != nil {
		return err
	}
	calls, err := tracer.FromRPC([]byte(`{"tracer":"callTracer"}`))
	if err != nil {
		return err
	}
	kept := keptCode(all)
	runtime.GOMAXPROCS(1)
	debug.FreeOSMemory()
	start := time.Now().Truncate(*period).Add(*period)
	time.Sleep(time.Until(start))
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
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	count, began := 0, processorTime()
	for ; time.Since(start) < *period; count += len(all) {
		for _, b := range all {
			if err := b.replay(ctx, kept, calls); err != nil {
				return err
			}
		}
	}
	took := processorTime() - began
	runtime.ReadMemStats(&after)
	fmt.Printf("%s: %d µs, %d KB allocated\n", *role, took.Microseconds()/int64(count), int(after.TotalAlloc-before.TotalAlloc)/count>>10)
	return nil
}

func main() {
	flag.Parse()
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}
