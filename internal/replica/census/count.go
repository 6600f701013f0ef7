package census

import (
	"cmp"
	"context"
	"net/netip"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/replica/placement"
)

// A copyOf is one sound peer's claim to one shard.
type copyOf struct {
	remote   holdings.Remote
	contents holdings.Contents
	// has are the positions of its items, and fresh those of freshBlocks, which a bridge may still be placing.
	has, fresh  holdings.Positions
	freshBlocks blockset.Set
	// unprovable has the blocks that the peer says it cannot prove. Its word against itself needs no check.
	unprovable blockset.Set
	// mirror says that it shows that the blocks exist, and counts as no copy.
	mirror bool
	// surplus says that it is not kept current.
	surplus bool
	// unserved says that clients cannot get it.
	unserved bool
	// unconfirmed says that they may not be able to.
	unconfirmed bool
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
	shards := map[item.Shard][]copyOf{}
	for _, m := range members {
		if hosts[t.table.Host(m.remote.Peer)] = true; !m.sound {
			if c.Failing++; m.unheard {
				c.Unheard++
			}
			if m.late {
				c.late++
			}
			continue
		}
		switch {
		case m.sheds || m.hidden:
			c.Failing++
		case m.unconfirmed:
			c.Unconfirmed++
		case m.slow:
			c.Slow++
		}
		unprovable := cmp.Or(m.vitals, &Vitals{}).Unprovable
		for _, claim := range m.claims {
			if claim.Contents.Count() > 0 {
				shards[claim.Shard] = append(shards[claim.Shard], copyOf{
					remote: m.remote, contents: claim.Contents, has: claim.Positions, freshBlocks: m.fresh, unprovable: unprovable,
					mirror: claim.Mirror, surplus: claim.Surplus, unserved: m.sheds || m.hidden, unconfirmed: m.unconfirmed || m.slow,
				})
			}
		}
	}
	for shard, copies := range shards {
		if slices.ContainsFunc(copies, func(c copyOf) bool { return !c.mirror }) {
			shards[shard] = slices.DeleteFunc(copies, func(c copyOf) bool { return c.mirror })
		}
	}
	c.Hosts = len(hosts)
	c.found = t.itemsFound(ctx, shards, size)
	found := c.found.blocks(size)
	if c.Stored = found.Span(); len(found) > 0 {
		c.Lost = blockset.Set{{From: t.firstLocated(ctx, members, t.firstUnprovable(members, c.Stored.From)), To: c.Stored.To}}.Minus(found)
		c.Lost = c.Lost.Within(blockset.Through(t.from, c.Newest))
	}
	kept := t.manySay(members, member.keepsIndex)
	c.countIndex(t.from, kept)
	c.lacksIndex = !kept && len(found) > 0 && t.root.Anchor().Advances()

	holed := map[item.Shard]bool{}
	for _, lost := range t.lostLocators(ctx, shards, found, again) {
		holed[t.sharding.Of(lost.Key)], c.Incomplete = true, append(c.Incomplete, lost.Block)
	}
	c.Incomplete = slices.Compact(slices.Sorted(slices.Values(c.Incomplete)))
	for _, span := range c.Lost {
		for i := range min(span.Len(), uint64(t.sharding.Count())) {
			holed[t.sharding.Of(item.BundleKey(span.From+i))] = true
		}
	}
	locators := make([]int, t.sharding.Count())
	for shard, copies := range shards {
		locators[shard] = usualLocators(copies)
	}
	usual := placement.Median(slices.Clone(locators))
	for shard := range item.Shard(t.sharding.Count()) {
		thin := holed[shard] || placement.TooFew(locators[shard], usual)
		if thin {
			c.LostLocators = append(c.LostLocators, shard)
		}
		if thin || len(shards[shard]) > 0 {
			whole, items := counted(shards[shard]), stored(shards[shard])
			atMost, _ := t.rarestCopies(members, whole, items, t.sharding.Point(shard))
			whole = slices.DeleteFunc(whole, func(c copyOf) bool { return c.unconfirmed })
			n, crowded := t.rarestCopies(members, whole, items, t.sharding.Point(shard))
			if crowded {
				c.Crowded = append(c.Crowded, shard)
			}
			if len(shards[shard]) > 0 && n < item.Quorum {
				if c.Scarce = append(c.Scarce, shard); atMost >= item.Quorum {
					c.doubtful++
				}
			}
			c.Copies = append(c.Copies, make([]int, max(n+1-len(c.Copies), 0))...)
			c.Copies[n]++
		}
	}
	return c
}

// usualLocators returns how many a whole copy has. No list says, so it is the median, which a minority cannot move.
// Surplus may be any part of a copy, so it counts only if nobody owns the shard.
func usualLocators(copies []copyOf) int {
	owned := isOwned(copies)
	var counts []int
	for _, c := range copies {
		if !c.surplus || !owned {
			counts = append(counts, c.contents[1].Count)
		}
	}
	return placement.Median(counts)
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
	hosts, roomy := map[netip.Prefix]bool{}, map[netip.Prefix]bool{}
	var seconds []int64
	for _, m := range members {
		if m.vitals == nil {
			continue
		}
		if seconds = append(seconds, int64(m.vitals.Quiet/time.Second)); m.vitals.Restored {
			c.Restored++
		}
		if host := t.table.Host(m.remote.Peer); t.table.Counts(m.remote.Peer) && !m.hidden {
			if hosts[host] = true; m.vitals.Free >= someBlocks {
				roomy[host] = true
			}
		}
	}
	c.manyRestored = t.manySay(members, func(m member) bool { return m.vitals != nil && m.vitals.Restored })
	c.HostsWithRoom, c.fullHosts, c.QuietSeconds = len(roomy), len(hosts)-len(roomy), placement.Median(seconds)
}
