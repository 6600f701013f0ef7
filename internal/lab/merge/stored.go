package merge

import (
	"fmt"
	"slices"

	"github.com/larchain/tracewell/internal/lab/record"
	"github.com/larchain/tracewell/internal/proof/item"
)

// Any run of blocks has locators in every slice, and each slice reads the machines in an order of its own.
// So a merge calls no block stored before all slices have ended, and then holds the bridges' word against the lab's own count.

// placed returns when the machine's bridge first counted all of its slice as stored.
func (r *Record) placed() record.MS {
	return r.first(func(e record.Entry) bool { return e.Placed != nil })
}

// storedAt returns when the last slice did, given one record of each machine that gave any.
func storedAt(records []*Record) record.MS {
	if len(records) < records[0].Machine.Of {
		return never
	}
	last := -never
	for _, r := range records {
		last = max(last, r.placed())
	}
	return last
}

// takeSlice notes what five hosts had signed for when a machine's bridge counted its slice as stored.
func (m *merger) takeSlice(r *Record) error {
	for block, bundle := range r.stored {
		if block > m.Workload.Blocks {
			return fmt.Errorf("it has block %d", block)
		}
		m.copies.prints[block] = bundle
	}
	if i := slices.IndexFunc(r.Entries, func(e record.Entry) bool { return e.Placed != nil }); i >= 0 {
		for shard, locators := range r.Entries[i].Placed.Locators {
			m.locators[shard] += locators
		}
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
	short := func(shard item.Shard) bool { return m.locators[shard] < m.copies.expected[shard] }
	for block := uint64(1); block <= m.Workload.Blocks; block++ {
		bundle, signed := m.copies.prints[block]
		stored := record.Stored{Block: block, Print: bundle}
		if signed && !slices.ContainsFunc(m.Reference.Shards[block], short) {
			stored.Hosts = item.Quorum
		}
		m.out.Copy(record.Entry{At: m.storedAt, Stored: &stored})
	}
}
