package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/larchain/tracewell/internal/client/light"
	"github.com/larchain/tracewell/internal/larchain/archive"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/history"
)

// vet returns the newest checkpoint that a starting node's chain must extend. Its folder may be an old copy, so
// that is learnt from outside it: from the published root file, which may be nil, and from the peers there.
// Those may lag, so they end no doubt. Only the node's mark, or its owner's word, does.
func (c *larchainNodeCmd) vet(ctx context.Context, published *history.Root, start archive.Start) (*history.Anchor, error) {
	if !start.Secret && !c.SeedKeys {
		return nil, fmt.Errorf("the chain in %s has attester keys that follow from its seed, so anyone can sign for it. "+
			"Add --new-keys to move it to secret ones, which makes a new root file; or, for a test, --seed-keys to keep them", c.Data)
	}
	// Keys in a folder with no chain are either brought for a new one, or are the network's own.
	lostChain := !start.Saved && start.Secret && c.Attesters == "" && published != nil && published.HasAttesters(start.Attesters)
	if (start.Doubtful || lostChain) && !start.Marked {
		advice := "Start the peers, and let every bridge pass its checkpoint on to them"
		if err := vouch(c.Data, c.Restored, advice); err != nil {
			return nil, fmt.Errorf("%s: %w", c.Data, err)
		}
	}
	if published == nil {
		return nil, nil //nolint:nilnil // there is no checkpoint to extend
	}
	pin := published.Anchor()
	if !published.HasAttesters(start.Attesters) {
		switch {
		case !start.Saved:
			return nil, c.Root.otherNetwork("it names other attesters, and there is no saved chain. Is --data right, and its disk mounted?")
		case !c.NewKeys:
			return nil, c.Root.otherNetwork("it names other attesters, or in another order. To change this chain's, add --new-keys")
		case start.Published != nil && !published.HasAttesters(start.Published):
			return nil, c.Root.otherNetwork("it names attesters that are not those of the chain in " + c.Data + "; check --data")
		case start.Spent:
			return nil, c.Root.otherNetwork("it names other attesters, or in another order, and --new-keys is left from the last start. " +
				"To change this chain's again, first start once as before, without that flag")
		}
		return &pin, nil
	}
	if err := c.Root.checkRules(published); err != nil {
		return nil, err
	}
	if !start.Secret {
		if err := c.Root.checkLength(published, c.Ledger.Blocks); err != nil && !start.Saved {
			return nil, err
		}
		return &pin, nil // anyone can sign for this chain, so peers' checkpoints show nothing
	}
	newest, err := c.askPeers(ctx, published)
	if err != nil {
		return nil, fmt.Errorf("asking the peers of %s what has been signed: %w", c.Root.RootOut, err)
	}
	return &newest, nil
}

// vouch refuses a signer's folder that is in doubt, unless word is its owner's for that very copy.
func vouch(dir, word, advice string) error {
	want, err := archive.Voucher(dir)
	if err != nil || word == want {
		return err
	}
	return fmt.Errorf("the folder is a copy or has lost its end, so this program cannot tell how far its keys have signed. %s. Then add --restored=%s", advice, want)
}

func (c *larchainNodeCmd) askPeers(ctx context.Context, root *history.Root) (newest history.Anchor, err error) {
	asked := *root
	if len(c.Root.Bootstrap) > 0 {
		asked.Bootstrap = c.Root.Bootstrap
	}
	conn, err := transport.Listen(":0")
	if err != nil {
		return newest, err
	}
	client := light.New(light.Config{Root: &asked, Conn: conn})
	newest, err = client.Signed(ctx)
	return newest, errors.Join(err, client.Close(), ctx.Err())
}

// markFile is beside the root file, since that is the one other place that the node is given.
func (c *larchainNodeCmd) markFile() string {
	if c.Root.RootOut == "" {
		return ""
	}
	return c.Root.RootOut + ".signed"
}

// explain says what to do about a chain that is not the signed one.
func (c *larchainNodeCmd) explain(err error) error {
	if !errors.Is(err, history.ErrConflict) {
		return err
	}
	return fmt.Errorf("%w. Check --seed, the scales and --data, or restore a newer backup. To begin a new network, remove %s and use an empty folder", err, c.Root.RootOut)
}
