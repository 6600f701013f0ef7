// Command stockdht prints the latency of a trace on Tracewell beside that on
// go-libp2p-kad-dht, by its usual client and by its full-table one, with as many peers, at the same addresses of one wan
// model. It keeps each side's samples, and plots all that it has kept.
//
//	go run . -peers 1000
//
// journal/stock-dht.md has the method.
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/larchain/tracewell/experiments/simkit"
)

var (
	peers = flag.Int("peers", 1000, "peers in each network")
	seed  = flag.Uint64("seed", 1, "seeds the wan model and every random choice")
	out   = flag.String("out", "results", "the folder for samples")
	plot  = flag.String("plot", "../../docs/images/latency.svg", "where the plot goes")
	large = flag.Int("large", 2000, "with more peers, the stock side takes the real clock and a quiet machine, and Tracewell too starts with full tables and disks")
	sides = flag.String("sides", "tracewell,stock,fullrt", "the sides to run now; earlier samples stand in for the rest")

	blocks   = flag.Uint64("blocks", 500, "tracewell: blocks stored")
	clients  = flag.Int("clients", 3000, "tracewell: clients")
	rate     = flag.Float64("rate", 400, "tracewell: requests a second")
	duration = flag.Duration("duration", 30*time.Second, "tracewell: how long requests are sent")

	traces = flag.Int("traces", 3000, "stock: traces, each by a new client")
)

// sideVariable names the side that a child process runs. Each has a process of
// its own, as either can take tens of gigabytes.
const sideVariable = "STOCKDHT_SIDE"

func main() {
	log.SetFlags(log.Ltime)
	flag.Parse()
	check(os.MkdirAll(*out, 0o755))
	switch side := os.Getenv(sideVariable); side {
	case tracewellSide:
		simkit.Main(func(t *testing.T) { simkit.Simulate(t, runTracewell).save() })
	case stockSide, fullSide:
		if *peers > *large {
			runStock(side, false)
		}
		simkit.Main(func(t *testing.T) { simkit.Simulate(t, func() (any, error) { runStock(side, true); return nil, nil }) })
	case "":
		compare()
	default:
		log.Fatalf("there is no side %q: use %s, %s or %s", side, tracewellSide, stockSide, fullSide)
	}
}

func compare() {
	for _, side := range strings.FieldsFunc(*sides, func(r rune) bool { return r == ',' }) {
		child := exec.Command(must(os.Executable()), os.Args[1:]...)
		child.Env, child.Stdout, child.Stderr = append(os.Environ(), sideVariable+"="+side), os.Stderr, os.Stderr
		check(child.Run())
	}
	var sizes []comparison
	for _, path := range must(filepath.Glob(filepath.Join(*out, "*-"+tracewellSide+".json"))) {
		c := comparison{ours: must(load(path))}
		for _, side := range []string{fullSide, stockSide} {
			if theirs, err := load(samplesPath(side, c.ours.Peers)); err == nil {
				c.others = append(c.others, theirs)
				fmt.Println(pair{c.ours, theirs})
			}
		}
		if len(c.others) > 0 {
			sizes = append(sizes, c)
		}
	}
	if len(sizes) > 0 {
		check(os.WriteFile(*plot, draw(sizes), 0o644))
	}
}

// check ends the measurement, which has no use for a failed step.
func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}
