package census

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/placement"
)

// findLosses works out a census from what the members have proved, but for its counts of copies.
func (t inquiry) findLosses(ctx context.Context, members []member, shards [][]copyOf, size uint64, again []uint64) *Census {
	c := &Census{
		Newest: size - 1, Copies: []int{}, found: inventory{sharding: t.sharding},
		LostLocators: []item.Shard{}, LostIndex: []item.Shard{}, Scarce: []item.Shard{}, Crowded: []item.Shard{},
	}
	t.countMembers(c, members)
	for _, copies := range shards {
		c.found.shards = append(c.found.shards, found(copies))
	}
	blocks := c.found.blocks(size)
	if c.Stored = blocks.Span(); len(blocks) > 0 {
		first := t.firstLocated(ctx, members, c.Stored.From)
		c.Lost = blockset.Set{{From: first, To: c.Stored.To}}.Minus(blocks)
		c.countIndex(first)
	}
	t.findLostLocators(ctx, c, shards, blocks, again)
	return c
}

// countShards enters in a census the copies of each shard that holds anything, or should.
func (t inquiry) countShards(ctx context.Context, c *Census, members []member, shards [][]copyOf) {
	t.countOldLocators(ctx, members, shards, c.Newest+1)
	for shard, copies := range shards {
		if _, lost := slices.BinarySearch(c.LostLocators, item.Shard(shard)); lost || len(copies) > 0 {
			t.countCopies(c, item.Shard(shard), members, copies)
		}
	}
}

// countMembers enters the peers themselves in a census.
func (t *Taker) countMembers(c *Census, members []member) {
	hosts := map[netip.Prefix]bool{}
	for _, m := range members {
		hosts[t.table.Host(m.remote.Peer)], c.Loading = true, c.Loading || m.sound && m.filling
		if !m.sound || m.unserved() {
			c.Failing++
		} else if m.unconfirmed {
			c.Unconfirmed++
		}
		if m.unheard {
			c.Unheard++
		}
	}
	c.Peers, c.Hosts = len(members), len(hosts)
	c.HostsWithRoom, c.QuietSeconds = t.sumVitals(members)
}

// sumVitals returns how many hosts have room, and the median quiet in seconds, which a minority cannot move.
func (t *Taker) sumVitals(members []member) (hostsWithRoom int, quiet int64) {
	const someBlocks = 1 << 20 // bytes: an ordinary one takes 150 KB
	hosts := map[netip.Prefix]bool{}
	var seconds []int64
	for _, m := range members {
		if m.vitals == nil {
			continue
		}
		if seconds = append(seconds, int64(m.vitals.Quiet/time.Second)); m.vitals.Free >= someBlocks {
			hosts[t.table.Host(m.remote.Peer)] = true
		}
	}
	return len(hosts), placement.Median(seconds)
}
