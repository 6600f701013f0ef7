// Command overload plots goodput and p99 against offered load, from a tenth of
// a network's capacity to ten times, and checks every answer.
//
//	go run ./overload                # both limits
//	go run ./overload run1 run2      # only plot the histories in these folders
//
// With "cpu" as the limit, 12 real peers share one core. With "uplinks", 48 simulated peers send at
// 5 Mbit/s each. The peers remember the keys of their 1,000 clients, which those of a large network
// cannot: strangers.patch has them agree on one for every call.
// For other networks, `tracewell lab generate --variant overload` writes the workload.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/larchain/tracewell/experiments/simkit"
	"github.com/larchain/tracewell/internal/lab"
	"github.com/larchain/tracewell/internal/lab/generate"
	"github.com/larchain/tracewell/internal/lab/report"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/lab/world"
	"github.com/larchain/tracewell/internal/overlay/host"
)

var (
	limits     = flag.String("limits", "cpu,uplinks", "the runs to make")
	cpuRate    = flag.Float64("cpu-capacity", 2700, "about how many traces a second one core of peers serves")
	uplinkRate = flag.Float64("uplinks-capacity", 260, "likewise for the 48 uplinks")
	coreShare  = flag.Float64("core-share", 1, "the share of their core that the peers get, so that a small machine can offer ten times their capacity; under 1 needs root")
	clients    = flag.Int("clients", 1000, "how many ask; a peer remembers the keys of 1,024 to 2,048")
	program    = flag.String("program", "", "another build of tracewell to measure with the cpu as the limit, such as the first release")
	step       = flag.Duration("step", 20*time.Second, "how long each load lasts")
	kill       = flag.Float64("kill", 0, "the share of hosts that die as the load reaches 3 times capacity")
	seed       = flag.Uint64("seed", 1, "seeds the ledger and the requests")
	out        = flag.String("out", filepath.Join(os.TempDir(), "tracewell-overload"), "the folder for histories and reports")
	plot       = flag.String("plot", "../docs/images/overload.svg", "where the plot goes")
)

// roleVariable names what a process that this one has started is to do.
const roleVariable = "OVERLOAD_ROLE"

func main() {
	flag.Parse()
	logger := slog.New(slog.NewTextHandler(os.Stderr, nil))
	switch role := os.Getenv(roleVariable); role {
	case "":
		compare()
	case "peer":
		host.TuneRuntime()
		check(world.ServeChild(os.Stdin, os.Stdout, logger))
	case "lab":
		peer := []string{"env", roleVariable + "=peer", must(os.Executable())}
		must(lab.RunProcesses(context.Background(), must(workload.Load(flag.Arg(0))), peer, flag.Arg(1), logger)).Summarize(os.Stderr)
	case "cpu":
		w, dir, run := staircase(*cpuRate, func(s *workload.Scenario) { s.Peers = 12 }), filepath.Join(*out, "workload"), filepath.Join(*out, role)
		command := []string{"env", roleVariable + "=lab", must(os.Executable()), dir, run}
		if *program != "" {
			command, w.Overloaded = []string{*program, "lab", "run", dir, "--out", run}, false // the first release has no such field
		}
		check(w.Save(dir))
		runOnOneCore(command)
	case "uplinks":
		w := staircase(*uplinkRate, func(s *workload.Scenario) { s.Peers, s.Network, s.UplinkMbit = 48, workload.WAN, 5 })
		simkit.Main(func(t *testing.T) {
			simkit.Simulate(t, func() (*report.Report, error) {
				place := world.NewSim(*seed, time.Millisecond, slog.New(slog.DiscardHandler))
				return lab.Run(context.Background(), w, place, filepath.Join(*out, role), logger)
			}).Summarize(os.Stderr)
		})
	default:
		log.Fatalf("there is no limit %q: use cpu or uplinks", role)
	}
}

func staircase(capacity float64, network func(*workload.Scenario)) *workload.Workload {
	// The warm-up outlasts the audits that follow a load, in which every peer replays a block of every other. Nearly all clients ask in it.
	warmup := max(20*time.Second, time.Duration(10*float64(*clients)/capacity)*time.Second)
	s := workload.DefaultScenario()
	s.Seed, s.Blocks, s.Settle, s.Warmup = *seed, 500, 0, workload.Seconds(warmup.Seconds())
	if network(&s); *kill > 0 {
		at := workload.Seconds((warmup + *step*generate.ThreefoldStep).Seconds())
		s.Events = []workload.Event{{At: at, Do: workload.Kill, Share: *kill}}
	}
	duration := warmup + *step*time.Duration(len(generate.OverloadSteps))
	return must(generate.Workload(s, generate.Traffic{Variant: generate.Overload, Clients: *clients, Rate: capacity, Duration: duration}))
}

func compare() {
	runs := flag.Args()
	if len(runs) == 0 {
		for limit := range strings.SplitSeq(*limits, ",") {
			child := exec.Command(must(os.Executable()), os.Args[1:]...)
			child.Env, child.Stdout, child.Stderr = append(os.Environ(), roleVariable+"="+limit), os.Stderr, os.Stderr
			check(child.Run())
			runs = append(runs, filepath.Join(*out, limit))
		}
	}
	var curves []curve
	for _, run := range runs {
		curves = append(curves, must(readCurve(run)))
		fmt.Println(curves[len(curves)-1])
	}
	check(os.WriteFile(*plot, draw(curves), 0o644))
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
