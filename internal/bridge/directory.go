package bridge

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"sort"

	"github.com/larchain/tracewell/internal/routing"
	"github.com/larchain/tracewell/internal/transport"
)

// crowdPlaces is how many of a shard's places go to members of crowds while
// other peers can be had. Crowds may be honest, and readers ask the nearest
// first, so they get some. But they must stay a minority of a [Quorum].
const crowdPlaces = 2

// A directory is the peers that a survey found, in the order in which a shard
// is offered to them. It is never changed.
type directory struct {
	contacts []transport.Contact // by ID
	// crowded says for each whether it lies where there are more than chance allows.
	crowded []bool
	// size is that of the network without its crowds.
	size int
}

func newDirectory(contacts []transport.Contact, size int) *directory {
	slices.SortFunc(contacts, func(a, b transport.Contact) int { return cmp.Compare(a.ID, b.ID) })
	d := &directory{contacts: contacts, crowded: make([]bool, len(contacts)), size: size}
	d.markCrowds(0, len(contacts), 63)
	return d
}

// split divides contacts that differ in no higher bit by one bit of their IDs.
func (d *directory) split(from, to, bit int) int {
	return from + sort.Search(to-from, func(i int) bool { return d.contacts[from+i].ID>>bit&1 == 1 })
}

// markCrowds marks the prefixes that together pass their plausible counts by
// most, and returns that excess. A wider prefix has room for more, so it is
// marked only if the crowd fills it, and honest neighbours are left out.
func (d *directory) markCrowds(from, to, bit int) int {
	if to-from <= routing.Plausible(0) || bit < 0 {
		return 0
	}
	mid := d.split(from, to, bit)
	apart := d.markCrowds(from, mid, bit-1) + d.markCrowds(mid, to, bit-1)
	whole := to - from - routing.Plausible(math.Ldexp(float64(d.size), bit-63))
	if whole <= apart {
		return apart
	}
	for i := from; i < to; i++ {
		d.crowded[i] = true
	}
	return whole
}

// walk visits the indexes of some contacts, nearest to point first, until visit returns false.
func (d *directory) walk(point uint64, from, to, bit int, visit func(int) bool) bool {
	if to-from <= 1 || bit < 0 {
		return from == to || visit(from)
	}
	mid := d.split(from, to, bit)
	if point>>bit&1 == 0 {
		return d.walk(point, from, mid, bit-1, visit) && d.walk(point, mid, to, bit-1, visit)
	}
	return d.walk(point, mid, to, bit-1, visit) && d.walk(point, from, mid, bit-1, visit)
}

// order yields the index of every contact, nearest to point first. But beyond
// the first few, the members of crowds come after everyone else.
func (d *directory) order(point uint64) iter.Seq[int] {
	return func(yield func(int) bool) {
		for _, last := range []bool{false, true} {
			members := 0
			if !d.walk(point, 0, len(d.contacts), 63, func(i int) bool {
				if d.crowded[i] {
					members++
				}
				return last != (d.crowded[i] && members > crowdPlaces) || yield(i)
			}) {
				return
			}
		}
	}
}
