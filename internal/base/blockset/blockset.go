// Package blockset has sets of block numbers, or of positions in any list, as runs.
package blockset

import (
	"cmp"
	"fmt"
	"iter"
	"math"
	"slices"
	"sort"
	"strings"
)

// A Range is the numbers from From up to, but not including, To.
type Range struct{ From, To uint64 }

// All is the range of every block.
var All = Range{0, math.MaxUint64}

// One returns the range of a single number.
func One(n uint64) Range { return Range{n, n + 1} }

// Through returns the range from first to last, both included.
func Through(first, last uint64) Range { return Range{first, last + 1} }

// Len returns how many numbers the range has.
func (r Range) Len() uint64 { return r.To - min(r.From, r.To) }

// Has reports whether a number is in the range.
func (r Range) Has(n uint64) bool { return r.From <= n && n < r.To }

// Covers reports whether another range lies within this one.
func (r Range) Covers(o Range) bool { return r.From <= o.From && o.To <= r.To }

// Overlaps reports whether two ranges, which are not empty, have a number in common.
func (r Range) Overlaps(o Range) bool { return r.From < o.To && o.From < r.To }

// String gives the first and last number, as people write them.
func (r Range) String() string {
	if r.Len() == 1 {
		return fmt.Sprint(r.From)
	}
	return fmt.Sprintf("%d-%d", r.From, r.To-1)
}

// A Set is ranges that are in order, are not empty, and do not touch. So equal sets are equal slices.
// Only [Set.Add] changes one, and no method returns memory that it shares with its operands.
type Set []Range

// Of returns the set of all that some ranges have, in whatever order they come.
func Of(ranges ...Range) (s Set) {
	for _, r := range slices.SortedFunc(slices.Values(ranges), func(a, b Range) int { return cmp.Compare(a.From, b.From) }) {
		s = s.extend(r)
	}
	return s
}

// extend adds a range that begins no sooner than any of the set's.
func (s Set) extend(r Range) Set {
	if n := len(s); r.Len() == 0 {
		return s
	} else if n > 0 && r.From <= s[n-1].To {
		s[n-1].To = max(s[n-1].To, r.To)
		return s
	}
	return append(s, r)
}

// search returns the index of the first range that ends after a number.
func (s Set) search(n uint64) int {
	return sort.Search(len(s), func(i int) bool { return s[i].To > n })
}

// Add puts a range in the set, in place.
func (s *Set) Add(r Range) {
	if r.Len() == 0 {
		return
	}
	first := s.search(max(r.From, 1) - 1)
	end := first
	for ; end < len(*s) && (*s)[end].From <= r.To; end++ {
		r = Range{min(r.From, (*s)[end].From), max(r.To, (*s)[end].To)}
	}
	*s = slices.Replace(*s, first, end, r)
}

// Has reports whether a number is in the set.
func (s Set) Has(n uint64) bool {
	i := s.search(n)
	return i < len(s) && s[i].From <= n
}

// Len returns how many numbers the set has.
func (s Set) Len() (n uint64) {
	for _, r := range s {
		n += r.Len()
	}
	return n
}

// Span returns the range from the lowest number to the highest, which is empty if the set is.
func (s Set) Span() Range {
	if len(s) == 0 {
		return Range{}
	}
	return Range{s[0].From, s[len(s)-1].To}
}

// Covers reports whether the set has every number of another. It allocates nothing.
func (s Set) Covers(o Set) bool {
	return !slices.ContainsFunc(o, func(r Range) bool {
		i := s.search(r.From)
		return i == len(s) || !s[i].Covers(r)
	})
}

// Overlaps reports whether two sets have a number in common. It allocates nothing.
func (s Set) Overlaps(o Set) bool {
	return slices.ContainsFunc(o, func(r Range) bool {
		i := s.search(r.From)
		return i < len(s) && s[i].From < r.To
	})
}

// Union returns the numbers that are in either set.
func (s Set) Union(o Set) Set {
	both := slices.Grow(Set(nil), len(s)+len(o))
	for len(s)+len(o) > 0 {
		if len(s) == 0 || len(o) > 0 && o[0].From < s[0].From {
			s, o = o, s
		}
		both, s = both.extend(s[0]), s[1:]
	}
	return both
}

// Minus returns the numbers that are in the set and not in another.
func (s Set) Minus(o Set) (rest Set) {
	for _, r := range s {
		for o = o[o.search(r.From):]; len(o) > 0 && o[0].To <= r.To; o = o[1:] {
			rest, r.From = rest.extend(Range{r.From, o[0].From}), o[0].To
		}
		if len(o) > 0 {
			r.To = min(r.To, o[0].From)
		}
		rest = rest.extend(r)
	}
	return rest
}

// Within returns the numbers of the set that are in a range.
func (s Set) Within(r Range) (part Set) {
	for _, run := range s[s.search(r.From):] {
		if run.From >= r.To {
			break
		}
		part = part.extend(Range{max(run.From, r.From), min(run.To, r.To)})
	}
	return part
}

// Values yields the numbers in order.
func (s Set) Values() iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for _, r := range s {
			for n := r.From; n < r.To; n++ {
				if !yield(n) {
					return
				}
			}
		}
	}
}

// Valid reports whether ranges that were read from somewhere have the form of a set.
func (s Set) Valid() bool { return slices.Equal(s, Of(s...)) }

func (s Set) String() string {
	texts := make([]string, len(s))
	for i, r := range s {
		texts[i] = r.String()
	}
	return strings.Join(texts, ", ")
}
