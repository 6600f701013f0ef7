package census

import (
	"context"
	"maps"
	"net/netip"
	"slices"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/audit"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/storage/store"
)

// blocksFound returns the blocks that a sound peer has. It first completes each shard's copies, and removes the false ones.
func (t inquiry) blocksFound(ctx context.Context, shards map[item.Shard][]copyOf, size uint64) (blocks blockset.Set) {
	ids := slices.Collect(maps.Keys(shards))
	checked := make([][]copyOf, len(ids))
	each(len(ids), func(i int) {
		copies := t.withPositions(ctx, ids[i], shards[ids[i]], size)
		for j, c := range copies {
			copies[j].bundles = c.bundles.Minus(c.unprovable)
		}
		checked[i] = t.withoutFalse(ctx, ids[i], copies)
	})
	found := make([]bool, size)
	for i, shard := range ids {
		var has blockset.Set
		for _, c := range checked[i] {
			has = has.Union(c.bundles)
		}
		for position := range has.Values() {
			found[t.blockAt(shard, position)] = true
		}
		shards[shard] = checked[i]
	}
	for block, ok := range found { // in order, or the set would have a run for each block on the way
		if ok {
			blocks.Add(blockset.One(uint64(block)))
		}
	}
	return blocks
}

func (t *Taker) blockAt(shard item.Shard, position uint64) uint64 {
	return position<<t.sharding | t.sharding.FirstBlock(shard)
}

// withPositions fills in the bundles of the copies that came without positions. Block numbers
// say what a shard should hold, so only a copy that falls short need be listed.
func (t inquiry) withPositions(ctx context.Context, shard item.Shard, copies []copyOf, size uint64) []copyOf {
	expected, _ := holdings.Expected(item.Bundle, t.sharding, shard, size)
	for i := range copies {
		switch c := &copies[i]; {
		case c.bundles != nil, c.contents[0].Count == 0:
		case uint64(c.contents[0].Count) == expected.Len():
			c.bundles = blockset.Set{expected}
		default:
			// Others with the same tally have the same, whichever of them answers.
			listed := t.list(ctx, c.remote, holdings.Section{Shard: shard, Kind: item.Bundle, Blocks: store.Range{To: size}})
			for j, other := range copies {
				if other.bundles == nil && other.contents[0].Same(c.contents[0]) && listed.Len() >= uint64(c.contents[0].Count) {
					copies[j].bundles = listed
				}
			}
		}
	}
	return copies
}

// list returns the positions of the bundles that a peer lists, or none if it fails to.
func (t inquiry) list(ctx context.Context, remote holdings.Remote, s holdings.Section) (listed blockset.Set) {
	var entries []store.Entry
	_ = t.line.ask(ctx, func() (err error) {
		entries, err = remote.Entries(ctx, s)
		return err
	})
	for _, e := range entries {
		listed.Add(blockset.One(e.Block >> t.sharding))
	}
	return listed
}

// withoutFalse asks for a bundle that only a few of a shard's holders claim, and removes their copies if it does not come.
// One peer could otherwise make any shard look scarce, or hide a loss.
func (t inquiry) withoutFalse(ctx context.Context, shard item.Shard, copies []copyOf) []copyOf {
	for {
		few := withRarest(stored(copies), copies, func(c copyOf) netip.Prefix { return t.table.Host(c.remote.Peer) })
		if len(few.copies) == 0 || len(few.copies) == len(copies) || len(few.copies) >= item.Quorum {
			return copies
		}
		var a audit.Audit
		a.Probes[0] = audit.Probe{
			Section: holdings.Section{Shard: shard, Kind: item.Bundle, Blocks: blockset.One(t.blockAt(shard, few.position))}, Claim: holdings.Tally{Count: 1},
		}
		if slices.ContainsFunc(few.copies, func(c copyOf) bool { return audit.Delivered(t.run(ctx, a, c.remote)) }) {
			return copies
		}
		copies = slices.DeleteFunc(copies, func(c copyOf) bool { return c.bundles.Has(few.position) })
	}
}

// stored returns the positions that some copy has had for longer than a bridge needs to bring a block to the others.
func stored(copies []copyOf) (all blockset.Set) {
	for _, c := range copies {
		if !all.Covers(c.bundles) {
			all = all.Union(c.bundles.Minus(c.fresh))
		}
	}
	return all
}

// positionsIn returns those of some blocks in a shard.
func (t *Taker) positionsIn(shard item.Shard, blocks blockset.Set) (positions blockset.Set) {
	for _, r := range blocks {
		before, _ := holdings.Expected(item.Bundle, t.sharding, shard, r.From)
		through, _ := holdings.Expected(item.Bundle, t.sharding, shard, r.To)
		positions.Add(blockset.Range{From: before.To, To: through.To})
	}
	return positions
}

// A rarity is the bundle of a shard that fewest owners have, and their copies.
type rarity struct {
	position uint64
	copies   []copyOf
}

// withRarest finds the rarest of some bundles. Without any, it returns every copy.
func withRarest(of blockset.Set, copies []copyOf, owner func(copyOf) netip.Prefix) rarity {
	parts := make([]holdings.Part, len(copies))
	for i, c := range copies {
		parts[i] = holdings.Part{Host: owner(c), Has: c.bundles}
	}
	position, _ := holdings.Rarest(of, parts)
	return rarity{position, slices.DeleteFunc(slices.Clone(copies), func(c copyOf) bool { return len(of) > 0 && !c.bundles.Has(position) })}
}
