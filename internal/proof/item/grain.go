package item

import "iter"

// A Grain joins neighbouring shards into groups, by dropping so many last bits of their
// names. A group is thus a shard of a coarser [Sharding]. At grain zero it is one shard.
type Grain uint8

// MaxGrain leaves the finest sharding 64 groups.
const MaxGrain Grain = 18

// At returns the sharding whose shards are the groups of a grain.
func (s Sharding) At(g Grain) Sharding { return s - min(Sharding(g), s) }

// Group returns the group that a shard is in.
func (g Grain) Group(shard Shard) Shard { return shard >> g }

// Shards yields those of a group, in order.
func (g Grain) Shards(group Shard) iter.Seq[Shard] { return g.Overlaps(group, 0) }

// Overlaps yields, in order, the groups of another grain that share shards with a group.
func (g Grain) Overlaps(group Shard, other Grain) iter.Seq[Shard] {
	return func(yield func(Shard) bool) {
		first, last := g.Bounds(group, other)
		for id := first; id <= last; id++ {
			if !yield(id) {
				return
			}
		}
	}
}

// Bounds returns the first and the last of [Grain.Overlaps].
func (g Grain) Bounds(group Shard, other Grain) (first, last Shard) {
	return group << g >> other, ((group+1)<<g - 1) >> other
}
