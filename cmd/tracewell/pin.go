package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/larchain/tracewell/internal/bridge"
	"github.com/larchain/tracewell/internal/chains"
	"github.com/larchain/tracewell/internal/node/feed"
	"github.com/larchain/tracewell/internal/node/rootfile"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/storage/disk"
)

func init() {
	register("pin", "Renew a root file's pin, once the peers can link older blocks to it.", &pinCmd{})
}

type pinCmd struct {
	Root   string `required:"" env:"TRACEWELL_ROOT" type:"path" placeholder:"FILE" help:"The root file whose pin is to be renewed. It is replaced in one step."`
	Source string `required:"" placeholder:"URL" help:"The archive node whose newest checkpoint becomes the pin."`
}

func (c *pinCmd) Run(ctx context.Context) error {
	old, err := chains.LoadRoot(c.Root)
	if err != nil {
		return err
	}
	source := feed.NewRemote(c.Source)
	defer source.Close()
	next, err := old.Renew(ctx, source)
	if err != nil {
		return fmt.Errorf("%s is unchanged: reading the newest checkpoint: %w", c.Root, err)
	}
	if err := publishPin(ctx, old, next, source); errors.Is(err, bridge.ErrFewHosts) {
		return fmt.Errorf("%s is unchanged: %w. Check that its peers run, and have been upgraded", c.Root, err)
	} else if err != nil {
		return fmt.Errorf("%s is unchanged: %w", c.Root, err)
	}
	if err := rootfile.Replace(c.Root, old, next); err != nil {
		return err
	}
	_, err = fmt.Printf("%s now pins block %d, and the peers have the link from block %d.\n", c.Root, next.Anchor().Size()-1, old.Anchor().Size()-1)
	return err
}

// publishPin runs [bridge.PublishPin] in a folder that it removes afterwards.
func publishPin(ctx context.Context, old, next *history.Root, source bridge.Source) error {
	dir, err := os.MkdirTemp("", "tracewell-pin-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	folder, err := disk.Open(dir)
	if err != nil {
		return err
	}
	defer folder.Close()
	cfg := bridge.Config{Root: next, FS: folder, Sources: []bridge.Node{{Source: source}}}
	if cfg.Conn, err = transport.Listen(":0"); err != nil {
		return err
	}
	if cfg.Stranger, err = transport.Listen(":0"); err != nil {
		return errors.Join(err, cfg.Conn.Close())
	}
	return bridge.PublishPin(ctx, cfg, old.Anchor())
}
