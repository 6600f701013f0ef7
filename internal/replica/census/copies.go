package census

import (
	"math"
	"net/netip"
	"slices"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/placement"
)

// wholeCopies counts the hosts of some whole copies of the shard at a point. One
// owner may run every peer in a crowd, so those count as one, and it says if there are any.
//
// Of a faint crowd it takes the holders' own view, which shows in where they have put the shard: on
// eight hosts beyond the crowd if they see it, and on all of the inner core that has room if they do not.
func (t *Taker) wholeCopies(members []member, whole []copyOf, point uint64) (count int, crowded bool) {
	distances, radius := t.distancesFrom(point), t.table.Radius(item.Copies)
	crowds := placement.FindPlainCrowds(distances, t.table.Size())
	hosts, owners := map[netip.Prefix]bool{}, map[netip.Prefix]bool{}
	var sizes []int64
	for _, c := range whole {
		owner := t.table.Host(c.remote.Peer)
		if hosts[owner] = true; crowds.Has(uint64(c.remote.Peer.ID) ^ point) {
			owner, crowded = netip.Prefix{}, true
		}
		owners[owner], sizes = true, append(sizes, c.contents.Bytes())
	}
	if !crowded || len(owners) > item.Copies || !placement.Faint(distances, radius) {
		return len(owners), crowded
	}
	core, size := placement.Crowds{}.InnerCore(radius), placement.Median(sizes)
	if slices.ContainsFunc(members, func(m member) bool {
		return uint64(m.remote.Peer.ID)^point <= core && m.wouldTake(size) && t.table.Counts(m.remote.Peer) && !hosts[t.table.Host(m.remote.Peer)]
	}) {
		return len(owners), true
	}
	return len(hosts), false
}

// wholeAmong returns the copies of a shard that count. If nobody owns it, most parts
// may be stale, and only the fullest have its newest blocks.
func wholeAmong(copies []copyOf) []copyOf {
	bundles, locators := reference(copies, 0), reference(copies, 1)
	if !isOwned(copies) {
		for _, c := range copies {
			bundles, locators = max(bundles, c.contents[0].Count), max(locators, c.contents[1].Count)
		}
	}
	return slices.DeleteFunc(slices.Clone(copies), func(c copyOf) bool { return c.unserved || !c.isWhole(bundles, locators) })
}

func isOwned(copies []copyOf) bool {
	return slices.ContainsFunc(copies, func(c copyOf) bool { return !c.surplus })
}

// isWhole reports whether a copy counts, of a shard with so many items.
func (c copyOf) isWhole(bundles, locators int) bool {
	if c.surplus { // it will not catch up
		return !c.mirror && c.contents[0].Count >= bundles && c.contents[1].Count >= locators
	}
	return placement.Whole(c.contents[0].Count, bundles) && placement.Whole(c.contents[1].Count, locators)
}

// wouldTake reports whether holders give the member a place for a shard of some size.
func (m member) wouldTake(size int64) bool {
	return m.sound && !m.sheds && len(m.claims) > 0 && m.spare > size
}

// distancesFrom returns those of the peers round a point, as far out as its holders may lie.
func (t *Taker) distancesFrom(point uint64) []uint64 {
	const shells = 20
	near := t.table.Within(point, min(t.table.Radius(item.Copies), math.MaxUint64/shells)*shells)
	near = slices.DeleteFunc(near, func(c transport.Contact) bool { return !t.table.Counts(c) })
	distances := make([]uint64, len(near))
	for i, c := range near {
		distances[i] = uint64(c.ID) ^ point
	}
	return distances
}
