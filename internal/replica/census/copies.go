package census

import (
	"context"
	"math"
	"net/netip"
	"slices"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/replica/placement"
)

// countCopies enters a shard in a census.
func (t *Taker) countCopies(c *Census, shard item.Shard, members []member, copies []copyOf) {
	served, whole, point := counted(copies), stored(copies), t.sharding.Point(shard)
	atMost, _ := t.rarestCopies(members, served, &whole, point)
	n, crowded := t.rarestCopies(members, slices.DeleteFunc(served, func(c copyOf) bool { return c.unconfirmed }), &whole, point)
	if crowded {
		c.Crowded = append(c.Crowded, shard)
	}
	if len(copies) > 0 && n < item.Quorum {
		if c.Scarce = append(c.Scarce, shard); atMost >= item.Quorum {
			c.doubtful++
		}
	}
	c.Copies = append(c.Copies, make([]int, max(n+1-len(c.Copies), 0))...)
	c.Copies[n]++
}

// rarestCopies counts the hosts that have the rarest item of the shard at a point. One
// owner may run every peer in a crowd, so those count as one, and it says if there are any.
//
// Of a faint crowd it takes the holders' own view, which shows in where they have put the shard: on
// eight hosts beyond the crowd if they see it, and on all of the inner core that has room if they do not.
func (t *Taker) rarestCopies(members []member, copies []copyOf, whole *holdings.ItemSet, point uint64) (count int, crowded bool) {
	distances, radius := t.distancesFrom(point), t.table.Radius(item.Copies)
	crowds := placement.FindPlainCrowds(distances, t.table.Size())
	owners, _ := whole.Hosts(byOwner(copies, func(c copyOf) netip.Prefix {
		if crowds.Has(uint64(c.remote.Peer.ID) ^ point) {
			crowded = true
			return netip.Prefix{}
		}
		return t.hostOf(c)
	}))
	if !crowded || owners > item.Copies || !placement.Faint(distances, radius) {
		return owners, crowded
	}
	hosts := byOwner(copies, t.hostOf)
	core, size := placement.Crowds{}.InnerCore(radius), usual(copies, func(c copyOf) int64 { return c.Contents.Bytes() })
	if slices.ContainsFunc(members, func(m member) bool {
		holds := func(c holdings.Copy) bool { return c.Host == t.table.Host(m.remote.Peer) && whole.In(c) }
		return uint64(m.remote.Peer.ID)^point <= core && m.wouldTake(size) && t.table.Counts(m.remote.Peer) && !slices.ContainsFunc(hosts, holds)
	}) {
		return owners, true
	}
	count, _ = whole.Hosts(hosts)
	return count, false
}

// counted returns the copies of a shard that clients can read, and that have its locators.
func counted(copies []copyOf) []copyOf {
	locators, old := usual(copies, copyOf.locators), usual(copies, copyOf.oldLocators)
	if !isOwned(copies) { // Most parts may be stale, and only the fullest have the newest.
		for _, c := range copies {
			locators = max(locators, c.locators())
		}
	}
	return slices.DeleteFunc(slices.Clone(copies), func(c copyOf) bool {
		awaitsBridge := !c.Surplus && c.old != nil && c.oldLocators() >= old
		return c.unserved() || c.Mirror || c.locators() < locators && !awaitsBridge
	})
}

func (c copyOf) locators() int { return c.Contents[1].Count }

func (c copyOf) oldLocators() int { return c.old[c.Shard] }

// countOldLocators asks how many locators the members have without the newest blocks, if a bridge
// is placing those and a copy falls short. So one that lacks only those is told from one that has lost some.
func (t inquiry) countOldLocators(ctx context.Context, members []member, shards [][]copyOf, size uint64) {
	if !slices.ContainsFunc(shards, func(copies []copyOf) bool {
		locators := usual(copies, copyOf.locators)
		return slices.ContainsFunc(copies, func(c copyOf) bool { return c.fresh.Len() > 0 && !c.Surplus && c.locators() < locators })
	}) {
		return
	}
	each(len(members), func(i int) {
		m := &members[i]
		if !m.sound {
			return
		}
		if summary, err := t.summary(ctx, m.remote, placement.FirstNew(size)); err == nil {
			m.old = make(map[item.Shard]int, len(summary.Claims))
			for _, claim := range summary.Claims {
				m.old[claim.Shard] = claim.Contents[1].Count
			}
		}
	})
}

// usual returns a measure of a whole copy that no list gives. It is the median, which a minority cannot move.
// Surplus may be any part of a copy, so it counts only if nobody owns the shard.
func usual[N int | int64](copies []copyOf, measure func(copyOf) N) N {
	owned := isOwned(copies)
	var values []N
	for _, c := range copies {
		if !c.Surplus || !owned {
			values = append(values, measure(c))
		}
	}
	return placement.Median(values)
}

func isOwned(copies []copyOf) bool {
	return slices.ContainsFunc(copies, func(c copyOf) bool { return !c.Surplus })
}

// wouldTake reports whether holders give the member a place for a shard of some size.
func (m member) wouldTake(size int64) bool {
	return m.sound && !m.sheds && len(m.claims) > 0 && m.spare > size
}

// distancesFrom returns those of the peers round a point, as far out as all of a small network would lie.
func (t *Taker) distancesFrom(point uint64) []uint64 {
	const shells = placement.SmallNetwork / item.Copies
	near := t.table.Within(point, min(t.table.Radius(item.Copies), math.MaxUint64/shells)*shells)
	near = slices.DeleteFunc(near, func(c transport.Contact) bool { return !t.table.Counts(c) })
	distances := make([]uint64, len(near))
	for i, c := range near {
		distances[i] = uint64(c.ID) ^ point
	}
	return distances
}
