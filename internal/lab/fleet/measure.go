package fleet

import (
	"net/netip"
	"slices"
	"sync"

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
	// Serving counts them, and CutOff those that take most of the network for silent.
	Serving int
	CutOff  int64

	// The rest covers peers of every kind. Upkeep, Repaired and CPU count from the start.
	Upkeep   uint64
	Repaired int64
	CPU      record.MS
	// RSS is the memory of those that run, and PeakRSS the most that any of them has had.
	RSS, PeakRSS int64
}

// Measure takes the usage and the folder's size of every running peer.
func (f *Fleet) Measure() (t Totals) {
	var mu sync.Mutex
	f.eachRunning(f.All(), func(m *member) {
		if f.measure(m); m.life == nil {
			return
		}
		mu.Lock()
		defer mu.Unlock()
		s := m.life.last
		if t.RSS, t.PeakRSS = t.RSS+s.Usage.RSS, max(t.PeakRSS, s.Usage.PeakRSS); !f.serves(m) {
			return
		}
		t.Items, t.Known = t.Items+int64(s.Items), t.Known+int64(s.Known)
		t.Mirrors, t.MirrorsDue = t.Mirrors+int64(len(s.Mirrors)), t.MirrorsDue+int64(s.MirrorsDue)
		if t.Serving++; s.CutOff {
			t.CutOff++
		}
	})
	t.Upkeep, t.Repaired, t.CPU = f.upkeep.Load(), f.repaired.Load(), record.MS(f.cpuMS.Load())
	return t
}

func (f *Fleet) measure(m *member) {
	status, err := f.ask(m, node.Command{Measure: true})
	if err != nil {
		return
	}
	l := m.life
	f.upkeep.Add(status.Usage.UpkeepBytes - l.last.Usage.UpkeepBytes)
	f.repaired.Add(status.Repaired - l.last.Repaired)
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
	if m := f.at(addr); m != nil {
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
