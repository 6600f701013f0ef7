package main

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/bridge"
)

func init() {
	register("tally", "Add up the bridges' slices, and say which blocks are stored.", &tallyCmd{})
}

type tallyCmd struct {
	Paths []string `arg:"" name:"path" type:"path" help:"Each slice's folder, or a copy of its progress.json. The bridges may be running."`
	JSON  bool     `name:"json" help:"Print JSON."`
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

func (c *tallyCmd) Run() error {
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
	var short blockset.Set
	for _, r := range t.Short {
		short.Add(r.Blocks)
	}
	if c.JSON {
		err = json.NewEncoder(stdout).Encode(map[string]any{
			"slices": t.Slices, "missing_slices": append([]int{}, t.Missing...), "bundles": t.Bundles,
			"stored": tallyRuns(t.Stored), "unfinished": tallyRuns(t.Unfinished), "unchecked": tallyRuns(t.Unchecked), "short": tallyRuns(short),
		})
	} else {
		printTally(t)
	}
	switch {
	case err != nil:
		return err
	case len(short) > 0:
		return errors.New("a source has left locators out: run each slice on the short blocks again, with a new folder and another source, and add those folders too")
	case len(t.Missing) > 0:
		return fmt.Errorf("%d of the %d slices gave no progress: add their folders, or run them", len(t.Missing), t.Slices)
	case len(t.Unfinished) > 0, len(t.Stored) == 0:
		return errors.New("some slices have not finished")
	case len(t.Unchecked) > 0:
		return errors.New("some slices have not yet checked that live hosts still have their items: wait for them to end, or run them again")
	}
	return nil
}

func printTally(t bridge.Tally) {
	fmt.Fprintf(stdout, "%d blocks and %d bundles are stored\n", t.Stored.Len(), t.Bundles)
	for _, r := range t.Stored {
		fmt.Fprintf(stdout, "stored: blocks %v\n", r)
	}
	for _, r := range t.Unchecked {
		fmt.Fprintf(stdout, "unchecked: blocks %v\n", r)
	}
	for _, r := range t.Unfinished {
		fmt.Fprintf(stdout, "unfinished: blocks %v\n", r)
	}
	for _, r := range t.Short {
		fmt.Fprintf(stdout, "short: blocks %v have %d of %d locators\n", r.Blocks, r.Locators, r.CalledFor)
	}
	for _, i := range t.Missing {
		fmt.Fprintf(stdout, "missing: slice %v\n", bridge.Slice{Index: i, Count: t.Slices})
	}
}
