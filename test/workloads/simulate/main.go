// Command simulate runs workloads on a simulated clock, as `go test -run Simulate` does, and takes
// the same flags. It builds the test on a copy of Go's runtime that suits large simulations.
//
//	go run ./test/workloads/simulate -workload small/liars -seeds 3
//	go run ./test/workloads/simulate -repeatable -workload small/liars
//
// With -repeatable a seed nearly always gives the same run, on one core. With -o FILE first it only builds.
// journal/simulator.md has the reasons and the gains.
package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"slices"

	"github.com/larchain/tracewell/internal/lab/simruntime"
)

const tests = "github.com/larchain/tracewell/test/workloads"

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := run(ctx, os.Args[1:])
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, "simulate:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, args []string) error {
	dir, err := os.MkdirTemp("", "simulate")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	repeatable := slices.Contains(args, "-repeatable")
	overlay, err := simruntime.Overlay(ctx, dir, repeatable)
	if err != nil {
		return err
	}
	test := []string{"test", "-overlay", overlay, "-vet=off", tests}
	if repeatable {
		test = append(test, "-exec", "env GOMAXPROCS=1")
	}
	if len(args) >= 2 && args[0] == "-o" {
		test = append(test, "-c", "-o", args[1])
	} else {
		test = append(append(test, "-run", "^TestSimulate$", "-v", "-count=1", "-timeout=0", "-args"), args...)
	}
	cmd := exec.CommandContext(ctx, "go", test...)
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	return cmd.Run()
}
