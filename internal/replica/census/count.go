package census

import (
	"cmp"
	"context"
	"iter"
	"net/netip"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/replica/placement"
)

// A copyOf is one peer's claim to one shard. A network has half a million, so it repeats nothing of either.
type copyOf struct {
	*member
	*holdings.Claim
	// placing, if not nil, has the positions of the member's fresh blocks, which a bridge may still be placing.
	placing *holdings.Positions
}

// count works out a census from what the members have proved.
func (t inquiry) count(ctx context.Context, members []member, size uint64, again []uint64) *Census {
	c := &Census{
		Peers: len(members), Newest: size - 1, Copies: []int{},
		LostLocators: []item.Shard{}, Scarce: []item.Shard{}, Crowded: []item.Shard{},
	}
	t.sumVitals(c, members)
	c.Loading = t.manySay(members, func(m member) bool { return m.filling })
	hosts := map[netip.Prefix]bool{}
	shards, unproven := map[item.Shard][]copyOf{}, map[item.Shard][]copyOf{}
	for i, m := range members {
		if hosts[t.table.Host(m.remote.Peer)] = true; !m.sound && m.late {
			c.late++
		}
		switch {
		case !m.sound && !m.slow:
			if c.Failing++; m.unheard {
				c.Unheard++
			}
		case m.refusedRead || m.hidden:
			c.Failing++
		case m.unconfirmed:
			c.Unconfirmed++
		case m.slow:
			c.Slow++
		}
		into := shards
		if m.unproven {
			into = unproven
		} else if !m.sound {
			continue
		}
		for j, claim := range m.claims {
			if claim.Contents.Count() > 0 {
				into[claim.Shard] = append(into[claim.Shard], copyOf{member: &members[i], Claim: &m.claims[j]})
			}
		}
	}
	for shard, copies := range shards {
		if slices.ContainsFunc(copies, func(c copyOf) bool { return !c.Mirror }) {
			shards[shard] = slices.DeleteFunc(copies, func(c copyOf) bool { return c.Mirror })
		}
	}
	c.Hosts = len(hosts)
	c.found = t.itemsFound(ctx, shards, unproven, size)
	found := c.found.blocks(size)
	c.Unproven = t.unprovenItems(ctx, unproven, size).Minus(found).Within(blockset.Through(max(t.from, 1), c.Newest))
	if claimed := found.Union(c.Unproven); len(claimed) > 0 {
		c.Stored = claimed.Span()
		c.Lost = blockset.Set{{From: t.firstLocated(ctx, members, t.firstUnprovable(members, c.Stored.From)), To: c.Stored.To}}.Minus(claimed)
		c.Lost = c.Lost.Within(blockset.Through(t.from, c.Newest))
	}
	kept := t.manySay(members, member.keepsIndex)
	c.countIndex(t.from, kept)
	if t.root.Anchor().Advances() { // or no pin will be newer
		c.countEpochs(t.from)
	}
	c.lacksIndex = !kept && len(found) > 0 && t.root.Anchor().Advances()

	holed := map[item.Shard]bool{}
	for _, lost := range t.lostLocators(ctx, shards, found, again) {
		holed[t.sharding.Of(lost.Key)], c.Incomplete = true, append(c.Incomplete, lost.Block)
	}
	c.Incomplete = slices.Compact(slices.Sorted(slices.Values(c.Incomplete)))
	for shard := range shardsOf(t.sharding, c.Lost) {
		holed[shard] = true
	}
	locators := make([]int, t.sharding.Count())
	for shard, copies := range shards {
		locators[shard] = max(usualLocators(copies), t.placedLocators(copies, t.sharding.Point(shard)))
	}
	usual := placement.Median(slices.Clone(locators))
	for shard := range item.Shard(t.sharding.Count()) {
		thin := holed[shard] || placement.TooFew(locators[shard], usual)
		if thin {
			c.LostLocators = append(c.LostLocators, shard)
		}
		if thin || len(shards[shard]) > 0 {
			whole, items := counted(shards[shard]), stored(shards[shard])
			slow := slices.DeleteFunc(unproven[shard], func(c copyOf) bool { return !c.slow })
			atMost, _ := t.rarestCopies(members, slices.Concat(whole, slow), items, t.sharding.Point(shard))
			whole = slices.DeleteFunc(whole, func(c copyOf) bool { return c.unconfirmed || c.slow })
			n, crowded := t.rarestCopies(members, whole, items, t.sharding.Point(shard))
			if crowded {
				c.Crowded = append(c.Crowded, shard)
			}
			if len(shards[shard]) > 0 && n < item.Quorum {
				if c.Scarce = append(c.Scarce, shard); atMost >= item.Quorum {
					c.maybeScarce++
				}
			}
			c.Copies = append(c.Copies, make([]int, max(n+1-len(c.Copies), 0))...)
			c.Copies[n]++
		}
	}
	return c
}

// shardsOf yields the shards of some blocks' bundles, perhaps more than once.
func shardsOf(sharding item.Sharding, blocks blockset.Set) iter.Seq[item.Shard] {
	return func(yield func(item.Shard) bool) {
		for _, span := range blocks {
			for i := range min(span.Len(), uint64(sharding.Count())) {
				if !yield(sharding.Of(item.BundleKey(span.From + i))) {
					return
				}
			}
		}
	}
}

// usualLocators returns how many a whole copy has. No list says, so it is the median, which a minority cannot move.
// Surplus may be any part of a copy, so it counts only if nobody owns the shard.
func usualLocators(copies []copyOf) int {
	owned := isOwned(copies)
	var counts []int
	for _, c := range copies {
		if !c.Surplus || !owned {
			counts = append(counts, c.Contents[1].Count)
		}
	}
	return placement.Median(counts)
}

// placedLocators returns how many a quorum of the nearest hosts own, of the shard at a point. A backfill writes only to those.
// The rest of the region are as many, and fill their copies in spare time, so the median alone would take their lag for a loss.
func (t *Taker) placedLocators(copies []copyOf, point uint64) int {
	owners := slices.DeleteFunc(slices.Clone(copies), func(c copyOf) bool { return c.Surplus })
	slices.SortFunc(owners, func(a, b copyOf) int {
		return cmp.Compare(uint64(a.remote.Peer.ID)^point, uint64(b.remote.Peer.ID)^point)
	})
	hosts, counts := make([]netip.Prefix, 0, item.Copies), make([]int, 0, item.Copies)
	for _, c := range owners {
		if host := t.table.Host(c.remote.Peer); len(hosts) < item.Copies && !slices.Contains(hosts, host) {
			hosts, counts = append(hosts, host), append(counts, c.Contents[1].Count)
		}
	}
	if slices.Sort(counts); len(counts) < item.Quorum {
		return 0
	}
	return counts[len(counts)-item.Quorum]
}

// manySay reports whether sound peers on [item.Quorum] hosts say something, or on most. Fewer could make it up.
func (t *Taker) manySay(members []member, says func(member) bool) bool {
	all, saying := map[netip.Prefix]bool{}, map[netip.Prefix]bool{}
	for _, m := range members {
		if host := t.table.Host(m.remote.Peer); m.sound {
			if all[host] = true; says(m) {
				saying[host] = true
			}
		}
	}
	return len(saying) >= min(item.Quorum, len(all)/2+1)
}

// sumVitals enters what the members say of themselves. The quiet is their median, which a minority cannot move.
func (t *Taker) sumVitals(c *Census, members []member) {
	const someBlocks = 1 << 20 // bytes: an ordinary one takes 150 KB
	hosts, roomy, fresh := map[netip.Prefix]bool{}, map[netip.Prefix]bool{}, map[netip.Prefix]bool{}
	var seconds []int64
	for _, m := range members {
		if m.vitals == nil {
			continue
		}
		if seconds = append(seconds, int64(m.vitals.Quiet/time.Second)); m.vitals.Restarted {
			c.Restarted++
		}
		if host := t.table.Host(m.remote.Peer); t.table.Counts(m.remote.Peer) && !m.hidden {
			if hosts[host] = true; m.vitals.Free >= someBlocks {
				roomy[host] = true
			}
			if !m.vitals.Restarted {
				fresh[host] = true
			}
		}
	}
	// A third is more than the liars can be, so one is honest. Without attesters, the chain ends at the pin.
	c.fresh = 3*len(fresh) > len(hosts) || !t.root.Anchor().Advances()
	c.HostsWithRoom, c.fullHosts, c.QuietSeconds = len(roomy), len(hosts)-len(roomy), placement.Median(seconds)
}
