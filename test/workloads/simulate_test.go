package workloads

import (
	"bytes"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab"
	"github.com/larchain/tracewell/internal/lab/report"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/lab/world"
)

// usual is what every `go test` simulates. The other crowds take minutes each.
const usual = "small/*,aimed/*,crowd/deny-locator"

var (
	pattern    = flag.String("workload", usual, "folders to simulate: patterns with commas between, absolute or relative to test/workloads/")
	seeds      = flag.Int("seeds", 1, "how many seeds to run, counting up from the first")
	seed       = flag.Uint64("seed", 0, "the first seed, in place of each scenario's")
	tick       = flag.Duration("tick", time.Millisecond, "packets arrive on whole ticks: a longer one is faster, and adds to every delay")
	repeatable = flag.Bool("repeatable", false, "seed the keys and nonces too, and run one at a time: for ./simulate, which does the rest")
	out        = flag.String("out", "", "keep each run's history, report and log below this folder")
)

// TestSimulate runs workloads on a simulated clock, network and disk.
func TestSimulate(t *testing.T) {
	if !*repeatable {
		t.Parallel()
	}
	for _, dir := range folders(t, *pattern) {
		for i := range uint64(*seeds) {
			w := load(t, dir)
			if *seed != 0 {
				w.Seed = *seed
			}
			w.Seed += i
			name := fmt.Sprintf("%s-seed-%d", filepath.Base(dir), w.Seed)
			t.Run(name, func(t *testing.T) {
				if *repeatable {
					cryptotest.SetGlobalRandom(t, w.Seed)
				} else {
					t.Parallel()
				}
				results := filepath.Join(*out, name)
				if *out == "" {
					results = t.TempDir()
				}
				synctest.Test(t, func(t *testing.T) {
					requireSound(t, simulate(t, w, results))
				})
			})
		}
	}
}

func simulate(t *testing.T, w *workload.Workload, results string) *report.Report {
	if err := os.MkdirAll(results, 0o755); err != nil {
		t.Fatal(err)
	}
	file, err := os.Create(filepath.Join(results, "log"))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	log := slog.New(slog.NewTextHandler(file, nil))
	r, err := lab.Run(t.Context(), w, world.NewSim(w.Seed, *tick, log), results, log)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

// requireSound fails on a broken promise or a missed target.
func requireSound(t *testing.T, r *report.Report) {
	t.Helper()
	var summary strings.Builder
	r.Summarize(&summary)
	t.Log("\n" + summary.String())
	if len(r.Broken)+len(r.Missed) > 0 {
		t.Errorf("seed %d: %d promises broken, %d targets missed", r.Seed, len(r.Broken), len(r.Missed))
	}
}

func TestASeedGivesTheSameRun(t *testing.T) {
	t.Parallel()
	binary := filepath.Join(t.TempDir(), "repeatable.test")
	goTool(t, "run", "./simulate", "-o", binary, "-repeatable")
	var histories [2][]byte
	for i := range histories {
		results := t.TempDir()
		cmd := exec.CommandContext(t.Context(), binary, "-test.run=^TestSimulate$", "-repeatable", "-workload=small/processes", "-seed=14", "-out", results)
		cmd.Env = append(os.Environ(), "GOMAXPROCS=1")
		if output, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, output)
		}
		histories[i] = readFile(t, filepath.Join(results, "processes-seed-14", lab.HistoryFile))
	}
	if !bytes.Equal(histories[0], histories[1]) {
		t.Error("two runs of one seed have different histories")
	}
}
