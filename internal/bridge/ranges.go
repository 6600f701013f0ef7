package bridge

import (
	"slices"
	"sort"
)

// Ranges is a set of blocks, as runs of first and last that rise and do not touch.
type Ranges [][2]uint64

// search returns the index of the first run that ends at or after a block.
func (r Ranges) search(block uint64) int {
	return sort.Search(len(r), func(i int) bool { return r[i][1] >= block })
}

// Has reports whether a block is in the set.
func (r Ranges) Has(block uint64) bool {
	i := r.search(block)
	return i < len(r) && r[i][0] <= block
}

// Count returns how many of the blocks from first to last are in the set.
func (r Ranges) Count(first, last uint64) (n uint64) {
	for _, run := range r[r.search(first):] {
		if from, to := max(run[0], first), min(run[1], last); from <= to {
			n += to - from + 1
		}
	}
	return n
}

// add puts a block, from 1 up, in the set, and reports whether it is new.
func (r *Ranges) add(block uint64) bool {
	if r.Has(block) {
		return false
	}
	r.addRun(block, block)
	return true
}

// addRun puts the blocks from first to last in the set.
func (r *Ranges) addRun(first, last uint64) {
	i := r.search(first - 1)
	run, end := [2]uint64{first, last}, i
	for ; end < len(*r) && (*r)[end][0] <= last+1; end++ {
		run = [2]uint64{min(run[0], (*r)[end][0]), max(run[1], (*r)[end][1])}
	}
	*r = slices.Replace(*r, i, end, run)
}

// all yields the blocks in the set, in order.
func (r Ranges) all(yield func(uint64) bool) {
	for _, run := range r {
		for block := run[0]; block <= run[1]; block++ {
			if !yield(block) {
				return
			}
		}
	}
}

// lacking returns those of the blocks from first to last that are not in the set.
func (r Ranges) lacking(first, last uint64) (gaps Ranges) {
	for _, run := range r[r.search(first):] {
		if first < run[0] && first <= last {
			gaps = append(gaps, [2]uint64{first, min(run[0]-1, last)})
		}
		first = run[1] + 1
	}
	if first <= last {
		gaps = append(gaps, [2]uint64{first, last})
	}
	return gaps
}

// within returns those of the blocks from first to last that are in the set.
func (r Ranges) within(first, last uint64) Ranges { return r.lacking(first, last).lacking(first, last) }

// covers reports whether the set has all the blocks of another.
func (r Ranges) covers(other Ranges) bool {
	return !slices.ContainsFunc(other, func(run [2]uint64) bool { return r.Count(run[0], run[1]) <= run[1]-run[0] })
}

// last returns the highest block in the set, or zero.
func (r Ranges) last() uint64 {
	if len(r) == 0 {
		return 0
	}
	return r[len(r)-1][1]
}

// valid reports whether the runs are in their one form.
func (r Ranges) valid() bool {
	for i, run := range r {
		if run[0] > run[1] || i > 0 && (run[0] <= r[i-1][1] || run[0]-r[i-1][1] == 1) {
			return false
		}
	}
	return true
}
