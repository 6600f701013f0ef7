package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/bridge"
	"github.com/larchain/tracewell/internal/chains"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

func init() {
	register("tally", "Add up the bridges' slices, and have the peers prove which blocks are stored.", &tallyCmd{})
}

type tallyCmd struct {
	Root  string        `required:"" env:"TRACEWELL_ROOT" type:"path" placeholder:"FILE" help:"The network's root file."`
	Join  bootstrapFlag `embed:""`
	Paths []string      `arg:"" name:"path" type:"path" help:"Each slice's folder, or a copy of its progress.json. The bridges may be running."`
	JSON  bool          `name:"json" help:"Print JSON."`
}

// A tallyRun is the blocks from first to last.
type tallyRun [2]uint64

func tallyRuns(set blockset.Set) []tallyRun {
	runs := []tallyRun{}
	for _, r := range set {
		runs = append(runs, tallyRun{r.From, r.To - 1})
	}
	return runs
}

func (c *tallyCmd) Run(ctx context.Context) error {
	var all []bridge.Progress
	for _, path := range c.Paths {
		p, err := bridge.ReadProgress(path)
		if err != nil {
			return fmt.Errorf("reading the progress in %s: %w", path, err)
		}
		all = append(all, p)
	}
	t, err := bridge.AddUp(all)
	if err != nil {
		return err
	}
	stored, err := c.prove(ctx, t)
	if err != nil {
		return err
	}
	var short blockset.Set
	t.Placed = t.Placed.Union(t.Unsummed)
	unproved := t.Placed.Minus(t.Unchecked).Minus(stored)
	for _, r := range t.Short {
		short.Add(r.Blocks)
	}
	if c.JSON {
		err = json.NewEncoder(stdout).Encode(map[string]any{
			"slices": t.Slices, "placed": tallyRuns(t.Placed), "missing_slices": append([]int{}, t.Missing...), "bundles": t.Bundles,
			"stored": tallyRuns(stored), "unproved": tallyRuns(unproved),
			"unfinished": tallyRuns(t.Unfinished), "unchecked": tallyRuns(t.Unchecked), "short": tallyRuns(short),
		})
	} else {
		printTally(t, stored, unproved)
	}
	switch {
	case err != nil:
		return err
	case len(unproved) > 0:
		return errors.New("five live hosts have not shown that they hold every item: keep the source, and run the slices again, which offers what is missing")
	case len(short) > 0:
		return errors.New("a source has left locators out: run each slice on the short blocks again, with a new folder and another source, and add those folders too")
	case len(t.Missing) > 0:
		return fmt.Errorf("%d of the %d slices gave no progress: add their folders, or run them", len(t.Missing), t.Slices)
	case len(t.Unfinished) > 0, len(t.Placed) == 0:
		return errors.New("some slices have not finished")
	case len(t.Unchecked) > 0:
		return errors.New("some slices have not yet checked that live hosts still have their items, or await the index: wait for them, or run them again")
	}
	return nil
}

// prove returns the blocks that the peers show to be stored.
func (c *tallyCmd) prove(ctx context.Context, t bridge.Tally) (blockset.Set, error) {
	root, err := c.Join.loadRoot(c.Root)
	if err != nil {
		return nil, err
	}
	network, err := chains.Of(root)
	if err != nil {
		return nil, err
	}
	conn, err := transport.Listen(":0")
	if err != nil {
		return nil, err
	}
	endpoint := transport.New(conn, transport.Config{})
	defer endpoint.Close()
	return t.Prove(ctx, root, endpoint, network.Holder())
}

func printTally(t bridge.Tally, stored, unproved blockset.Set) {
	fmt.Fprintf(stdout, "%d blocks and %d bundles are placed\n", t.Placed.Len(), t.Bundles)
	list := func(state string, blocks blockset.Set) {
		for _, r := range blocks {
			fmt.Fprintf(stdout, "%s: blocks %v\n", state, r)
		}
	}
	list("stored", stored)
	list("unproved", unproved)
	list("unchecked", t.Unchecked)
	list("unfinished", t.Unfinished)
	for _, r := range t.Short {
		fmt.Fprintf(stdout, "short: blocks %v have %d of %d locators\n", r.Blocks, r.Locators, r.CalledFor)
	}
	for _, i := range t.Missing {
		fmt.Fprintf(stdout, "missing: slice %v\n", bridge.Slice{Index: i, Count: t.Slices})
	}
}
