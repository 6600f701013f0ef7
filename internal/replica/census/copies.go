package census

import (
	"math"
	"net/netip"
	"slices"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/replica/placement"
)

// rarestCopies counts the hosts that have the rarest of some items, of the shard at a point. One
// owner may run every peer in a Sybil cluster, so those count as one, and it says if there are any.
//
// Of a faint Sybil cluster it takes the holders' own view, which shows in where they have put the shard: on
// eight hosts beyond the Sybil cluster if they see it, and on all of the inner core that has room if they do not.
func (t *Taker) rarestCopies(members []member, copies []copyOf, items holdings.Positions, point uint64) (count int, crowded bool) {
	sample, radius := t.sampleAround(point), t.table.Radius(item.Copies)
	sybilClusters := placement.FindPlainSybilClusters(sample, t.table.Size())
	hosts, owners := map[netip.Prefix]bool{}, map[netip.Prefix]bool{}
	var sizes []int64
	owner := func(c copyOf) netip.Prefix {
		if sybilClusters.Has(uint64(c.remote.Peer.ID) ^ point) {
			return netip.Prefix{}
		}
		return t.table.Host(c.remote.Peer)
	}
	for _, c := range withRarest(items, copies, owner).copies {
		hosts[t.table.Host(c.remote.Peer)], owners[owner(c)] = true, true
		sizes, crowded = append(sizes, c.Contents.Bytes()), crowded || !owner(c).IsValid()
	}
	if !crowded || len(owners) > item.Copies || !placement.Faint(sample.Distances, radius) {
		return len(owners), crowded
	}
	core, size := placement.SybilClusters{}.InnerCore(radius), placement.Median(sizes)
	if slices.ContainsFunc(members, func(m member) bool {
		return uint64(m.remote.Peer.ID)^point <= core && m.wouldTake(size) && t.table.Counts(m.remote.Peer) && !hosts[t.table.Host(m.remote.Peer)]
	}) {
		return len(owners), true
	}
	return len(hosts), false
}

// counted returns the copies of a shard that clients can read, and that have its locators. If nobody
// owns it, most parts may be stale, and only the fullest have the newest.
func counted(copies []copyOf) []copyOf {
	locators := usualLocators(copies)
	if !isOwned(copies) {
		for _, c := range copies {
			locators = max(locators, c.Contents[1].Count)
		}
	}
	return slices.DeleteFunc(slices.Clone(copies), func(c copyOf) bool {
		has := c.Contents[1].Count
		return c.refusedRead || c.hidden || c.Mirror || !placement.Whole(has, locators) || c.Surplus && has < locators // which will not catch up
	})
}

func isOwned(copies []copyOf) bool {
	return slices.ContainsFunc(copies, func(c copyOf) bool { return !c.Surplus })
}

// wouldTake reports whether holders give the member a place for a shard of some size.
func (m member) wouldTake(size int64) bool {
	return m.sound && !m.refusedRead && len(m.claims) > 0 && m.spare > size
}

// sampleAround returns the peers round a point, as far out as all of a small network would lie.
func (t *Taker) sampleAround(point uint64) placement.Sample {
	const shells = placement.SmallNetwork / item.Copies
	near := t.table.Within(point, min(t.table.Radius(item.Copies), math.MaxUint64/shells)*shells)
	sample := placement.Sample{Hosts: t.table.HostRule(), Distances: make([]uint64, 0, len(near))}
	for _, c := range near {
		if t.table.Counts(c) {
			sample.Add(uint64(c.ID)^point, c.Addr.Addr())
		}
	}
	return sample
}
