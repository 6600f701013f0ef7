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
	// Unsummed holds the other blocks that every slice has placed, in runs that overlap, so that their counts cannot be added. Prove counts them itself.
	Unsummed blockset.Set
	// Short has the sums of the runs that every slice has placed, with fewer. A source has left some out.
	Short []Run
	// Unfinished holds the other blocks that any slice has placed, or is to place.
	Unfinished blockset.Set
	// Unchecked holds the placed and unsummed blocks of which some slice has yet to take stock, or awaits the index.
	Unchecked blockset.Set
	// Bundles counts those that are placed, whether their blocks are or not.
	Bundles uint64

	network string
	// indexed has the blocks for which any slice has finished with the index. They call for it in every slice.
	indexed blockset.Set
	// ledgers and finals have each slice's, and the newest block that it has seen.
	ledgers map[int][]savedLedger
	finals  map[int]uint64
}

// AddUp says which blocks are placed, from the slices' progress. A slice that has been run several times may give all of them.
//
// Each slice has verified its locators and counted each once, and no two slices share a name.
// So the sum can equal what the bundles call for only if none is missing.
func AddUp(all []Progress) (Tally, error) {
	if len(all) == 0 {
		return Tally{}, errors.New("there is no progress to add up")
	}
	t, runs := Tally{Slices: max(all[0].Slice.Count, 1), network: all[0].Network, ledgers: map[int][]savedLedger{}, finals: map[int]uint64{}}, map[int][]Run{}
	open, checked, placed := map[int]blockset.Set{}, map[int]blockset.Set{}, map[int]blockset.Set{}
	for _, p := range all {
		if p.Network != all[0].Network {
			return Tally{}, fmt.Errorf("the progress is of two networks, %q and %q", all[0].Network, p.Network)
		} else if max(p.Slice.Count, 1) != t.Slices {
			return Tally{}, fmt.Errorf("slices %v and %v do not divide the key space alike", all[0].Slice, p.Slice)
		}
		i := p.Slice.Index
		runs[i], placed[i], t.indexed, t.finals[i] = append(runs[i], p.Runs...), placed[i].Union(p.Placed), t.indexed.Union(p.Indexed), max(t.finals[i], p.Final)
		if len(p.ledgers) > 0 {
			t.ledgers[i] = append(t.ledgers[i], p.ledgers...)
		}
		t.Placed, t.Unfinished = t.Placed.Union(p.Stored), t.Unfinished.Union(p.Placed).Union(p.Open)
		open[i], checked[i] = open[i].Union(p.Open), checked[i].Union(p.Placed.Minus(p.Open))
	}
	t.Bundles, t.Unsummed = t.Placed.Len(), t.Unfinished
	edges := map[uint64]int{} // has the slices with a run that begins or ends there
	for i := range t.Slices {
		t.Unsummed = t.Unsummed.Minus(t.Unsummed.Minus(placed[i]))
		if _, ok := runs[i]; !ok {
			t.Missing = append(t.Missing, i)
			continue
		}
		runs[i], t.Unchecked = bestOf(runs[i]), t.Unchecked.Union(open[i].Minus(checked[i]))
		for k, r := range runs[i] {
			if k == 0 || runs[i][k-1].Blocks.To != r.Blocks.From {
				edges[r.Blocks.From]++
			}
			edges[r.Blocks.To]++
			t.Bundles += r.Bundles
		}
	}
	maps.DeleteFunc(edges, func(_ uint64, n int) bool { return n < t.Slices })
	var short blockset.Set
	shared := slices.Sorted(maps.Keys(edges))
	for k := 1; k < len(shared); k++ {
		switch sum, covered := sumUp(runs, blockset.Range{From: shared[k-1], To: shared[k]}); {
		case covered && sum.Bundles == sum.Blocks.Len() && sum.Locators == sum.CalledFor:
			t.Placed.Add(sum.Blocks)
		case covered:
			t.Short, short = append(t.Short, sum), short.Union(blockset.Set{sum.Blocks})
		}
	}
	t.Unsummed = t.Unsummed.Minus(t.Placed).Minus(short)
	done := t.Placed.Union(t.Unsummed)
	t.Bundles = max(t.Bundles, done.Len()) // since runs that overlap were left out
	t.Unfinished, t.Unchecked = t.Unfinished.Minus(done).Minus(short), t.Unchecked.Minus(t.Unchecked.Minus(done))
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
