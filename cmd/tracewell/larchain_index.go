package main

import (
	"context"
	"errors"
	"os"

	"github.com/larchain/tracewell/internal/larchain/archive"
)

type larchainIndexCmd struct {
	Ledger ledgerFlags `embed:""`
	Out    string      `required:"" type:"path" placeholder:"FILE" help:"Where to write the index."`
	Root   rootFlags   `embed:""`
}

func (c *larchainIndexCmd) Validate() error {
	return errors.Join(c.Ledger.validate(), c.Root.validate())
}

func (c *larchainIndexCmd) Run(ctx context.Context) error {
	// A path that cannot be written should show now, and an old index should outlast a run that fails.
	out, err := os.OpenFile(c.Out, os.O_WRONLY|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	if err := out.Close(); err != nil {
		return err
	}
	set, stop := c.Ledger.startProgress()
	index, err := archive.BuildIndex(ctx, c.Ledger.config(), c.Ledger.Blocks, set)
	if stop(); err != nil {
		return err
	}
	if err := os.WriteFile(c.Out, index.Marshal(), 0o644); err != nil {
		return err
	}
	return c.Root.write(index.Root(c.Root.ShardBits, c.Root.Hosts, c.Root.Bootstrap))
}
