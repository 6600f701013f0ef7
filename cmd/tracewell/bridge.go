package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"time"

	"github.com/larchain/tracewell/internal/bridge"
	"github.com/larchain/tracewell/internal/disk"
	"github.com/larchain/tracewell/internal/host"
	"github.com/larchain/tracewell/internal/larchain/archive"
	"github.com/larchain/tracewell/internal/larchain/bundle"
	"github.com/larchain/tracewell/internal/progress"
	"github.com/larchain/tracewell/internal/transport"
)

func init() { register("bridge", "Publish an archive node's blocks to the peers.", &bridgeCmd{}) }

type bridgeCmd struct {
	Root   string  `required:"" env:"TRACEWELL_ROOT" type:"path" placeholder:"FILE" help:"The network's root file."`
	Data   string  `required:"" type:"path" placeholder:"DIR" help:"The folder for receipts and progress."`
	Source string  `required:"" type:"path" placeholder:"URL" help:"The archive node to read blocks from, or a file from \"larchain index\"."`
	From   uint64  `default:"1" placeholder:"N" help:"The first block to publish."`
	To     *uint64 `placeholder:"N" help:"The last block to publish, after which the bridge exits. Without it, the bridge follows the chain."`
	Listen string  `default:":0" placeholder:"HOST:PORT" help:"The UDP address from which peers fetch. Only peers that the bridge has called will call it."`
}

func (c *bridgeCmd) Validate() error {
	if first := max(c.From, 1); c.To != nil && *c.To < first {
		return fmt.Errorf("--to %d is before the first block, %d", *c.To, first)
	}
	return host.CheckAddress("--listen", c.Listen)
}

// isURL reports whether a source has a scheme or a port. A mistyped file's
// name has neither, and must not be looked up as a host's.
func isURL(source string) bool {
	authority, _, _ := strings.Cut(source, "/")
	return strings.Contains(source, "://") || host.CheckAddress("--source", authority) == nil
}

func (c *bridgeCmd) Run(ctx context.Context) error {
	root, err := bundle.LoadRoot(c.Root)
	if err != nil {
		return err
	}
	if len(root.Bootstrap) == 0 {
		return fmt.Errorf("%s lists no bootstrap address, so no peer can be found", c.Root)
	}
	folder, err := disk.Open(c.Data)
	if err != nil {
		return err
	}
	defer folder.Close()
	cfg := bridge.Config{
		Root: root, FS: folder, Verifier: bundle.Verifier{NoTraces: true},
		From: max(c.From, 1), To: *cmp.Or(c.To, new(uint64)), Logger: slog.Default(),
	}
	if !isURL(c.Source) {
		index, err := archive.LoadIndex(c.Source)
		if errors.Is(err, os.ErrNotExist) {
			return fmt.Errorf("%w; for an archive node, write a URL such as http://127.0.0.1:8546", err)
		} else if err != nil {
			return err
		}
		cfg.To = cmp.Or(cfg.To, index.Blocks())
		if cfg.Source, err = index.Open(ctx, cfg.From, cfg.To); err != nil {
			return err
		}
	} else {
		remote := archive.NewRemote(c.Source)
		defer remote.Close()
		cfg.Source = remote
	}
	if cfg.Conn, err = transport.Listen(strings.TrimSpace(c.Listen)); err != nil {
		return err
	}
	return runBridge(ctx, cfg)
}

func runBridge(ctx context.Context, cfg bridge.Config) error {
	b, err := bridge.Open(cfg)
	if err != nil {
		return err
	}
	done := make(chan error, 1)
	go func() { done <- b.Run(ctx) }()
	err = watchBridge(b, cfg, done)
	p := b.Progress()
	if last := cmp.Or(cfg.To, p.Final); last >= cfg.From && (err == nil || errors.Is(err, context.Canceled)) {
		fmt.Printf("stored %d of blocks %d to %d\n", p.Stored.Count(cfg.From, last), cfg.From, last)
	}
	switch {
	case !errors.Is(err, context.Canceled):
		return err
	case cfg.To != 0:
		return errors.New("interrupted; the same command carries on from here")
	}
	return nil
}

// watchBridge shows a bar for the backfill, and returns what done delivers.
func watchBridge(b *bridge.Bridge, cfg bridge.Config, done <-chan error) error {
	tick := time.NewTicker(250 * time.Millisecond)
	defer tick.Stop()
	var bar *progress.Bar
	for last := cfg.To; ; {
		select {
		case err := <-done:
			if bar != nil {
				bar.Set(int64(b.Progress().Stored.Count(cfg.From, last)))
				bar.Stop()
			}
			return err
		case <-tick.C:
		}
		p := b.Progress()
		if last = cmp.Or(last, p.Final); last < cfg.From {
			last = 0
			continue
		}
		stored, total := p.Stored.Count(cfg.From, last), last-cfg.From+1
		if bar == nil {
			bar = progress.Start(os.Stderr, "blocks stored", int64(total))
		}
		if bar.Set(int64(stored)); stored == total {
			bar.Stop()
			if cfg.To == 0 {
				cfg.Logger.Info("following the chain", "from", last+1)
			}
			return <-done
		}
	}
}
