package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/larchain/tracewell/internal/batch"
	"github.com/larchain/tracewell/internal/query"
)

func init() { register("trace", "Trace a transaction or blocks through the peers.", &traceCmd{}) }

type traceCmd struct {
	Target string `arg:"" optional:"" help:"A transaction's hash, BLOCK:INDEX, BLOCK, or the blocks FIRST..LAST."`

	Client   clientFlags   `embed:""`
	Output   outputFlags   `embed:""`
	Timeout  time.Duration `default:"10s" help:"Refuse a target that is not verified in this time."`
	Evidence string        `placeholder:"OUT" help:"Also write a file that 'tracewell verify' checks offline."`

	Hashes   string `group:"Many targets, to JSON lines" placeholder:"FILE" help:"Trace the hashes in this file."`
	Out      string `group:"Many targets, to JSON lines" placeholder:"FILE" help:"Write the lines here, not to standard output."`
	Resume   bool   `group:"Many targets, to JSON lines" help:"Add to --out only the targets that it lacks."`
	Parallel int    `group:"Many targets, to JSON lines" default:"24" help:"Targets to fetch at once."`

	target query.Target
	list   batch.List // empty for one target that is printed by itself
}

// Validate finds wrong usage before anything is opened.
func (c *traceCmd) Validate() (err error) {
	isRange := false
	switch {
	case (c.Target == "") == (c.Hashes == ""):
		return errors.New("give either a target (a transaction's hash, BLOCK:INDEX, BLOCK or FIRST..LAST) or --hashes FILE")
	case c.Resume && c.Out == "":
		return errors.New("--resume needs --out FILE")
	case c.Timeout <= 0:
		return errors.New("--timeout must be above zero")
	case c.Parallel < 1 || c.Parallel > 256:
		return errors.New("--parallel must be from 1 to 256")
	case c.Target != "":
		if c.list, isRange, err = batch.ParseRange(c.Target); !isRange {
			c.target, err = query.ParseTarget(c.Target)
		}
	}
	if c.Target != "" && !isRange && c.Out != "" {
		c.list = batch.One(c.target)
	}
	if err == nil && c.Evidence != "" && (c.list.Len > 0 || c.Hashes != "") {
		return errors.New("--evidence covers one transaction or one block, and does not go with a range, --hashes or --out")
	}
	return err
}

func (c *traceCmd) Run(ctx context.Context) error {
	out, err := c.Output.prepare()
	if err == nil && c.Hashes != "" {
		c.list, err = batch.LoadHashes(c.Hashes)
	}
	if err != nil {
		return err
	}
	client, against, err := c.Client.open()
	if err != nil {
		return err
	}
	defer closeClient(client)
	if c.list.Len > 0 {
		return withExitCode(c.many(ctx, query.Cached(client), out))
	}
	result, err := query.FindWithin(ctx, c.Timeout, client, c.target)
	if err == nil && c.Evidence != "" {
		err = writeEvidence(c.Evidence, result)
	}
	if err == nil {
		err = out.print(ctx, result, against)
	}
	return withExitCode(err)
}

func writeEvidence(path string, r *query.Result) error {
	file, err := r.Block.Evidence(r.Index)
	if err != nil {
		return err
	}
	return os.WriteFile(path, file, 0o666)
}

func (c *traceCmd) many(ctx context.Context, backend query.Backend, out *output) (err error) {
	job := batch.Job{Backend: backend, Tracer: out.tracer, Label: out.label, Parallel: c.Parallel, Timeout: c.Timeout}
	var lines io.WriteCloser = os.Stdout
	if c.Resume {
		lines, job.Done, err = batch.Resume(c.Out, job.Label)
	} else if c.Out != "" {
		lines, err = batch.Create(c.Out)
	}
	if err != nil {
		return err
	}
	// A bar would be torn by lines that go to the same terminal.
	progress := batch.NewProgress(os.Stderr, c.list.Len, isTerminal(os.Stderr) && (c.Out != "" || !isTerminal(os.Stdout)))
	job.Report = progress.Report
	err = errors.Join(job.Run(ctx, c.list, lines), lines.Close())
	err = progress.Finish(err)
	if err != nil && c.Out != "" {
		return fmt.Errorf("%w\nThe same command with --resume adds what %s lacks", err, c.Out)
	}
	return err
}
