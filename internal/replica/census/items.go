package census

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net/netip"
	"slices"
	"sync"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/expected"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/audit"
	"github.com/larchain/tracewell/internal/replica/holdings"
)

// itemsFound returns the bundles, pages and tiles that a sound peer has. It removes the copies that
// are false, and moves to unproven those whose rare bundles have only not come in time.
func (t inquiry) itemsFound(ctx context.Context, shards, unproven map[item.Shard][]copyOf, size uint64) inventory {
	var mu sync.Mutex
	return t.inventoryOf(ctx, shards, size, func(list expected.List, k int, copies []copyOf) []copyOf {
		kept, late := t.withoutFalse(ctx, list, k, copies)
		if len(late) > 0 && !t.forLosses {
			mu.Lock()
			defer mu.Unlock()
			unproven[list.Shard] = append(unproven[list.Shard], late...)
		}
		return kept
	})
}

// A copyFilter returns the copies of a list, which is of the k-th kind, that count.
type copyFilter func(list expected.List, k int, copies []copyOf) []copyOf

// inventoryOf returns the bundles, pages and tiles that some copies have. It first completes each shard's copies, and sifts them.
func (t inquiry) inventoryOf(ctx context.Context, shards map[item.Shard][]copyOf, size uint64, sift copyFilter) inventory {
	ids := slices.Collect(maps.Keys(shards))
	checked := make([][]copyOf, len(ids))
	each(len(ids), func(i int) {
		checked[i] = shards[ids[i]]
		for k, kind := range holdings.Kinds {
			if list := (expected.List{Kind: kind, Sharding: t.sharding, Shard: ids[i]}); expected.Listed(kind) {
				t.fillPositions(ctx, list, k, checked[i], size)
				checked[i] = sift(list, k, checked[i])
			}
		}
	})
	found := inventory{t.sharding, make([]holdings.Positions, t.sharding.Count())}
	for i, shard := range ids {
		for _, c := range checked[i] {
			for k, has := range c.Positions {
				if all := &found.shards[shard][k]; !all.Covers(has) {
					*all = all.Union(has)
				}
			}
		}
		shards[shard] = checked[i]
	}
	return found
}

// fillPositions works out which items of a list, which is of the k-th kind, each copy has and can prove.
// Only one that came without positions, and falls short of the list, need be asked.
func (t inquiry) fillPositions(ctx context.Context, list expected.List, k int, copies []copyOf, size uint64) {
	section := holdings.Section{Shard: list.Shard, Kind: list.Kind, Blocks: blockset.Range{To: size}}
	all := list.Of(section.Blocks)
	for i := range copies {
		switch c := &copies[i]; {
		case c.Positions[k] != nil, c.Contents[k].Count == 0:
		case uint64(c.Contents[k].Count) == all.Len():
			c.Positions[k] = blockset.Set{all}
		default:
			// Others with the same tally have the same, whichever of them answers.
			listed := t.list(ctx, c.remote, section)
			for j, other := range copies {
				if other.Positions[k] == nil && other.Contents[k].Same(c.Contents[k]) && listed.Len() >= uint64(c.Contents[k].Count) {
					copies[j].Positions[k] = listed
				}
			}
		}
	}
	for i, c := range copies {
		if c.vitals != nil && len(c.vitals.Unprovable) > 0 {
			copies[i].Positions[k] = c.Positions[k].Minus(list.OfAll(c.vitals.Unprovable))
		}
		if fresh := list.OfAll(c.fresh); len(fresh) > 0 {
			copies[i].placing = cmp.Or(c.placing, new(holdings.Positions))
			copies[i].placing[k] = fresh
		}
	}
}

// list returns the positions of the items that a peer lists, or none if it fails to.
func (t inquiry) list(ctx context.Context, remote holdings.Remote, s holdings.Section) (listed blockset.Set) {
	_ = t.line.ask(ctx, func() (err error) {
		listed, err = remote.Listed(ctx, s)
		return err
	})
	return listed
}

// withoutFalse asks for an item that only a few of a shard's holders claim. If it does not come, their copies of its kind
// do not count, and if it is a bundle, none of theirs. One peer could otherwise make any shard look scarce, or hide a loss.
func (t inquiry) withoutFalse(ctx context.Context, list expected.List, k int, copies []copyOf) (kept, late []copyOf) {
	for {
		var of holdings.Positions
		of[k] = storedOf(k, copies)
		few := withRarest(of, copies, func(c copyOf) netip.Prefix { return t.table.Host(c.remote.Peer) })
		if len(few.copies) == 0 || len(few.copies) == len(copies) || len(few.copies) >= item.Quorum {
			return copies, late
		}
		var unheard []copyOf
		for _, c := range few.copies {
			if err := t.readFrom(ctx, c.remote.Peer, list.Key(few.position), audit.HeadAndOnePart); err == nil {
				return copies, late
			} else if audit.IsLate(err) || errors.Is(err, transport.ErrBusy) {
				unheard = append(unheard, c)
			}
		}
		claims := func(c copyOf) bool { return c.Positions[k].Has(few.position) }
		if list.Kind == item.Bundle {
			copies, late = slices.DeleteFunc(copies, claims), append(late, unheard...)
		}
		for i, c := range copies {
			if claims(c) {
				copies[i].Positions[k] = nil
			}
		}
	}
}

// stored returns the positions that some copy has had for longer than a bridge needs to bring an item to the others.
func stored(copies []copyOf) (all holdings.Positions) {
	for k := range all {
		all[k] = storedOf(k, copies)
	}
	return all
}

func storedOf(k int, copies []copyOf) (all blockset.Set) {
	for _, c := range copies {
		if !all.Covers(c.Positions[k]) {
			all = all.Union(c.Positions[k].Minus(cmp.Or(c.placing, &holdings.Positions{})[k]))
		}
	}
	return all
}

// A rarity is the item of a shard that fewest owners have, and their copies.
type rarity struct {
	position uint64
	copies   []copyOf
}

// withRarest finds the rarest of some items. Without any, it returns every copy.
func withRarest(of holdings.Positions, copies []copyOf, owner func(copyOf) netip.Prefix) rarity {
	rarest, fewest := rarity{copies: copies}, len(copies)+1
	for k, positions := range of {
		if len(positions) == 0 {
			continue
		}
		parts := make([]holdings.Part, len(copies))
		for i, c := range copies {
			parts[i] = holdings.Part{Host: owner(c), Has: c.Positions[k]}
		}
		if position, owners := holdings.Rarest(positions, parts); owners < fewest {
			fewest = owners
			rarest = rarity{position, slices.DeleteFunc(slices.Clone(copies), func(c copyOf) bool { return !c.Positions[k].Has(position) })}
		}
	}
	return rarest
}
