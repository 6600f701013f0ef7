package census

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/proof/expected"
	"github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/audit"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/storage/store"
)

// A copyOf is one sound peer's claim to one shard.
type copyOf struct {
	*member
	*holdings.Claim
}

// byOwner returns some copies for counting, each under the host that is taken to run it.
func byOwner(copies []copyOf, owner func(copyOf) netip.Prefix) []holdings.Copy {
	counted := make([]holdings.Copy, len(copies))
	for i, c := range copies {
		counted[i] = holdings.Copy{Host: owner(c), Contents: &c.Contents, Positions: &c.Positions}
	}
	return counted
}

func (t *Taker) hostOf(c copyOf) netip.Prefix { return t.table.Host(c.remote.Peer) }

// listOf returns the items of the k-th kind that a copy's shard must have.
func (c copyOf) listOf(k int) expected.List {
	return expected.List{Kind: holdings.Kinds[k], Sharding: c.remote.Sharding, Shard: c.Shard}
}

// copiesOf returns the sound members' copies of every shard, with their positions, and without the false ones.
func (t inquiry) copiesOf(ctx context.Context, members []member, size uint64) [][]copyOf {
	shards := make([][]copyOf, t.sharding.Count())
	for i, m := range members {
		for j, claim := range m.claims {
			if m.sound && claim.Contents.Count() > 0 {
				shards[claim.Shard] = append(shards[claim.Shard], copyOf{&members[i], &m.claims[j]})
			}
		}
	}
	each(len(shards), func(shard int) {
		copies := shards[shard]
		if slices.ContainsFunc(copies, func(c copyOf) bool { return !c.Mirror }) {
			copies = slices.DeleteFunc(copies, func(c copyOf) bool { return c.Mirror })
		}
		for k, kind := range holdings.Kinds {
			if expected.Listed(kind) {
				t.findPositions(ctx, k, copies, blockset.Range{To: size})
				copies = t.withoutFalse(ctx, k, copies)
			}
		}
		shards[shard] = copies
	})
	return shards
}

// findPositions fills in those of the k-th kind, for the copies that came without. Only a copy that falls short of its list need be asked.
func (t inquiry) findPositions(ctx context.Context, k int, copies []copyOf, blocks blockset.Range) {
	for _, c := range copies {
		switch tally, all := c.Contents[k], c.listOf(k).Of(blocks); {
		case c.Positions[k] != nil, tally.Count == 0:
		case uint64(tally.Count) == all.Len():
			c.Positions[k] = blockset.Set{all}
		default:
			// Others with the same tally have the same, whichever of them answers.
			listed := t.list(ctx, c, k, blocks)
			for _, other := range copies {
				if other.Positions[k] == nil && other.Contents[k].Same(tally) && listed.Len() >= uint64(tally.Count) {
					other.Positions[k] = listed
				}
			}
		}
	}
}

// list returns the positions of the items that a peer lists, or none if it fails to.
func (t inquiry) list(ctx context.Context, c copyOf, k int, blocks blockset.Range) blockset.Set {
	var entries []store.Entry
	_ = t.line.ask(ctx, func() (err error) {
		entries, err = c.remote.Entries(ctx, holdings.Section{Shard: c.Shard, Kind: holdings.Kinds[k], Blocks: blocks})
		return err
	})
	positions := make([]blockset.Range, len(entries))
	for i, e := range entries {
		positions[i] = c.listOf(k).Find(e.Block, func(key item.Key) bool { return key == e.Key })
	}
	return blockset.Of(positions...)
}

// withoutFalse asks for an item of the k-th kind that only a few of a shard's holders claim, and removes their
// copies if it does not come. One peer could otherwise make any shard look scarce, or hide a loss.
func (t inquiry) withoutFalse(ctx context.Context, k int, copies []copyOf) []copyOf {
	for {
		whole := stored(copies)
		position, _ := whole.Rarest(k, byOwner(copies, t.hostOf))
		claims := func(c copyOf) bool { return c.Positions[k].Has(position) }
		few := slices.DeleteFunc(slices.Clone(copies), func(c copyOf) bool { return !claims(c) })
		if !whole.Positions[k].Has(position) || len(few) >= min(len(copies), item.Quorum) ||
			slices.ContainsFunc(few, func(c copyOf) bool { return t.sends(ctx, c, c.listOf(k).Key(position)) }) {
			return copies
		}
		copies = slices.DeleteFunc(copies, claims)
	}
}

// sends reports whether a holder sends the start of an item, or would if the census could take it.
func (t inquiry) sends(ctx context.Context, c copyOf, key item.Key) bool {
	allowance := func(received, _ int64) time.Duration { return audit.Allowance(received + audit.Credit) }
	err := t.line.ask(ctx, func() error {
		_, err := t.fetcher.From(ctx, c.remote.Peer, fetch.Want{Key: key, Parts: audit.HeadAndOnePart, Upkeep: true, Allowance: allowance})
		return err
	})
	return err == nil || errors.Is(err, fetch.ErrNoTurn) || errors.Is(err, item.ErrUnsupported) || errors.Is(err, index.ErrNoAttesters)
}

// stored returns the listed items that some copy has had for longer than a bridge needs to bring a block to the others.
func stored(copies []copyOf) (whole holdings.ItemSet) {
	for _, c := range copies {
		for k, set := range c.Positions {
			if all := &whole.Positions[k]; !all.Covers(set) {
				*all = all.Union(set.Minus(blockset.Of(c.listOf(k).Of(c.fresh))))
				whole.Counts[k] = int(all.Len())
			}
		}
	}
	return whole
}

// found returns the positions that any of some copies has.
func found(copies []copyOf) holdings.Positions {
	var whole holdings.ItemSet
	for _, c := range copies {
		whole.Add(holdings.Copy{Contents: &c.Contents, Positions: &c.Positions})
	}
	return whole.Positions
}
