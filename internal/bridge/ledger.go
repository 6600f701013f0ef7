package bridge

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/proof/item"
)

// spareLedgers bounds the bytes that a progress file has for the ledgers of other ranges than the current one.
const spareLedgers = 256 << 10

// A ledger counts the locators that some blocks call for in each shard of a slice. Every other kind of item follows from the
// blocks' numbers. A peer holds only what it has verified, so one that has as many has them all. It is safe for concurrent use.
type ledger struct {
	sharding item.Sharding
	first    item.Shard

	mu     sync.Mutex
	blocks blockset.Set
	// locators has a count for each shard from first, and calledFor counts those of the slice's bundles, in all slices.
	locators  []int32
	calledFor int64
}

// A savedLedger is a [ledger] in the progress. Nothing changes it.
type savedLedger struct {
	Blocks    [][2]uint64 `json:"blocks"`
	CalledFor int64       `json:"called_for"`
	// Shards has two varints for each shard with a locator: how many shards it has passed over, and the count.
	Shards []byte `json:"shards"`
}

func newLedger(sharding item.Sharding, s Slice) *ledger {
	first, end := s.shards(sharding)
	return &ledger{sharding: sharding, first: first, locators: make([]int32, end-first)}
}

// resumeLedger returns a ledger with the saved ones that lie within some blocks, as far as they do not overlap.
func resumeLedger(sharding item.Sharding, s Slice, saved []savedLedger, blocks blockset.Range) *ledger {
	l := newLedger(sharding, s)
	for _, old := range longestFirst(saved) {
		if has := fromRuns(old.Blocks); blocks.Covers(has.Span()) && !l.blocks.Overlaps(has) && l.add(old) {
			l.blocks = l.blocks.Union(has)
		}
	}
	return l
}

func longestFirst(saved []savedLedger) []savedLedger {
	return slices.SortedStableFunc(slices.Values(saved), func(a, b savedLedger) int {
		return cmp.Compare(fromRuns(b.Blocks).Len(), fromRuns(a.Blocks).Len())
	})
}

// add adds a saved ledger's counts, and leaves its blocks to the caller. It refuses one that is not of these shards.
func (l *ledger) add(saved savedLedger) bool {
	each := func(do func(at int, count int32)) bool {
		r := codec.NewReader(saved.Shards)
		for shard := uint64(0); r.Len() > 0; shard++ {
			shard += uint64(r.Int(item.MaxShard))
			count, at := r.Int(1<<31-1), shard-uint64(l.first)
			if r.Err() != nil || at >= uint64(len(l.locators)) {
				return false
			}
			do(int(at), int32(count))
		}
		return true
	}
	if !each(func(int, int32) {}) {
		return false
	}
	l.calledFor += saved.CalledFor
	return each(func(at int, count int32) { l.locators[at] += count })
}

// note counts the slice's locators of some blocks, and those that each of its bundles calls for, unless it has before. A nil ledger counts nothing.
func (l *ledger) note(blocks blockset.Range, calledFor map[uint64]int, locators []item.Item) {
	if l == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, it := range locators {
		if !l.blocks.Has(it.Block) {
			l.locators[l.sharding.Of(it.Key)-l.first]++
		}
	}
	for block, n := range calledFor {
		if !l.blocks.Has(block) {
			l.calledFor += int64(n)
		}
	}
	l.blocks.Add(blocks)
}

// lacks returns those of some blocks that it has not counted.
func (l *ledger) lacks(blocks blockset.Range) blockset.Set {
	l.mu.Lock()
	defer l.mu.Unlock()
	return blockset.Of(blocks).Minus(l.blocks)
}

// counts returns the locators of each shard, from the first.
func (l *ledger) counts() []int32 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.locators)
}

// save returns the ledgers for the progress: this one, and the longest of the earlier ones that have other blocks. A nil ledger keeps those.
func (l *ledger) save(earlier []savedLedger) []savedLedger {
	if l == nil {
		return earlier
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.blocks) == 0 {
		return earlier
	}
	own, next := savedLedger{Blocks: toRuns(l.blocks), CalledFor: l.calledFor}, item.Shard(0)
	for at, count := range l.locators {
		if shard := l.first + item.Shard(at); count > 0 {
			own.Shards, next = binary.AppendUvarint(binary.AppendUvarint(own.Shards, uint64(shard-next)), uint64(count)), shard+1
		}
	}
	const overhead = 64 // bytes of JSON
	all, room := []savedLedger{own}, spareLedgers
	for _, old := range longestFirst(earlier) {
		if room > 0 && !l.blocks.Covers(fromRuns(old.Blocks)) {
			all, room = append(all, old), room-len(old.Shards)-overhead*len(old.Blocks)
		}
	}
	return all
}
