package bridge

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/larchain/tracewell/internal/base/blockset"
)

// A Tally is what the slices of one network have achieved together.
type Tally struct {
	// Slices is how many there are, and Missing lists those that have given no progress.
	Slices  int
	Missing []int
	// Placed holds the blocks that every slice has placed, with as many locators in all as their bundles call for.
	// Their holders may have died since: only [Tally.Prove] says which are stored.
	Placed blockset.Set
	// Short has the sums of the runs that every slice has placed, with fewer. A source has left some out.
	Short []Run
	// Unfinished holds the other blocks that any slice has placed, or is to place.
	Unfinished blockset.Set
	// Unchecked holds the placed blocks of which some slice has yet to take stock.
	Unchecked blockset.Set
	// Bundles counts those that are placed, whether their blocks are or not.
	Bundles uint64

	network string
	// sums has the counts of the placed blocks, unless a whole bridge has placed them, and indexed the blocks whose tables every slice has settled.
	sums    []Run
	indexed blockset.Set
}

// AddUp says which blocks are placed, from the slices' progress. A slice that has been run several times may give all of them.
//
// Each slice has verified its locators and counted each once, and no two slices share a name.
// So the sum can equal what the bundles call for only if none is missing.
func AddUp(all []Progress) (Tally, error) {
	if len(all) == 0 {
		return Tally{}, errors.New("there is no progress to add up")
	}
	t, runs := Tally{Slices: max(all[0].Slice.Count, 1), network: all[0].Network, indexed: blockset.Of(blockset.All)}, map[int][]Run{}
	open, checked, indexed := map[int]blockset.Set{}, map[int]blockset.Set{}, map[int]blockset.Set{}
	for _, p := range all {
		if p.Network != all[0].Network {
			return Tally{}, fmt.Errorf("the progress is of two networks, %q and %q", all[0].Network, p.Network)
		} else if max(p.Slice.Count, 1) != t.Slices {
			return Tally{}, fmt.Errorf("slices %v and %v do not divide the key space alike", all[0].Slice, p.Slice)
		}
		runs[p.Slice.Index], indexed[p.Slice.Index] = append(runs[p.Slice.Index], p.Runs...), indexed[p.Slice.Index].Union(p.Indexed)
		t.Placed, t.Unfinished = t.Placed.Union(p.Stored), t.Unfinished.Union(p.Placed).Union(p.Open)
		open[p.Slice.Index], checked[p.Slice.Index] = open[p.Slice.Index].Union(p.Open), checked[p.Slice.Index].Union(p.Placed.Minus(p.Open))
	}
	t.Bundles = t.Placed.Len()
	edges := map[uint64]int{} // has the slices with a run that begins or ends there
	for i := range t.Slices {
		if _, ok := runs[i]; !ok {
			t.Missing = append(t.Missing, i)
			continue
		}
		runs[i], t.Unchecked = bestOf(runs[i]), t.Unchecked.Union(open[i].Minus(checked[i]))
		t.indexed = t.indexed.Minus(t.indexed.Minus(indexed[i]))
		for k, r := range runs[i] {
			if k == 0 || runs[i][k-1].Blocks.To != r.Blocks.From {
				edges[r.Blocks.From]++
			}
			edges[r.Blocks.To]++
			t.Bundles += r.Bundles
		}
	}
	maps.DeleteFunc(edges, func(_ uint64, n int) bool { return n < t.Slices })
	shared := slices.Sorted(maps.Keys(edges))
	for k := 1; k < len(shared); k++ {
		switch sum, placed := sumUp(runs, blockset.Range{From: shared[k-1], To: shared[k]}); {
		case placed && sum.Bundles == sum.Blocks.Len() && sum.Locators == sum.CalledFor:
			t.Placed.Add(sum.Blocks)
			t.sums = append(t.sums, sum)
		case placed:
			t.Short, t.Unfinished = append(t.Short, sum), t.Unfinished.Minus(blockset.Set{sum.Blocks})
		}
	}
	t.Unfinished, t.Unchecked = t.Unfinished.Minus(t.Placed), t.Unchecked.Minus(t.Unchecked.Minus(t.Placed))
	return t, nil
}

// bestOf returns some of one slice's runs that do not overlap, in order. It prefers the longer, and then the fuller.
func bestOf(runs []Run) []Run {
	slices.SortFunc(runs, func(a, b Run) int {
		return cmp.Or(cmp.Compare(b.Blocks.Len(), a.Blocks.Len()), cmp.Compare(b.Locators, a.Locators), byFirstBlock(a, b))
	})
	best := Progress{Slice: Slice{Count: 2}}
	for _, r := range runs {
		best.place(r)
	}
	slices.SortFunc(best.Runs, byFirstBlock)
	return best.Runs
}

// sumUp adds the runs within some blocks, and reports whether every slice's cover those.
func sumUp(runs map[int][]Run, blocks blockset.Range) (sum Run, placed bool) {
	sum.Blocks = blocks
	for _, own := range runs {
		at := blocks.From
		for i, _ := slices.BinarySearchFunc(own, sum, byFirstBlock); at < blocks.To; i++ {
			if i == len(own) || own[i].Blocks.From != at {
				return sum, false
			}
			sum.add(own[i])
			at = own[i].Blocks.To
		}
	}
	return sum, true
}
