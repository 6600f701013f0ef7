//go:build unix

package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/larchain/tracewell/internal/lab"
	"github.com/larchain/tracewell/internal/lab/generate"
	"github.com/larchain/tracewell/internal/lab/report"
	"github.com/larchain/tracewell/internal/lab/workload"
)

func init() { register("lab", "Measure a network under load, faults and liars.", &labCmd{}) }

type labCmd struct {
	Run       labRunCmd       `cmd:"" help:"Run a workload on real processes, and check that every promise holds."`
	Generate  labGenerateCmd  `cmd:"" help:"Write the reference workload, or a variant of it."`
	Machine   labMachineCmd   `cmd:"" help:"Run one machine's part of a workload that several share."`
	Start     labStartCmd     `cmd:"" help:"Tell a machine when the traffic begins."`
	Stop      labStopCmd      `cmd:"" help:"Have a machine write its profiles and end."`
	Reference labReferenceCmd `cmd:"" help:"Work out the true answers to a workload, for a merge."`
	Collect   labCollectCmd   `cmd:"" help:"Say how a machine stands, and write a small record of what it has seen."`
	Merge     labMergeCmd     `cmd:"" help:"Check the machines' records against the reference, and write one report."`

	Child         labChildCmd     `cmd:"" hidden:""`
	DishonestPeer labDishonestCmd `cmd:"" hidden:""`
}

type labRunCmd struct {
	Workload string  `arg:"" type:"path" name:"workload-dir" help:"A folder with scenario.json and requests.jsonl."`
	Out      string  `required:"" type:"path" placeholder:"DIR" help:"Where the history and the report go, and the peers' data during the run."`
	Seed     *uint64 `placeholder:"N" help:"Use this seed in place of the scenario's."`
}

func (c *labRunCmd) Run(ctx context.Context) error {
	w, err := workload.Load(c.Workload)
	if err != nil {
		return err
	}
	if c.Seed != nil {
		w.Seed = *c.Seed
	}
	command, err := labChildCommand()
	if err != nil {
		return err
	}
	r, err := lab.RunProcesses(ctx, w, command, c.Out, slog.New(slog.NewTextHandler(os.Stderr, nil)))
	if errors.Is(err, context.Canceled) {
		return fmt.Errorf("interrupted, with no report: the history so far is in %s", c.Out)
	} else if err != nil {
		return err
	}
	return verdict(r, c.Out)
}

func labChildCommand() ([]string, error) {
	self, err := os.Executable()
	return []string{self, "lab", "child"}, err
}

// verdict shows a report, and fails if a promise was broken.
func verdict(r *report.Report, out string) error {
	r.Summarize(os.Stdout)
	if len(r.Broken) > 0 {
		return fmt.Errorf("not every promise held: see %s", filepath.Join(out, lab.ReportFile))
	}
	return nil
}

type labGenerateCmd struct {
	Out      string `required:"" type:"path" placeholder:"DIR" help:"The folder to write."`
	Scenario string `type:"path" placeholder:"FILE" help:"Write requests for this scenario.json, and ignore the flags for the network."`

	Seed          uint64             `group:"Network" default:"1" help:"Seeds the ledger and every random choice."`
	Peers         int                `group:"Network" default:"500" help:"Peers at the start."`
	PeersPerHost  int                `group:"Network" default:"4" help:"Peers that share a host."`
	Blocks        uint64             `group:"Network" default:"10000" help:"Blocks stored before the traffic."`
	BlockScale    float64            `group:"Network" default:"1" help:"Multiplies the transactions in a block."`
	StateScale    float64            `group:"Network" default:"1" help:"Multiplies the accounts and contracts."`
	BlockInterval time.Duration      `group:"Network" help:"Keep the chain growing at this pace."`
	Network       string             `group:"Network" default:"wan" help:"lan, wan or cities."`
	Dishonest     float64            `group:"Network" default:"0.2" help:"Share of dishonest peers, split among the six behaviours."`
	As            workload.Behaviour `group:"Network" placeholder:"BEHAVIOUR" help:"Give every dishonest peer this one behaviour."`
	Churn         float64            `group:"Network" default:"1" help:"Share of hosts that leave in an hour."`
	ChurnShape    float64            `group:"Network" default:"1" help:"The Weibull shape of hosts' lifetimes."`
	HeadStart     time.Duration      `group:"Network" help:"For a simulation: peers start with full tables and disks, and run for this long before the traffic."`
	Uplink        float64            `group:"Network" placeholder:"MBIT" help:"Have every peer send at this many Mbit/s."`
	Mobile        float64            `group:"Network" help:"Share of clients on mobile lines."`
	ClientAge     time.Duration      `group:"Network" help:"How long each client has run before the traffic."`
	Settle        time.Duration      `group:"Network" default:"1m" help:"The longest wait for repair before the sweep."`
	NoMirrors     bool               `group:"Network" help:"Peers keep no mirrors."`
	Tight         bool               `group:"Network" help:"Peers offer under twice the room that 8 copies need."`

	Variant     string        `group:"Traffic" default:"reference" enum:"reference,mass-death,hot,auditor,overload,state" help:"One of ${enum}."`
	Clients     int           `group:"Traffic" default:"10000" help:"Light clients."`
	Rate        float64       `group:"Traffic" default:"500" help:"Requests a second, from all clients together."`
	Duration    time.Duration `group:"Traffic" default:"3m" help:"How long requests are sent. The first sixth is the warm-up."`
	AuditorRate float64       `group:"Traffic" default:"30" help:"Whole blocks a second that the auditor asks for."`
}

func (c *labGenerateCmd) Run() error {
	scenario, err := c.scenario()
	if err != nil {
		return err
	}
	w, err := generate.Workload(scenario, generate.Traffic{
		Variant: generate.Variant(c.Variant), Clients: c.Clients, Rate: c.Rate, Duration: c.Duration, AuditorRate: c.AuditorRate,
	})
	if err != nil {
		return codedError{err, exitUsage}
	}
	return w.Save(c.Out)
}

func (c *labGenerateCmd) scenario() (workload.Scenario, error) {
	if c.Scenario != "" {
		return workload.LoadScenario(c.Scenario)
	}
	s := workload.DefaultScenario()
	s.Seed, s.Peers, s.PeersPerHost, s.Network = c.Seed, c.Peers, c.PeersPerHost, workload.Network(c.Network)
	s.Blocks, s.BlockScale, s.StateScale = c.Blocks, c.BlockScale, c.StateScale
	s.BlockIntervalMS = float64(c.BlockInterval) / float64(time.Millisecond)
	s.Dishonest, s.ChurnPerHour = generate.EvenShares(c.Dishonest), c.Churn
	s.Warmup = workload.Seconds(c.Duration.Seconds() / 6)
	s.NoMirrors = c.NoMirrors
	s.ChurnShape, s.MobileClients, s.ClientAge = workload.Shape(c.ChurnShape), c.Mobile, workload.Seconds(c.ClientAge.Seconds())
	s.HeadStart, s.LoadSettle = c.HeadStart > 0, workload.Seconds(c.HeadStart.Seconds())
	s.Settle, s.UplinkMbit = workload.Seconds(c.Settle.Seconds()), c.Uplink
	if c.As != "" {
		s.Dishonest = workload.Shares{c.As: c.Dishonest}
	}
	if c.Tight {
		s.CapacityMB = generate.TightCapacity(s)
	}
	return s, nil
}
