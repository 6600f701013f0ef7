package holdings

import (
	"math"
	"net/netip"
	"slices"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/proof/expected"
	"github.com/larchain/tracewell/internal/proof/item"
)

// Which items of some kinds a shard must have follows from the chain's length. Those items form a
// list, a copy is a set of positions in it, and copies are counted for each position.

// Expected returns the positions that a shard's list of a kind has, for the blocks under a number.
// It reports false for a kind whose positions no summary gives. A bundle's position is its block's number without the bits that name its shard.
func Expected(kind item.Kind, sharding item.Sharding, shard item.Shard, below uint64) (positions blockset.Range, listed bool) {
	if kind != item.Bundle {
		return blockset.Range{}, false
	}
	return expected.List{Kind: kind, Sharding: sharding, Shard: shard}.Of(blockset.Range{To: below}), true
}

// Positions has a copy's set for each of [Kinds]. That is nil if the copy has none of the kind, or if only their count is known.
type Positions [len(Kinds)]blockset.Set

func (p *Positions) runs() (n int) {
	for _, set := range p {
		n += len(set)
	}
	return n
}

func (p *Positions) append(b []byte, of Contents) []byte {
	for _, set := range p[:of.kindsSent()] {
		b = AppendBlocks(b, set)
	}
	return b
}

func readPositions(r *codec.Reader, of Contents) (p Positions) {
	for k := range of.kindsSent() {
		if p[k] = ReadBlocks(r, min(of[k].Count, r.Len()/2)); p[k] != nil && (!p[k].Valid() || p[k].Len() != uint64(of[k].Count)) {
			r.Fail("positions that are not the claim's")
		}
	}
	if p.runs() == 0 {
		r.Fail("no positions")
	}
	return p
}

// A Part is the positions that one host has, of one list.
type Part struct {
	Host netip.Prefix
	Has  blockset.Set
}

// Rarest returns the first of some positions that fewest hosts have, and how many have it. Without any position, that is [math.MaxInt].
func Rarest(of blockset.Set, parts []Part) (position uint64, hosts int) {
	hosts = math.MaxInt
	var having []netip.Prefix
	count := func(at uint64) {
		having = having[:0]
		for _, part := range parts {
			if part.Has.Has(at) && !slices.Contains(having, part.Host) {
				having = append(having, part.Host)
			}
		}
		if len(having) < hosts || len(having) == hosts && at < position {
			position, hosts = at, len(having)
		}
	}
	// The count can fall only where a run of the wanted positions begins, or one of a part ends.
	for _, run := range of {
		count(run.From)
	}
	for _, part := range parts {
		for _, run := range part.Has {
			if of.Has(run.To) {
				count(run.To)
			}
		}
	}
	return position, hosts
}
