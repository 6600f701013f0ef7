package pointer

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/proof/item"
)

// MaxRuns bounds the runs in a pointer, so that it takes about 250 bytes
// however many shards it stands for.
const MaxRuns = 16

// A Run is the shards from First to Last.
type Run struct{ First, Last item.Shard }

// Runs is a set of shards. Its runs are in order, and neither overlap nor touch.
type Runs []Run

// Has reports whether a shard is in the set.
func (rs Runs) Has(shard item.Shard) bool { return rs.covers(Runs{{shard, shard}}) }

func (rs Runs) covers(other Runs) bool {
	for _, o := range other {
		i, _ := slices.BinarySearchFunc(rs, o.First, func(r Run, s item.Shard) int { return cmp.Compare(r.Last, s) })
		if i == len(rs) || rs[i].First > o.First || rs[i].Last < o.Last {
			return false
		}
	}
	return true
}

// join returns at most MaxRuns runs that cover those given, which it reorders.
// If it must, it fills the narrowest gaps: a shard too many costs a client one
// call, and a shard too few may hide a block.
func join(runs []Run) Runs {
	slices.SortFunc(runs, func(a, b Run) int { return cmp.Compare(a.First, b.First) })
	joined := mergeRuns(runs, 0)
	if len(joined) > MaxRuns {
		gaps := make([]item.Shard, len(joined)-1)
		for i := range gaps {
			gaps[i] = joined[i+1].First - joined[i].Last - 1
		}
		slices.Sort(gaps)
		joined = mergeRuns(joined, gaps[len(gaps)-MaxRuns])
	}
	return slices.Clone(joined)
}

// mergeRuns merges, in place, the sorted runs that have at most gap shards between them.
func mergeRuns(runs []Run, gap item.Shard) []Run {
	merged := runs[:0]
	for _, r := range runs {
		if n := len(merged); n > 0 && r.First <= merged[n-1].Last+1+gap {
			merged[n-1].Last = max(merged[n-1].Last, r.Last)
		} else {
			merged = append(merged, r)
		}
	}
	return merged
}

// append writes each run as its distance from the least shard at which it could start, and its length less one.
func (rs Runs) append(b []byte) []byte {
	b = binary.AppendUvarint(b, uint64(len(rs)))
	var least item.Shard
	for _, r := range rs {
		b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(r.First-least)), uint64(r.Last-r.First))
		least = r.Last + 2
	}
	return b
}

func readRuns(r *codec.Reader) Runs {
	rs := make(Runs, r.Int(MaxRuns))
	least := 0
	for i := range rs {
		first := least + r.Int(item.MaxShard-least)
		last := first + r.Int(item.MaxShard-first)
		rs[i], least = Run{item.Shard(first), item.Shard(last)}, last+2
	}
	return rs
}
