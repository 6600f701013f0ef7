package main

import (
	"context"
	"fmt"
	"log"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"time"

	"github.com/larchain/tracewell/internal/lab"
	"github.com/larchain/tracewell/internal/lab/generate"
	"github.com/larchain/tracewell/internal/lab/record"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/lab/world"
)

const (
	dishonestShare = 0.2
	churnPerHour   = 0.15
	warmup         = 5 * time.Second
	// loadSettle is short, so the traffic meets the first audits and the last copies.
	loadSettle = 5 * time.Second
)

// scenario is the network of both sides. The stock side takes its addresses, liars and deaths.
func scenario() workload.Scenario {
	s := workload.DefaultScenario()
	s.Seed, s.Peers, s.Blocks, s.Network = *seed, *peers, *blocks, workload.WAN
	s.Dishonest, s.ChurnPerHour = generate.EvenShares(dishonestShare), churnPerHour
	s.HeadStart, s.LoadSettle = *peers > *large, workload.Seconds(loadSettle.Seconds())
	s.Warmup, s.Settle = workload.Seconds(warmup.Seconds()), 1
	return s
}

func traffic() (*workload.Workload, error) {
	return generate.Workload(scenario(), generate.Traffic{Variant: generate.Reference, Clients: *clients, Rate: *rate, Duration: *duration})
}

// runTracewell runs the lab's simulation: a bridge stores the blocks, and every answer is checked.
func runTracewell() (samples, error) {
	w, err := traffic()
	if err != nil {
		return samples{}, err
	}
	dir, err := os.MkdirTemp("", "stockdht")
	if err != nil {
		return samples{}, err
	}
	log.Printf("the lab's history and report go in %s", dir)
	place := world.NewSim(*seed, time.Millisecond, slog.New(slog.DiscardHandler))
	start := "peers join from the root file, and a bridge stores the blocks"
	if w.HeadStart {
		start = "peers start with converged tables, and the blocks in place"
	}
	report, err := lab.Run(context.Background(), w, place, dir, slog.New(slog.NewTextHandler(os.Stderr, nil)))
	if err != nil {
		return samples{}, err
	}
	report.Summarize(os.Stderr)
	s := samples{Side: tracewellSide, Peers: *peers, Seed: *seed, Method: fmt.Sprintf(
		"the product on a simulated clock, where CPU is free; %s; "+
			"%d blocks, code included; %d clients that start from the root file, %v requests/s for %v; "+
			"%v%% dishonest, %v%% churn an hour; %d answers checked, %d wrong, %d promises broken",
		start, *blocks, *clients, *rate, *duration, 100*dishonestShare, 100*churnPerHour, report.Checked, report.Wrong, len(report.Broken))}
	return s, s.readHistory(filepath.Join(dir, lab.HistoryFile))
}

// readHistory takes the requests that the lab's report takes for its latency.
func (s *samples) readHistory(path string) error {
	history, err := os.Open(path)
	if err != nil {
		return err
	}
	defer history.Close()
	var from record.MS
	for e, err := range record.Read(history) {
		switch r := e.Request; {
		case err != nil:
			return err
		case e.Phase != nil && *e.Phase == record.Traffic:
			from = e.At + record.Millis(warmup)
		case e.Clients != nil:
			s.StateBytes = e.Clients.MaxStateBytes
		case r != nil && !r.Probe && r.Stored && r.By == workload.ByHash && r.Index >= 0 && r.Due >= from && !r.Repeat:
			latency := int(math.Round(float64(e.At - r.Due)))
			if r.Digest == "" {
				latency = failed
			}
			if r.First {
				s.First = append(s.First, latency)
			} else {
				s.Warm = append(s.Warm, latency)
			}
		}
	}
	return nil
}
