package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/larchain/tracewell/internal/compare"
	"github.com/larchain/tracewell/internal/evidence"
	"github.com/larchain/tracewell/internal/light"
	"github.com/larchain/tracewell/internal/query"
)

func init() { register("verify", "Check an evidence file offline, and print its trace.", &verifyCmd{}) }

type verifyCmd struct {
	Evidence string `arg:"" type:"path" help:"A file from 'tracewell trace --evidence' or the gateway's page."`

	Root    rootFlag    `embed:""`
	Output  outputFlags `embed:""`
	Compare string      `type:"path" placeholder:"FILE" help:"Name the first frame where this trace, from another provider, differs. Exits 1 if one does."`
}

func (c *verifyCmd) Run(ctx context.Context) error { return withExitCode(c.run(ctx)) }

func (c *verifyCmd) run(ctx context.Context) (err error) {
	var claim compare.Claim
	if c.Compare != "" {
		if claim, err = compare.Load(c.Compare); err != nil {
			return err
		}
		if c.Output.Tracer == "" && c.Output.TracerConfig == "" {
			c.Output.Tracer, c.Output.TracerConfig = claim.Tracer()
		}
	}
	out, err := c.Output.prepare()
	if err != nil {
		return err
	}
	root, against, err := c.Root.load()
	if err != nil {
		return err
	}
	file, err := readEvidence(c.Evidence)
	if err != nil {
		return err
	}
	result, err := light.Verify(root, file)
	if err != nil {
		return err
	}
	if c.Compare == "" {
		return out.print(ctx, result, against)
	}
	report, err := claim.Compare(ctx, result, out.tracer)
	if err != nil {
		return err
	}
	return c.report(result, against, out.label, report)
}

func readEvidence(path string) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return io.ReadAll(io.LimitReader(f, evidence.MaxSize+1))
}

func (c *verifyCmd) report(r *query.Result, against, tracer string, report compare.Report) (err error) {
	d := report.Difference
	if c.Output.JSON {
		err = json.NewEncoder(os.Stdout).Encode(map[string]any{"tracer": tracer, "equal": d == nil, "difference": d, "not_compared": append([]string{}, report.NotCompared...)})
	} else {
		fmt.Printf("Verified     %v against %s\nCompared     %s, as %s\n", r, against, c.Compare, tracer)
		switch {
		case d != nil:
			_, err = fmt.Printf("Differs at   %s\n  verified   %s\n  claimed    %s\n", d.Where, d.Verified, d.Claimed)
		case len(report.NotCompared) > 0:
			_, err = fmt.Printf("Result       the traces are equal in all that was compared\nNot compared %s\n", strings.Join(report.NotCompared, "\n             "))
		default:
			_, err = fmt.Println("Result       the traces are equal")
		}
	}
	if err == nil && d != nil {
		return errors.New("the other trace differs from the verified one")
	}
	return err
}
