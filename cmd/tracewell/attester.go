package main

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"

	"golang.org/x/sync/errgroup"

	"github.com/larchain/tracewell/internal/base/metrics"
	"github.com/larchain/tracewell/internal/base/occupant"
	"github.com/larchain/tracewell/internal/base/textfile"
	"github.com/larchain/tracewell/internal/larchain/ledger"
	"github.com/larchain/tracewell/internal/node/archive"
	"github.com/larchain/tracewell/internal/node/attester"
	"github.com/larchain/tracewell/internal/node/feed"
	"github.com/larchain/tracewell/internal/overlay/host"
	"github.com/larchain/tracewell/internal/overlay/logsync"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/storage/disk"
)

func init() {
	register("attester", "Check a chain's final blocks, and sign for them.", &attesterCmd{})
}

type attesterCmd struct {
	Init attesterInitCmd `cmd:"" help:"Make an attester's key, unless its folder has one, and print the public half."`
	Run  attesterRunCmd  `cmd:"" help:"Replay each final block, and sign the checkpoints."`
}

type attesterInitCmd struct {
	Data string `required:"" type:"path" placeholder:"DIR" help:"The attester's own folder."`
	Key  string `type:"path" placeholder:"FILE" help:"Take this Ed25519 key, in PEM, which must never sign anywhere else again."`
}

func (c *attesterInitCmd) Run() error {
	var key ed25519.PrivateKey
	if c.Key != "" {
		text, err := textfile.Read(c.Key, maxListFile)
		if err != nil {
			return err
		}
		if key, err = archive.ParseKey(text); err != nil {
			return fmt.Errorf("%s: %w", c.Key, err)
		}
	}
	public, err := attester.InitFolder(c.Data, key)
	if err == nil {
		_, err = os.Stdout.Write(attester.List(public))
	}
	return err
}

type attesterRunCmd struct {
	Data       string        `required:"" type:"path" placeholder:"DIR" help:"The folder from \"attester init\"."`
	Source     string        `required:"" placeholder:"URL" help:"The --feed of the archive node or the follower."`
	Root       string        `env:"TRACEWELL_ROOT" type:"path" placeholder:"FILE" help:"The network's root file, by which it finds the peers. Only a new network's first checkpoint is signed without it."`
	Seed       uint64        `default:"1" help:"The node's seed, which fixes block 0."`
	StateScale float64       `default:"1" help:"The node's state scale, which does too."`
	Ethereum   ethereumFlags `embed:""`
	HTTP       string        `name:"http" placeholder:"HOST:PORT" help:"Serve /health, /metrics and /status here."`
}

func (c *attesterRunCmd) Validate() error {
	if c.Source != "" && !isURL(c.Source) {
		return errors.New("--source: write a URL such as http://127.0.0.1:8547") // its text may hold a key
	}
	return errors.Join(c.Ethereum.check(), ledgerFlags{BlockScale: 1, StateScale: c.StateScale}.validate(), host.CheckAddress("--http", cmp.Or(c.HTTP, ":0")))
}

func (c *attesterRunCmd) Run(ctx context.Context) error {
	dir, err := disk.Occupy(c.Data, occupant.Attester)
	if err != nil {
		return err
	}
	defer dir.Close()
	node := feed.NewRemote(c.Source)
	defer node.Close()
	conn, err := transport.Listen(":0")
	if err != nil {
		return err
	}
	endpoint := transport.New(conn, transport.Config{})
	defer endpoint.Close()
	own, err := c.Ethereum.forAttester(node)
	if err != nil {
		return err
	}
	a, err := attester.Open(attester.Config{
		FS: dir, Ethereum: own, Source: node, Ledger: ledger.Config{Seed: c.Seed, StateScale: c.StateScale}, Version: version(), Logger: slog.Default(),
		Root: c.root, Peers: logsync.NewPoller(endpoint),
	})
	if err != nil {
		return fmt.Errorf("%s: %w", c.Data, err)
	}
	node.ShowPass(a.Pass())
	tasks, ctx := errgroup.WithContext(ctx)
	if c.HTTP != "" {
		web, err := host.ListenTCP(ctx, "--http", c.HTTP, a.Logger)
		if err != nil {
			return err
		}
		tasks.Go(func() error { return metrics.Serve(ctx, web, metrics.Handler(a.Status)) })
	}
	a.Run(ctx)
	return tasks.Wait()
}

// root reads the file each time, so that a new network's is taken as soon as it is there, and so are new addresses.
func (c *attesterRunCmd) root() (*history.Root, error) {
	if c.Root == "" {
		return nil, fmt.Errorf("give it with --root%.0w", fs.ErrNotExist)
	}
	return history.LoadRoot(c.Root)
}
