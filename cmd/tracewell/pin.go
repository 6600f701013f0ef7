package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/larchain/tracewell/internal/larchain/bundle"
	"github.com/larchain/tracewell/internal/node/archive"
	"github.com/larchain/tracewell/internal/overlay/logsync"
	"github.com/larchain/tracewell/internal/overlay/transport"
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
	old, err := bundle.LoadRoot(c.Root)
	if err != nil {
		return err
	}
	source := archive.NewRemote(c.Source)
	defer source.Close()
	next, err := old.Renew(ctx, source)
	if err != nil {
		return fmt.Errorf("%s is unchanged: reading the newest checkpoint: %w", c.Root, err)
	}
	conn, err := transport.Listen(":0")
	if err != nil {
		return err
	}
	if err := logsync.PublishPin(ctx, conn, old, next, source); errors.Is(err, logsync.ErrFewKeepers) {
		return fmt.Errorf("%s is unchanged: %w. Check that its peers run, and have been upgraded", c.Root, err)
	} else if err != nil {
		return fmt.Errorf("%s is unchanged: %w", c.Root, err)
	}
	if err := disk.Publish(c.Root, next.Marshal()); err != nil {
		return err
	}
	_, err = fmt.Printf("%s now pins block %d, and the peers have the link from block %d.\n", c.Root, next.Anchor().Size()-1, old.Anchor().Size()-1)
	return err
}
