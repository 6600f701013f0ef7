package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/larchain/tracewell/internal/larchain/archive"
	"github.com/larchain/tracewell/internal/larchain/gateway"
	"github.com/larchain/tracewell/internal/overlay/host"
	"github.com/larchain/tracewell/internal/proof/history"
)

type larchainNodeCmd struct {
	Ledger        ledgerFlags   `embed:""`
	BlockInterval time.Duration `default:"1s" help:"The time between new blocks; 0 stops the chain's growth."`
	Listen        string        `default:"127.0.0.1:8546" help:"Where to serve JSON-RPC and bridges. Whoever reaches it can change the chain."`
	AllowHost     []string      `placeholder:"NAME" help:"Names by which the node may be called, besides localhost and addresses."`
	Data          string        `type:"path" placeholder:"DIR" help:"A folder from which a restart carries on with the same chain."`
	NewKeys       bool          `xor:"keys" help:"Give secret keys to a saved chain whose attesters' keys follow from its seed. Its network then needs the new root file."`
	SeedKeys      bool          `xor:"keys" help:"Derive a new chain's attester keys from the seed, as the devnet does. Anyone can then sign for it."`
	Root          rootFlags     `embed:""`
}

func (c *larchainNodeCmd) Validate() error {
	if c.BlockInterval < 0 {
		return errors.New("--block-interval cannot be negative")
	}
	return errors.Join(c.Ledger.validate(), c.Root.validate(), host.CheckAddress("--listen", c.Listen), checkHosts(c.AllowHost))
}

// Run prints the node's URL once it is ready and the root file is written.
func (c *larchainNodeCmd) Run(ctx context.Context) (err error) {
	listener, err := listenHTTP(ctx, c.Listen, "other machines can send this node transactions, and reorganise its chain")
	if err != nil {
		return err
	}
	defer listener.Close()
	a, err := archive.Open(ctx, archive.Config{
		Seed: c.Ledger.Seed, BlockScale: c.Ledger.BlockScale, StateScale: c.Ledger.StateScale,
		Blocks: c.Ledger.Blocks, Interval: c.BlockInterval, Dir: c.Data, Keys: c.keys(),
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, a.Close()) }()
	switch {
	case !a.HasSecretKeys() && !c.SeedKeys:
		fmt.Fprintln(os.Stderr, "tracewell: warning: this chain's attester keys follow from its seed, so anyone can sign for it; see --new-keys")
	case a.HasSecretKeys() && c.Data == "":
		fmt.Fprintln(os.Stderr, "tracewell: warning: without --data the attesters' keys end with this process, and the next one needs a new root file")
	}
	if err := c.Root.write(c.rootFile(ctx, a)); err != nil {
		return err
	}
	fmt.Printf("http://%v\n", listener.Addr())
	return gateway.Serve(ctx, listener, a.Handler(c.AllowHost...))
}

func (c *larchainNodeCmd) keys() archive.Keys {
	switch {
	case c.SeedKeys:
		return archive.SeedKeys
	case c.NewKeys:
		return archive.ReplaceSeedKeys
	}
	return archive.SecretKeys
}

// rootFile keeps the pin of an earlier root file of this chain, so that a
// restart does not leave peers' histories behind their root.
func (c *larchainNodeCmd) rootFile(ctx context.Context, a *archive.Archive) *history.Root {
	root := a.Root(c.Root.ShardBits, c.Root.Hosts, c.Root.Bootstrap)
	old, err := history.LoadRoot(c.Root.RootOut)
	if err != nil {
		return root
	}
	old.ShardBits, old.Hosts, old.Bootstrap = root.ShardBits, root.Hosts, root.Bootstrap
	if old.Network() != root.Network() || history.NewLog(old).Pull(ctx, a) != nil {
		return root
	}
	return old
}
