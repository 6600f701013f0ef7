package merge

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/lab/record"
	"github.com/larchain/tracewell/internal/proof/item"
)

// Any run of blocks has locators in every slice, and each slice reads the machines in an order of its own.
// So a merge calls no block stored before all slices have ended, and then holds the bridges' word against the lab's own count.

// placed returns when the machine's own bridge first counted all of its slice as stored.
func (r *Record) placed() record.MS {
	return r.first(func(e record.Entry) bool { return e.Placed != nil && e.Placed.Slice == r.Machine.Index })
}

// A placing is the end of a slice's load.
type placing struct {
	at record.MS
	// parts has the word of its own bridge, or those of all its backups if they were sooner.
	parts []*record.Placed
}

// placings returns that of each slice that has ended.
func placings(in Input) map[int]placing {
	var entries []record.Entry
	for _, r := range in.Records {
		entries = append(entries, slices.DeleteFunc(slices.Clone(r.Entries), func(e record.Entry) bool { return e.Placed == nil })...)
	}
	slices.SortStableFunc(entries, func(a, b record.Entry) int { return cmp.Compare(a.At, b.At) })
	all := blockset.Set{blockset.Through(1, in.Workload.Blocks)}
	ended, parts, covered := map[int]placing{}, map[int][]*record.Placed{}, map[int]blockset.Set{}
	for _, e := range entries {
		slice, blocks := e.Placed.Slice, blockset.Of(e.Placed.Blocks)
		if _, done := ended[slice]; done {
			continue
		} else if blocks.Covers(all) {
			parts[slice] = nil
		} else if covered[slice].Overlaps(blocks) { // a machine has started again
			continue
		}
		if parts[slice], covered[slice] = append(parts[slice], e.Placed), covered[slice].Union(blocks); covered[slice].Covers(all) {
			ended[slice] = placing{e.At, parts[slice]}
		}
	}
	return ended
}

// storedAt returns when the last slice ended.
func storedAt(in Input) record.MS {
	last, ended := -never, placings(in)
	for slice := range in.Records[0].Machine.Of {
		if _, ok := ended[slice]; !ok {
			return never
		}
		last = max(last, ended[slice].at)
	}
	return last
}

// takeBundles notes those that five hosts had signed for when one of a machine's bridges counted them as stored.
func (m *merger) takeBundles(r *Record) error {
	for block, bundle := range r.stored {
		if block > m.Workload.Blocks {
			return fmt.Errorf("it has block %d", block)
		}
		m.copies.prints[block] = bundle
	}
	return nil
}

// writeStored writes every block, if all are stored. One has no signers if its bundle, or any locator in the shard of one of its own, had under five.
func (m *merger) writeStored() {
	if m.storedAt == never {
		return
	}
	for _, shards := range m.Reference.Shards[1:] {
		m.copies.expect(shards)
	}
	signed := map[item.Shard]int{}
	for _, slice := range placings(m.Input) {
		for _, part := range slice.parts {
			for shard, locators := range part.Locators {
				signed[shard] += locators
			}
		}
	}
	short := func(shard item.Shard) bool { return signed[shard] < m.copies.expected[shard] }
	for block := uint64(1); block <= m.Workload.Blocks; block++ {
		bundle, hasFive := m.copies.prints[block]
		stored := record.Stored{Block: block, Print: bundle}
		if hasFive && !slices.ContainsFunc(m.Reference.Shards[block], short) {
			stored.Hosts = item.Quorum
		}
		m.out.Copy(record.Entry{At: m.storedAt, Stored: &stored})
	}
}
