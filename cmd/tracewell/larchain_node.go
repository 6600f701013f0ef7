package main

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchain/tracewell/internal/api/gateway"
	"github.com/larchain/tracewell/internal/node/archive"
	"github.com/larchain/tracewell/internal/node/rootfile"
	"github.com/larchain/tracewell/internal/overlay/host"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

type larchainNodeCmd struct {
	Ledger        ledgerFlags    `embed:""`
	BlockInterval time.Duration  `default:"1s" help:"The time between new blocks; 0 stops the chain's growth."`
	Listen        string         `default:"127.0.0.1:8546" help:"Where to serve JSON-RPC and bridges. Whoever reaches it can change the chain."`
	AllowHost     []string       `placeholder:"NAME" help:"Names by which the node may be called, besides localhost and addresses."`
	Data          string         `type:"path" placeholder:"DIR" help:"A folder from which a restart carries on with the same chain. It needs --attesters."`
	Feed          string         `placeholder:"HOST:PORT" help:"A second address, for bridges and attesters on other machines. It cannot change the chain."`
	Attesters     string         `type:"path" placeholder:"FILE" help:"The attesters' public keys, one a line. Without it, the node signs with random keys that end with it."`
	NoIndex       bool           `help:"Build no index. The network then gives traces, but no state."`
	Root          rootfile.Flags `embed:""`
}

func (c *larchainNodeCmd) Validate() error {
	if c.BlockInterval < 0 {
		return errors.New("--block-interval cannot be negative")
	}
	if c.Data != "" && c.Attesters == "" {
		return errors.New(`--data needs --attesters, since a node with a folder holds no key. "tracewell attester init" makes a key, ` +
			`and "tracewell larchain move-keys" gives attesters the keys of a folder that has them`)
	}
	return errors.Join(c.Ledger.validate(), c.Root.Check(), host.CheckAddress("--listen", c.Listen), checkHosts(c.AllowHost),
		host.CheckAddress("--feed", cmp.Or(c.Feed, ":0")))
}

// attesters reads --attesters.
func (c *larchainNodeCmd) attesters() ([]ed25519.PublicKey, error) {
	if c.Attesters == "" {
		return nil, nil
	}
	keys, err := rootfile.LoadAttesters(c.Attesters)
	if err != nil {
		return nil, err
	}
	if archive.ArePublic(c.Ledger.Seed, keys) {
		slog.Warn("the attesters' keys are public: they follow from the seed, so anyone can sign for this chain")
	}
	return keys, nil
}

// Run prints the node's URL once it is ready and the root file is written.
func (c *larchainNodeCmd) Run(ctx context.Context) (err error) {
	host.SlackenTimers()
	host.PreferHugePages()
	var feed net.Listener
	if c.Feed != "" {
		if feed, err = host.ListenTCP(ctx, "--feed", c.Feed, slog.Default()); err != nil {
			return err
		}
		defer feed.Close()
	}
	listener, err := listenHTTP(ctx, c.Listen, "other machines can send this node transactions, and reorganise its chain")
	if err != nil {
		return err
	}
	defer listener.Close()
	a, published, err := c.open(ctx)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, a.Close()) }()
	if published != nil { // the attesters may need its new addresses before they sign
		if err := c.publish(a, published); err != nil {
			return err
		}
	}
	if c.Attesters != "" {
		slog.Info("waiting for a quorum of attesters to check the chain", "url", fmt.Sprint("http://", cmp.Or(feed, listener).Addr()))
	} else {
		fmt.Fprintln(stderr, "tracewell: warning: without --attesters the keys end with this process, and the next one needs a new root file")
	}
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error {
		c.Root.Keep(ctx, c.Data, slog.Default())
		return nil
	})
	tasks.Go(func() error { return gateway.Serve(ctx, listener, a.Handler(c.AllowHost...)) })
	if feed != nil {
		tasks.Go(func() error { return gateway.Serve(ctx, feed, a.FeedHandler()) })
	}
	tasks.Go(func() error {
		err := a.AwaitQuorum(ctx)
		if ctx.Err() != nil {
			return nil //nolint:nilerr // the node was told to stop, or another task has the error
		}
		if err == nil && published == nil {
			err = c.publish(a, nil)
		}
		if err == nil {
			fmt.Fprintf(stdout, "http://%v\n", listener.Addr())
		}
		return err
	})
	return tasks.Wait()
}

// open builds the chain, and returns it with the root file that was last published, or nil.
func (c *larchainNodeCmd) open(ctx context.Context) (*archive.Archive, *history.Root, error) {
	attesters, err := c.attesters()
	if err != nil {
		return nil, nil, err
	}
	published, err := c.Root.Last(c.Data, attesters)
	if err != nil {
		return nil, nil, err
	}
	config := archive.Config{
		Seed: c.Ledger.Seed, BlockScale: c.Ledger.BlockScale, StateScale: c.Ledger.StateScale,
		Blocks: c.Ledger.Blocks, Interval: c.BlockInterval, Dir: c.Data, Attesters: attesters,
		OwnChainID: true, Index: !c.NoIndex, IndexFS: disktest.NewMem(),
	}
	if published != nil {
		if err := c.checkRoot(published, attesters); err != nil {
			return nil, nil, err
		}
		config.Pin = new(published.Anchor())
	}
	a, err := archive.Open(ctx, config)
	switch {
	case errors.Is(err, archive.ErrNoChain):
		err = fmt.Errorf("%s: %w, and %s pins one. Is --data right, and its disk mounted? If the chain is lost, restore a backup. "+
			"With none, start once without --root-out, which makes the chain again without users' transactions", c.Data, err, c.Root.RootOut)
	case errors.Is(err, history.ErrConflict):
		err = fmt.Errorf("%w. Check --seed, the scales and --data, or restore a newer backup. To begin a new network, remove %s and use an empty folder", err, c.Root.RootOut)
	}
	return a, published, err
}

// checkRoot refuses a root file that is not this node's.
func (c *larchainNodeCmd) checkRoot(published *history.Root, attesters []ed25519.PublicKey) error {
	switch {
	case c.Data == "":
		return c.Root.OtherNetwork("its attesters have signed for a chain, and there is no --data")
	case !published.HasAttesters(attesters):
		return c.Root.OtherNetwork("it names other attesters than " + c.Attesters + ", or in another order")
	}
	return c.Root.CheckRules(published)
}

// publish writes the root file, in place of old unless that is nil.
func (c *larchainNodeCmd) publish(a *archive.Archive, old *history.Root) error {
	return c.Root.Publish(c.Data, *a.Root(c.Root.ShardBits, c.Root.HostRule(old), nil), old)
}
