package fleet

import (
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/larchain/tracewell/internal/lab/node"
	"github.com/larchain/tracewell/internal/lab/record"
	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
)

// Totals sums up the peers in [Fleet.Serving].
type Totals struct {
	// Items counts the items that they say they hold.
	Items int64
	// Known counts the entries in their tables of peers.
	Known int64
	// Mirrors counts those that they keep, and MirrorsDue those that they have yet to fill.
	Mirrors, MirrorsDue int64
	// Upkeep and CPU are what peers of every kind have used since the start.
	Upkeep uint64
	CPU    record.MS
}

// Measure takes the usage and the folder's size of every running peer.
func (f *Fleet) Measure() Totals {
	var items, known, mirrors, due atomic.Int64
	f.eachRunning(f.All(), func(m *member) {
		if f.measure(m); m.life != nil && f.serves(m) {
			items.Add(int64(m.life.last.Items))
			known.Add(int64(m.life.last.Known))
			mirrors.Add(int64(len(m.life.last.Mirrors)))
			due.Add(int64(m.life.last.MirrorsDue))
		}
	})
	return Totals{items.Load(), known.Load(), mirrors.Load(), due.Load(), f.upkeep.Load(), record.MS(f.cpuMS.Load())}
}

func (f *Fleet) measure(m *member) {
	status, err := f.ask(m, node.Command{Measure: true})
	if err != nil {
		return
	}
	l := m.life
	f.upkeep.Add(status.Usage.UpkeepBytes - l.last.Usage.UpkeepBytes)
	f.cpuMS.Add(int64(status.Usage.CPU) - int64(l.last.Usage.CPU))
	l.last, l.peakBytes = status, max(l.peakBytes, status.Bytes)
	if f.metering.Load() {
		l.to = status.Usage
	}
}

// Mirrors returns the shards that each running peer keeps only for speed. A folder does not say, so that is the peer's word.
func (f *Fleet) Mirrors() map[int][]item.Shard {
	var mu sync.Mutex
	mirrors := map[int][]item.Shard{}
	f.eachRunning(f.All(), func(m *member) {
		if f.measure(m); m.life != nil {
			mu.Lock()
			defer mu.Unlock()
			mirrors[m.spec.Index] = m.life.last.Mirrors
		}
	})
	return mirrors
}

// Ahead returns the honest peers that, when last measured, had accepted a history of more than size blocks.
func (f *Fleet) Ahead(size uint64) []int {
	return f.where(func(m *member) bool { return f.honest(m) && m.life.last.LogSize > size })
}

// StartMetering begins the time for which usage is recorded.
func (f *Fleet) StartMetering() {
	f.metering.Store(true)
	f.eachRunning(f.All(), func(m *member) {
		if f.measure(m); m.life != nil {
			m.life.from = m.life.to
		}
	})
}

// StopMetering ends it.
func (f *Fleet) StopMetering() {
	f.Measure()
	f.metering.Store(false)
}

// Holders returns the peers in [Fleet.Honest] that would serve an item now from
// a durable copy, or with cached from a mirror or a cache too.
func (f *Fleet) Holders(key item.Key, cached bool) []int {
	return f.where(func(m *member) bool {
		if !f.counts(m) {
			return false
		}
		status, _ := f.ask(m, node.Command{Holds: &key, Cached: cached}) // one that cannot answer serves nothing
		return status.Holds
	})
}

// Lists reports whether the peer at an address runs here, and whether it has an item on its disk.
func (f *Fleet) Lists(addr netip.AddrPort, key item.Key) (running, listed bool) {
	if m := f.byAddr[addr]; m != nil {
		f.eachRunning([]int{m.spec.Index}, func(m *member) {
			status, err := f.ask(m, node.Command{Lists: &key})
			running, listed = err == nil, status.Holds
		})
	}
	return running, listed
}

// Tables returns the entries in some peers' tables, one table after another.
func (f *Fleet) Tables(peers []int) (entries []hint.Entry) {
	var mu sync.Mutex
	f.eachRunning(peers, func(m *member) {
		status, _ := f.ask(m, node.Command{Table: true}) // one that cannot answer has none
		table, _ := wire.DecodeEntries(status.Table)
		mu.Lock()
		defer mu.Unlock()
		entries = append(entries, table...)
	})
	return entries
}

// Served returns, for each host, which of some blocks its peers in [Fleet.Serving] would serve from a durable copy, in order.
func (f *Fleet) Served(blocks []uint64) map[int][]uint64 {
	var mu sync.Mutex
	served := map[int][]uint64{}
	f.eachRunning(f.Serving(), func(m *member) {
		status, _ := f.ask(m, node.Command{Blocks: blocks}) // one that cannot answer serves nothing
		mu.Lock()
		defer mu.Unlock()
		held := slices.Concat(served[m.spec.Host], status.Blocks)
		slices.Sort(held)
		served[m.spec.Host] = slices.Compact(held)
	})
	return served
}
