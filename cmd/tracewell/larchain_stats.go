package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"text/tabwriter"

	"github.com/larchain/tracewell/internal/node/archive"
	"github.com/larchain/tracewell/internal/storage/disk"
)

type larchainStatsCmd struct {
	Ledger ledgerFlags `embed:""`
	JSON   bool        `help:"Print JSON."`
}

func (c *larchainStatsCmd) Validate() error { return c.Ledger.validate() }

func (c *larchainStatsCmd) Run(ctx context.Context) error {
	set, stop := c.Ledger.startProgress()
	s, err := archive.Measure(ctx, c.Ledger.config(), c.Ledger.Blocks, set)
	if stop(); err != nil {
		return err
	}
	if c.JSON {
		return json.NewEncoder(os.Stdout).Encode(s)
	}
	blocks := float64(max(s.Blocks, 1))
	size := func(n int) string {
		return fmt.Sprintf("%v, %v a block", disk.Bytes(n), disk.Bytes(float64(n)/blocks))
	}
	w := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintf(w, "blocks\t%d, %d empty, %.1f%% hot\n", s.Blocks, s.EmptyBlocks, 100*s.HotShare)
	fmt.Fprintf(w, "transactions\t%d, %.1f a block\n", s.Transactions, float64(s.Transactions)/blocks)
	fmt.Fprintf(w, "witnesses\t%s\n", size(s.WitnessBytes))
	fmt.Fprintf(w, "  of that, code\t%v in %d contracts\n", disk.Bytes(s.CodeBytes), s.Codes)
	fmt.Fprintf(w, "with code inlined\t%s\n", size(s.InlinedBytes))
	fmt.Fprintf(w, "  the largest\t%v\n", disk.Bytes(s.LargestBytes))
	fmt.Fprintf(w, "headers and transactions\t%s\n", size(s.BlockBytes))
	fmt.Fprintf(w, "root\t%v\nstate root\t%v\n", s.Root, s.StateRoot)
	return w.Flush()
}
