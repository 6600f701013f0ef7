// Command seeds looks for a seed on which a simulated test fails, and repeats that failure.
//
//	go run ./test/seeds -n 200 ./internal/overlay/membership TestAPartitionMultipliesNoPackets
//	go run ./test/seeds -from 57 -n 1 -v ./internal/overlay/membership TestAPartitionMultipliesNoPackets
//
// testing/synctest fixes only the clock. This builds the test on a runtime whose seed also fixes the order of goroutines,
// selects and maps, and the global random numbers. Keys from crypto/rand stay free, so a test that makes some may not repeat.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/larchain/tracewell/internal/lab/simruntime"
)

var (
	from    = flag.Int("from", 1, "the first seed")
	count   = flag.Int("n", 20, "how many seeds to try")
	verbose = flag.Bool("v", false, "print the output of passing runs too")
)

func main() {
	if flag.Parse(); flag.NArg() != 2 {
		fmt.Fprintln(os.Stderr, "usage: seeds [-from SEED] [-n COUNT] [-v] FOLDER TEST")
		os.Exit(2)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := run(ctx, flag.Arg(0), flag.Arg(1))
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, "seeds:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, folder, test string) error {
	dir, err := os.MkdirTemp("", "seeds")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	overlay, err := simruntime.Overlay(ctx, dir, true)
	if err != nil {
		return err
	}
	binary, pattern := filepath.Join(dir, "test"), "^"+test+"$"
	if out, err := exec.CommandContext(ctx, "go", "test", "-overlay", overlay, "-vet=off", "-tags", "open", "-c", "-o", binary, folder).CombinedOutput(); err != nil {
		return fmt.Errorf("building the test: %w\n%s", err, out)
	}
	if listed, err := exec.CommandContext(ctx, binary, "-test.list", pattern).Output(); err != nil || len(listed) == 0 {
		return errors.Join(fmt.Errorf("%s has no %s", folder, test), err)
	}
	var failed atomic.Int64
	var runs errgroup.Group
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *from; seed < *from+*count; seed++ {
		runs.Go(func() error {
			cmd := exec.CommandContext(ctx, binary, "-test.run", pattern, "-test.v", "-test.parallel", "1")
			cmd.Dir, cmd.Env = folder, append(os.Environ(), "GOMAXPROCS=1", fmt.Sprint(simruntime.SeedVariable, "=", seed))
			if out, err := cmd.CombinedOutput(); err != nil && ctx.Err() == nil {
				failed.Add(1)
				fmt.Printf("seed %d fails:\n%s", seed, out)
			} else if *verbose {
				fmt.Printf("seed %d:\n%s", seed, out)
			}
			return ctx.Err()
		})
	}
	if err := runs.Wait(); err != nil {
		return err
	}
	if failed.Load() > 0 {
		return fmt.Errorf("%d of %d seeds fail", failed.Load(), *count)
	}
	fmt.Printf("all %d seeds pass\n", *count)
	return nil
}
