package disk

import (
	"cmp"
	"hash/maphash"
	"slices"
)

// A ledger has the [Quota.Cost] of every file. A folder may have 260,000, whose names would take
// a map 30 MB, so it knows each by a secret hash of 64 bits, and keeps 8 bytes more.
type ledger struct {
	seed maphash.Seed
	// pages are each in order of hash.
	pages [ledgerPages][]charge
}

type charge struct {
	hash uint64
	cost int64
}

// ledgerPages keeps a page short enough to insert into.
const ledgerPages = 256

// find returns a name's page, and where in that it is or would go.
func (l *ledger) find(name string) (page *[]charge, i int, hash uint64, found bool) {
	hash = maphash.String(l.seed, name)
	page = &l.pages[hash%ledgerPages]
	i, found = slices.BinarySearchFunc(*page, hash, func(c charge, hash uint64) int { return cmp.Compare(c.hash, hash) })
	return page, i, hash, found
}

// cost returns zero for a file that it does not have.
func (l *ledger) cost(name string) int64 {
	if page, i, _, found := l.find(name); found {
		return (*page)[i].cost
	}
	return 0
}

func (l *ledger) count() (files int64) {
	for i := range l.pages {
		files += int64(len(l.pages[i]))
	}
	return files
}

// set forgets a file whose cost is zero.
func (l *ledger) set(name string, cost int64) {
	switch page, i, hash, found := l.find(name); {
	case found && cost == 0:
		*page = slices.Delete(*page, i, i+1)
	case found:
		(*page)[i].cost = cost
	case cost != 0 && len(*page) < cap(*page):
		*page = slices.Insert(*page, i, charge{hash, cost})
	case cost != 0: // Insert would double the page.
		*page = slices.Concat((*page)[:i], []charge{{hash, cost}}, (*page)[i:])
	}
}
