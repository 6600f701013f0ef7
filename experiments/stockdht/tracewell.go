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
	labnode "github.com/larchain/tracewell/internal/lab/node"
	"github.com/larchain/tracewell/internal/lab/plan"
	"github.com/larchain/tracewell/internal/lab/record"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/lab/world"
	"github.com/larchain/tracewell/internal/routing"
	"github.com/larchain/tracewell/internal/transport"
)

const (
	dishonestShare = 0.2
	churnPerHour   = 0.15
	warmup         = 5 * time.Second
	// loadSettle starts the traffic while repair is still making the last copies.
	loadSettle = 15 * time.Second
)

// scenario is the network of both sides. The stock side takes only its addresses.
func scenario() workload.Scenario {
	s := workload.DefaultScenario()
	s.Seed, s.Peers, s.Blocks, s.Network = *seed, *peers, *blocks, workload.WAN
	s.Dishonest, s.ChurnPerHour = generate.EvenShares(dishonestShare), churnPerHour
	s.LoadSettle = workload.Seconds(loadSettle.Seconds())
	s.Warmup, s.Settle = workload.Seconds(warmup.Seconds()), 1
	return s
}

// A converged world starts the first peers with each other in their tables.
// Those that churn brings in join from the root file.
type converged struct {
	world.World
	everyone []transport.Contact
}

func converge(place world.World, p *plan.Plan) converged {
	c := converged{World: place}
	for i, peer := range p.Cast[:p.Peers] {
		c.everyone = append(c.everyone, labnode.Spec{Peer: peer, Key: p.Key(i)}.Contact())
	}
	routing.SortByDistance(c.everyone, 0)
	return c
}

func (c converged) Start(spec labnode.Spec) (world.Peer, error) {
	if spec.Index < len(c.everyone) {
		spec.Known = c.everyone
	}
	return c.World.Start(spec)
}

// runTracewell runs the lab's simulation: a bridge stores the blocks, and every answer is checked.
func runTracewell() (samples, error) {
	w, err := generate.Workload(scenario(), generate.Traffic{Variant: generate.Reference, Clients: *clients, Rate: *rate, Duration: *duration})
	if err != nil {
		return samples{}, err
	}
	dir, err := os.MkdirTemp("", "stockdht")
	if err != nil {
		return samples{}, err
	}
	log.Printf("the lab's history and report go in %s", dir)
	var place world.World = world.NewSim(*seed, time.Millisecond, slog.New(slog.DiscardHandler))
	tables := "peers join from the root file"
	if *peers > *large {
		place, tables = converge(place, plan.Make(w)), "peers' tables start converged"
	}
	report, err := lab.Run(context.Background(), w, place, dir, slog.New(slog.NewTextHandler(os.Stderr, nil)))
	if err != nil {
		return samples{}, err
	}
	report.Summarize(os.Stderr)
	s := samples{Side: tracewellSide, Peers: *peers, Seed: *seed, Method: fmt.Sprintf(
		"the product on a simulated clock, where CPU is free; %s; a bridge stores "+
			"%d blocks, code included; %d clients that start from the root file, %v requests/s for %v; "+
			"%v%% dishonest, %v%% churn an hour; %d answers checked, %d wrong, %d promises broken",
		tables, *blocks, *clients, *rate, *duration, 100*dishonestShare, 100*churnPerHour, report.Checked, report.Wrong, len(report.Broken))}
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
