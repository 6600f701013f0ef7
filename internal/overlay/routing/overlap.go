package routing

import (
	"sort"

	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/transport"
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
	index := IndexOf(b)
	for i := range a {
		other := index.Find(a[i].Contact)
		if other == nil || i > 0 && a[i].Contact == a[i-1].Contact {
			continue
		}
		x, y := a[i].Hint, other.Hint
		if o.Contacts++; x == y || x.Agrees(y) {
			o.Agree++
		} else if x != (hint.Hint{}) && y != (hint.Hint{}) {
			if o.differ++; x.Place.Known() && y.Place.Known() {
				o.moved++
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
		index := IndexOf(list)
		for i := range entries {
			if index.Has(entries[i].Contact) {
				namings[i]++
			}
		}
	}
	return namings
}

// Without returns the entries whose contacts are neither among others, which it sorts, nor in a slice.
func Without(entries, others []hint.Entry, s wire.Slice) (rest []hint.Entry) {
	index := IndexOf(others)
	for i := range entries {
		if e := &entries[i]; !index.Has(e.Contact) && !s.Contains(e.ID) {
			rest = append(rest, *e)
		}
	}
	return rest
}

// An Index finds contacts in a list. It takes one step for each of those that are sought in the list's order.
type Index struct {
	list []hint.Entry
	// next is the place after the last that was found.
	next int
}

// IndexOf sorts a list, and returns its index. The list's contacts must not change while that is in use.
func IndexOf(list []hint.Entry) *Index {
	SortEntries(list, 0)
	return &Index{list: list}
}

// Has reports whether the list has a contact.
func (x *Index) Has(c transport.Contact) bool { return x.Find(c) != nil }

// Find returns a contact's entry in the list, or nil.
func (x *Index) Find(c transport.Contact) *hint.Entry {
	list, at := x.list, x.next
	if at == len(list) || list[at].Contact != c {
		at = sort.Search(len(list), func(i int) bool {
			return list[i].ID > c.ID || list[i].ID == c.ID && list[i].Addr.Compare(c.Addr) >= 0
		})
		if at == len(list) || list[at].Contact != c {
			x.next = at
			return nil
		}
	}
	x.next = at + 1
	return &list[at]
}
