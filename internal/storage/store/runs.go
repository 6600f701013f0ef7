package store

import (
	"cmp"
	"slices"
)

// runs is a set of numbers, as ranges that are in order and do not touch.
type runs []Range

// joined returns the set of all that some ranges have. It reuses their memory.
func joined(ranges []Range) runs {
	slices.SortFunc(ranges, func(a, b Range) int { return cmp.Compare(a.From, b.From) })
	set := ranges[:0]
	for _, r := range ranges {
		if last := len(set) - 1; last >= 0 && r.From <= set[last].To {
			set[last].To = max(set[last].To, r.To)
		} else {
			set = append(set, r)
		}
	}
	return set
}

func (set runs) count() (n int) {
	for _, r := range set {
		n += int(r.To - r.From)
	}
	return n
}

func (set runs) and(other runs) runs { return joined(slices.Concat(set, other)) }

func (set runs) without(other runs) (rest runs) {
	for _, r := range set {
		for len(other) > 0 && other[0].From < r.To {
			if r.From < other[0].From {
				rest = append(rest, Range{r.From, other[0].From})
			}
			if r.From = max(r.From, other[0].To); r.From >= r.To {
				break
			}
			other = other[1:]
		}
		if r.From < r.To {
			rest = append(rest, r)
		}
	}
	return rest
}
