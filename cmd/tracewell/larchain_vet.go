package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/larchain/tracewell/internal/client/light"
	"github.com/larchain/tracewell/internal/node/archive"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/history"
)

// alone ends the word with which an owner vouches for a copy that no peer has been heard about.
const alone = "-alone"

// vet returns the newest checkpoint that a starting node's chain must extend, or nil. Its folder may be an old copy, so
// that is learnt from outside it: from the published root file, which may be nil, and from the peers there.
// Those may lag, so they end no doubt. Only the node's mark, or its owner's word, does.
func (c *larchainNodeCmd) vet(ctx context.Context, published *history.Root, start archive.Start) (*history.Anchor, error) {
	if !start.Secret && !c.SeedKeys {
		return nil, fmt.Errorf("the chain in %s has attester keys that follow from its seed, so anyone can sign for it. "+
			"Add --new-keys to move it to secret ones, which makes a new root file; or, for a test, --seed-keys to keep them", c.Data)
	}
	ours := published != nil && published.HasAttesters(start.Attesters)
	lost := ours && (!start.Saved || start.Unsigned) && c.Data != ""
	doubt := start.Doubtful || lost && start.Secret && c.Attesters == "" && !start.Marked
	if lost || doubt && !start.Marked {
		advice := isCopy + "Start the peers, and let every bridge pass its checkpoint on to them"
		if lost {
			advice = "the folder does not have the chain of " + c.Root.RootOut + ", so this program cannot tell how far its keys have signed. Is --data right, and its disk mounted? " +
				"If the chain is lost, restore a backup. With none, it can be made again without users' transactions: start the peers"
		}
		if err := vouch(c.Data, strings.TrimSuffix(c.Restored, alone), "", advice); err != nil {
			return nil, fmt.Errorf("%s: %w", c.Data, err)
		}
	}
	var signed *history.Anchor
	if published != nil {
		if err := c.checkRoot(published, start); err != nil {
			return nil, err
		}
		signed = new(published.Anchor())
	}
	unheard := "there is no root file by which to ask the peers. Put the published one at --root-out"
	if ours && start.Secret { // where anyone can sign, peers' checkpoints show nothing
		newest, err := c.askPeers(ctx, published)
		if err == nil {
			return &newest, nil
		} else if !errors.Is(err, light.ErrUnheard) {
			return nil, fmt.Errorf("asking the peers of %s what has been signed: %w", c.Root.RootOut, err)
		}
		unheard = "no peer has answered with a checkpoint. Name some that are ready with --bootstrap"
	}
	if doubt {
		if err := vouch(c.Data, c.Restored, alone, "only the peers can say how far its keys have signed, and "+unheard+
			". If no peer is left, make sure that the folder has every user's transaction and reorg that became final"); err != nil {
			return nil, fmt.Errorf("%s: %w", c.Data, err)
		}
	}
	return signed, nil
}

// checkRoot refuses a root file that is not this node's to keep, or to replace.
func (c *larchainNodeCmd) checkRoot(published *history.Root, start archive.Start) error {
	if !published.HasAttesters(start.Attesters) {
		switch {
		case !start.Saved:
			return c.Root.otherNetwork("it names other attesters, and there is no saved chain. Is --data right, and its disk mounted?")
		case !c.NewKeys:
			return c.Root.otherNetwork("it names other attesters, or in another order. To change this chain's, add --new-keys")
		case start.Published != nil && !published.HasAttesters(start.Published):
			return c.Root.otherNetwork("it names attesters that are not those of the chain in " + c.Data + "; check --data")
		case start.Spent:
			return c.Root.otherNetwork("it names other attesters, or in another order, and --new-keys is left from the last start. " +
				"To change this chain's again, first start once as before, without that flag")
		}
		return nil
	}
	switch err := c.Root.checkRules(published); {
	case err != nil || c.Data != "":
		return err
	case start.Secret:
		return c.Root.otherNetwork("its attesters have signed for a chain, and there is no --data")
	}
	return c.Root.checkLength(published, c.Ledger.Blocks)
}

const isCopy = "the folder is a copy or has lost its end, so this program cannot tell how far its keys have signed. "

// vouch refuses a signer's folder that is in doubt, unless word is its owner's for that very copy, with that ending.
func vouch(dir, word, ending, advice string) error {
	want, err := archive.Voucher(dir)
	if want += ending; err != nil || word == want {
		return err
	}
	return fmt.Errorf("%s. Then add --restored=%s", advice, want)
}

func (c *larchainNodeCmd) askPeers(ctx context.Context, root *history.Root) (newest history.Anchor, err error) {
	conn, err := transport.Listen(":0")
	if err != nil {
		return newest, err
	}
	client := light.New(light.Config{Root: root, Conn: conn})
	peers := slices.Concat(c.Root.Bootstrap, root.Bootstrap)
	slices.Sort(peers)
	newest, err = client.Signed(ctx, slices.Compact(peers))
	return newest, cmp.Or(client.Close(), ctx.Err(), err)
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
