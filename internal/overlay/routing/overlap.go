package routing

import (
	"slices"

	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

// An Overlap counts the contacts that are in both of two lists.
type Overlap struct {
	Contacts int
	// Agree have hints that agree, and differ have two hints that do not. Of those, moved have a place in both.
	Agree, differ, moved int
}

// OverlapOf compares two lists, which it sorts.
func OverlapOf(a, b []hint.Entry) (o Overlap) {
	SortEntries(a, 0)
	SortEntries(b, 0)
	for len(a) > 0 && len(b) > 0 {
		switch order := compare(a[0].Contact, b[0].Contact, 0); {
		case order < 0:
			a = a[1:]
		case order > 0:
			b = b[1:]
		default:
			x, y := a[0].Hint, b[0].Hint
			a, b, o.Contacts = a[1:], b[1:], o.Contacts+1
			if x.Agrees(y) {
				o.Agree++
			} else if x != (hint.Hint{}) && y != (hint.Hint{}) {
				if o.differ++; x.Place.Known() && y.Place.Known() {
					o.moved++
				}
			}
		}
	}
	return o
}

// Namings returns, for each entry, how many of the lists have its contact. It sorts the entries first, and the lists.
func Namings(entries []hint.Entry, lists [][]hint.Entry) []int {
	SortEntries(entries, 0)
	namings := make([]int, len(entries))
	for _, list := range lists {
		SortEntries(list, 0)
		for i, e := range entries {
			for len(list) > 0 && byContact(list[0], e) < 0 {
				list = list[1:]
			}
			if len(list) > 0 && list[0].Contact == e.Contact {
				namings[i]++
			}
		}
	}
	return namings
}

// Without returns the entries whose contacts are neither among others, which it sorts, nor in a slice.
func Without(entries, others []hint.Entry, s wire.Slice) []hint.Entry {
	SortEntries(others, 0)
	return slices.DeleteFunc(slices.Clone(entries), func(e hint.Entry) bool {
		_, found := slices.BinarySearchFunc(others, e, byContact)
		return found || s.Contains(e.ID)
	})
}

func byContact(a, b hint.Entry) int { return compare(a.Contact, b.Contact, 0) }
