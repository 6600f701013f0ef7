package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/larchain/tracewell/internal/node/archive"
	"github.com/larchain/tracewell/internal/node/rootfile"
	"github.com/larchain/tracewell/internal/storage/disk"
)

type larchainIndexCmd struct {
	Ledger ledgerFlags    `embed:""`
	Out    string         `required:"" type:"path" placeholder:"FILE" help:"Where to write the index."`
	Tables bool           `help:"Also build the tables from which clients read state, in the folder FILE.tables. They take 15 KB a block."`
	Root   rootfile.Flags `embed:""`
}

func (c *larchainIndexCmd) Validate() error {
	return errors.Join(c.Ledger.validate(), c.Root.Check())
}

func (c *larchainIndexCmd) Run(ctx context.Context) error {
	published, found, err := c.Root.Published()
	if found {
		err = c.Root.CheckRules(published)
		if pinned := published.Anchor().Size() - 1; pinned != c.Ledger.Blocks {
			err = c.Root.OtherNetwork(fmt.Sprintf("it needs --blocks %d", pinned))
		} else if c.Tables {
			err = c.Root.OtherNetwork("the keys that signed it were not kept, and --tables needs them")
		}
	}
	if err != nil {
		return err
	}
	if info, err := os.Stat(c.Out); err == nil && info.Mode().IsRegular() && info.Size() > 0 {
		if _, err := archive.LoadIndex(c.Out); err != nil {
			return fmt.Errorf("--out replaces only an index, so remove that file or choose another name: %w", err)
		}
	}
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
	if found && index.Adopt(published) != nil {
		return c.Root.OtherNetwork("it pins another history; check --seed and the scales")
	}
	if c.Tables {
		if err := c.buildTables(ctx, index); err != nil {
			return err
		}
	}
	if err := disk.Publish(c.Out, index.Marshal()); err != nil {
		return err
	}
	return c.Root.Publish("", *index.Root(c.Root.ShardBits, c.Root.HostRule(nil), nil), published)
}

// tablesSuffix turns the path of an index's file into that of its tables' folder.
const tablesSuffix = ".tables"

func (c *larchainIndexCmd) buildTables(ctx context.Context, index *archive.Index) error {
	folder, err := disk.Open(c.Out + tablesSuffix)
	if err != nil {
		return err
	}
	defer folder.Close()
	set, stop := c.Ledger.startProgress()
	defer stop()
	return index.BuildTables(ctx, folder, set)
}
