package holdings

import (
	"net/netip"
	"slices"
)

// Copies are counted for each item, and a shard has as many copies as its
// rarest item. Repair and the census both count here. The count is exact for
// items whose positions are known. For the rest, such as locators, a claim
// gives only a number, and the count is a pair of bounds.

// A Copy is what one host has of a shard.
type Copy struct {
	Host      netip.Prefix
	Contents  *Contents
	Positions *Positions
}

var (
	anyContents = Contents{{Count: maxCount}, {Count: maxCount}, {Count: maxCount}, {Count: maxCount}}
	noPositions Positions
)

// Everything returns a copy that is taken to have every item.
func Everything(host netip.Prefix) Copy { return Copy{host, &anyContents, &noPositions} }

// An ItemSet is all the items that a shard is taken to contain: the union of
// some copies.
type ItemSet struct {
	Positions Positions
	// Counts says how many items of each kind the set has at least. Any beyond
	// its Positions are unknown items.
	Counts [len(Kinds)]int
}

// Add adds the items of a copy to the set.
func (w *ItemSet) Add(c Copy) {
	for k, set := range c.Positions {
		if !w.Positions[k].Covers(set) {
			w.Positions[k] = w.Positions[k].Union(set)
		}
		w.Counts[k] = max(w.Counts[k], c.Contents[k].Count, int(w.Positions[k].Len()))
	}
}

// AddCounts raises the set's counts to those of a copy, without adding
// positions.
func (w *ItemSet) AddCounts(has *Contents) { w.Add(Copy{Contents: has, Positions: &noPositions}) }

// In reports whether a copy has every item of the set.
func (w *ItemSet) In(c Copy) bool {
	return !w.lacks(0, c) && !w.lacks(1, c) && !w.lacks(2, c) && !w.lacks(3, c)
}

// lacks reports whether a copy lacks an item of the k-th kind.
func (w *ItemSet) lacks(k int, c Copy) bool {
	return c.Contents[k].Count < w.Counts[k] || c.Positions[k] != nil && !c.Positions[k].Covers(w.Positions[k])
}

// Hosts returns how many hosts have the rarest item: at least, and at most. The two differ only where copies lack unknown items.
func (w *ItemSet) Hosts(copies []Copy) (least, most int) {
	most = countHosts(copies, func(Copy) bool { return true })
	least = most
	for k, count := range w.Counts {
		if count == 0 || !slices.ContainsFunc(copies, func(c Copy) bool { return w.lacks(k, c) }) {
			continue
		}
		items := 0
		for _, c := range copies {
			items += min(c.Contents[k].Count, count)
		}
		_, sure := w.rarest(k, copies, false)
		least, most = min(least, sure), min(most, items/count) // not every item can have more copies than the mean
		if sure < most {
			_, possible := w.rarest(k, copies, true)
			most = min(most, possible)
		}
	}
	return least, most
}

// Rarest returns the first position of the k-th kind that fewest hosts are sure to have, and how many those are.
func (w *ItemSet) Rarest(k int, copies []Copy) (position uint64, hosts int) {
	return w.rarest(k, copies, false)
}

// rarest is [ItemSet.Rarest], with a choice about a copy that lacks unknown
// items. If optimistic, that copy is assumed to have the rarest item, and
// otherwise to lack it.
func (w *ItemSet) rarest(k int, copies []Copy, optimistic bool) (position uint64, hosts int) {
	of := w.Positions[k]
	hasUnknown := uint64(w.Counts[k]) > of.Len()
	hostsAt := func(at uint64) int {
		return countHosts(copies, func(c Copy) bool {
			count, set := c.Contents[k].Count, c.Positions[k]
			if set != nil && !set.Has(at) && len(of) > 0 {
				return false
			}
			return count >= w.Counts[k] || set != nil && !hasUnknown || optimistic && count > 0
		})
	}
	position = of.Span().From
	hosts = hostsAt(position)
	try := func(at uint64) {
		if n := hostsAt(at); n < hosts || n == hosts && at < position {
			position, hosts = at, n
		}
	}
	// The count can fall only where a run of the wanted positions begins, or one of a copy ends.
	for _, run := range of {
		try(run.From)
	}
	for _, c := range copies {
		for _, run := range c.Positions[k] {
			if of.Has(run.To) {
				try(run.To)
			}
		}
	}
	return position, hosts
}

func countHosts(copies []Copy, counts func(Copy) bool) int {
	hosts := make([]netip.Prefix, 0, 16)
	for _, c := range copies {
		if counts(c) && !slices.Contains(hosts, c.Host) {
			hosts = append(hosts, c.Host)
		}
	}
	return len(hosts)
}
