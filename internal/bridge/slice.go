package bridge

import (
	"fmt"
	"math/bits"
	"strconv"
	"strings"

	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A Slice is one of Count parts of the key space, from Index 0. It is neighbouring shards, so
// it has few peers. Shards weigh alike, and no two slices differ by more than one.
type Slice struct{ Index, Count int }

// ParseSlice reads what String writes.
func ParseSlice(text string) (Slice, error) {
	first, second, _ := strings.Cut(text, "/")
	index, badIndex := strconv.Atoi(strings.TrimSpace(first))
	count, badCount := strconv.Atoi(strings.TrimSpace(second))
	if s := (Slice{index, count}); badIndex == nil && badCount == nil && s.valid() {
		return s, nil
	}
	return Slice{}, fmt.Errorf("%q is not a slice: write I/N with I from 0 to N-1, such as 0/4", text)
}

func (s Slice) String() string { return fmt.Sprintf("%d/%d", s.Index, s.Count) }

func (s Slice) valid() bool { return 0 <= s.Index && s.Index < s.Count && s.Count <= item.MaxShard+1 }

func (s Slice) whole() bool { return s.Count <= 1 }

// Has reports whether an item is in the slice.
func (s Slice) Has(sharding item.Sharding, key item.Key) bool {
	return s.hasShard(sharding, sharding.Of(key))
}

func (s Slice) hasShard(sharding item.Sharding, shard item.Shard) bool {
	return sliceOfShard(sharding, s.Count, shard) == s.Index
}

// sliceOfShard returns the index of the one that has a shard, of so many slices.
func sliceOfShard(sharding item.Sharding, count int, shard item.Shard) int {
	return int(uint64(shard) * uint64(count) >> sharding)
}

// shards returns the slice's first shard, and the one after its last.
func (s Slice) shards(sharding item.Sharding) (first, end item.Shard) {
	start := func(index int) item.Shard {
		return item.Shard((uint64(index)<<sharding + uint64(s.Count) - 1) / uint64(s.Count))
	}
	return start(s.Index), start(s.Index + 1)
}

// names returns those of the slice's locators.
func (s Slice) names(sharding item.Sharding) item.Prefixes {
	first, end := s.shards(sharding)
	return item.Prefixes{First: uint32(first) << (32 - sharding), Last: uint32(uint64(end)<<(32-sharding) - 1)}
}

// runLength returns how many blocks have a bundle or two in the slice, or an epoch if that is less.
func (s Slice) runLength() uint64 {
	return min(uint64(1)<<bits.Len(uint(max(s.Count, 1)-1)), history.EpochSize)
}
