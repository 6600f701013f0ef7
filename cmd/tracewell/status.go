package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/larchain/tracewell/internal/chains"
	"github.com/larchain/tracewell/internal/client/light"
	"github.com/larchain/tracewell/internal/larchain/chainindex"
	"github.com/larchain/tracewell/internal/node/feed"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/census"
)

func init() { register("status", "Show a network's peers, copies and lost blocks.", &statusCmd{}) }

// exitUnhealthy tells a failed check from a network that could not be looked at.
const exitUnhealthy = 4

type statusCmd struct {
	Root  string        `required:"" env:"TRACEWELL_ROOT" type:"path" placeholder:"FILE" help:"The network's root file."`
	Join  bootstrapFlag `embed:""`
	JSON  bool          `name:"json" help:"Print JSON."`
	Block *uint64       `xor:"mode" placeholder:"N" help:"List the peers that prove just now that they hold this block."`

	Check  bool          `xor:"mode" group:"Checking" help:"Exit with code 4 if blocks are lost, scarce or stale, or the network is full."`
	MaxAge time.Duration `group:"Checking" default:"30m" help:"The longest time without a new checkpoint, or 0 for a chain that has ended (default: ${default})."`
	Grace  time.Duration `group:"Checking" default:"30s" help:"Look again after this long, and fail only on what has lasted (default: ${default})."`

	Source string `group:"Checking" xor:"length" placeholder:"URL" help:"The archive node's feed, to compare the peers with. Without it, a check cannot tell if the peers have restarted since a bridge last ran."`
	Newest uint64 `group:"Checking" xor:"length" placeholder:"N" help:"The last final block of a chain that has ended, in place of --source."`

	From    uint64 `group:"Checking" default:"1" placeholder:"N" help:"The first block that the network is meant to have (default: ${default})."`
	NoIndex bool   `group:"Checking" help:"Pass though pages and tiles are missing, as in a network that is meant to give only traces."`

	BesidePeer bool   `group:"Checking" help:"Pass on a machine that runs a peer, on the holders' word that clients can reach them."`
	State      string `group:"Checking" type:"path" placeholder:"DIR" help:"Where to keep the newest checkpoint, which shows if all peers go back to snapshots (default: your cache folder)."`
}

func (c *statusCmd) Validate() error {
	if c.MaxAge < 0 || c.Grace < 0 {
		return errors.New("--max-age and --grace cannot be negative")
	}
	return nil
}

func (c *statusCmd) Run(ctx context.Context) error {
	root, joining, err := c.Join.loadRoots(c.Root)
	if err != nil {
		return err
	}
	var verifier item.Verifier = chainindex.Verifier{Trust: index.TrustOf(root)}
	if root.Ethereum != nil { // which has no index
		network, err := chains.Of(root)
		if err != nil {
			return err
		}
		verifier, c.NoIndex = network.Holder(), true
	}
	conn, err := transport.Listen(":0")
	if err != nil {
		return err
	}
	endpoint := transport.New(conn, transport.Config{})
	defer endpoint.Close()
	taker := census.New(joining, endpoint, verifier)
	defer taker.Close()
	if c.Block != nil {
		err = c.printHolders(ctx, taker)
	} else {
		err = c.printCensus(ctx, root, taker)
	}
	if errors.Is(err, census.ErrOtherNetwork) {
		return fmt.Errorf("%w: check that %s is the right root file, or name a peer of its network with --bootstrap", err, c.Root)
	}
	if errors.Is(err, census.ErrNoPeers) {
		return fmt.Errorf("%w: check that the network is up, and the bootstrap addresses in %s, or name a peer with --bootstrap", err, c.Root)
	}
	return err
}

func (c *statusCmd) printCensus(ctx context.Context, root *history.Root, taker *census.Taker) (err error) {
	var found *census.Census
	if c.Check {
		found, err = c.check(ctx, root, taker)
	} else {
		found, err = taker.Take(ctx)
	}
	switch {
	case err != nil:
	case c.JSON:
		err = json.NewEncoder(os.Stdout).Encode(found)
	default:
		err = found.Print(os.Stdout)
	}
	if err != nil || len(found.Problems) == 0 {
		return err
	}
	var kinds []string
	for _, p := range found.Problems {
		kinds = append(kinds, p.Kind)
	}
	return codedError{fmt.Errorf("the check failed: %s", strings.Join(slices.Compact(kinds), ", ")), exitUnhealthy}
}

// check holds a network to the newest checkpoint that earlier checks have seen. A state folder that fails costs only that.
func (c *statusCmd) check(ctx context.Context, root *history.Root, taker *census.Taker) (*census.Census, error) {
	limits := census.Limits{From: c.From, MaxAge: c.MaxAge, Grace: c.Grace, NoIndex: c.NoIndex, BesidePeer: c.BesidePeer}
	if c.Newest > 0 {
		limits.Final = c.Newest + 1
	} else if c.Source != "" {
		node := feed.NewRemote(c.Source)
		defer node.Close()
		final, err := c.finalSize(ctx, root, node)
		if err != nil {
			return nil, err
		}
		limits.Final, limits.Source = final, node
	}
	checked := light.CheckedIn(c.State, root)
	var unkept error
	limits.Seen, unkept = checked.Size(ctx)
	found, err := taker.Check(ctx, limits)
	if unkept = cmp.Or(unkept, checked.Save(ctx, taker.Anchor())); unkept != nil && ctx.Err() == nil {
		fmt.Fprintf(os.Stderr, "tracewell: warning: the checkpoint is not kept for the next check: %v; name a folder with --state\n", unkept)
	}
	return found, err
}

// finalSize returns the size of the chain's history at the archive node.
func (c *statusCmd) finalSize(ctx context.Context, root *history.Root, node history.Feed) (uint64, error) {
	checkpoint, err := node.Checkpoint(ctx)
	if err != nil {
		return 0, fmt.Errorf("asking --source for its checkpoint: %w", err)
	}
	anchor, err := root.Anchor().Restore(checkpoint)
	if err != nil {
		return 0, fmt.Errorf("the checkpoint of --source does not fit %s: %w", c.Root, err)
	}
	return anchor.Size(), nil
}

func (c *statusCmd) printHolders(ctx context.Context, taker *census.Taker) error {
	holders, unheard, err := taker.Holders(ctx, item.BundleKey(*c.Block))
	switch {
	case err != nil:
	case c.JSON:
		err = json.NewEncoder(os.Stdout).Encode(struct {
			Block   uint64              `json:"block"`
			Holders []transport.Contact `json:"holders"`
			Unheard []transport.Contact `json:"unheard,omitempty"`
		}{*c.Block, holders, unheard})
	default:
		if printPeers(fmt.Sprintf("Holders of block %d", *c.Block), holders); len(unheard) > 0 {
			printPeers("Too slow or too busy to tell", unheard)
		}
	}
	if err == nil && len(holders) == 0 && len(unheard) > 0 {
		return fmt.Errorf("cannot tell whether block %d has a holder: some peers were too slow or too busy", *c.Block)
	}
	return err
}

func printPeers(title string, peers []transport.Contact) {
	fmt.Printf("%s: %d\n", title, len(peers))
	for _, p := range peers {
		fmt.Printf("  %v  %v\n", p.ID, p.Addr)
	}
}
