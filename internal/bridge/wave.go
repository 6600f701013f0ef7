package bridge

import (
	"cmp"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/admit"
)

const (
	// Blocks go out in waves, so that one offer brings a peer all of its share.
	// A wave has wavePerPeer bytes for each peer, within these bounds.
	wavePerPeer      = 320 << 10
	minWave, maxWave = 16 << 20, 640 << 20
	// longestGathering is how long a wave waits for its source in all, before it goes out as it is.
	longestGathering = slowAfter / 2
	// maxLot bounds the locators in one lot.
	maxLot = admit.MaxKeys / 8
)

// roomyWave returns the bytes of a full wave for the whole network. A lane has room for two of those, whatever its slice.
func (b *Bridge) roomyWave() int { return min(max(wavePerPeer*b.table.Len(), minWave), maxWave) }

// waveSize returns the bytes of a full wave for the peers of the bridge's slice.
func (b *Bridge) waveSize() int { return max(b.roomyWave()/b.cfg.Slice.Count, minWave) }

// A held item is one that the bridge has in hand.
type held struct {
	// record has no parts if it is spooled.
	record  *item.Record
	spooled *spooled
}

// hold moves a record to the spool, if that takes it. Locators share lots, and stay in memory.
func (b *Bridge) hold(rec *item.Record) held {
	if rec.Key.Kind != item.Locator {
		if at := b.spool.put(rec); at != nil {
			return held{at.head, at}
		}
	}
	return held{record: rec}
}

func (h held) size() int {
	if h.spooled != nil {
		return h.spooled.size
	}
	return admit.Size(h.record)
}

// load returns the whole record. If it fails, so does the bridge.
func (h held) load() (*item.Record, error) {
	if h.spooled != nil {
		return h.spooled.Load(nil)
	}
	return h.record, nil
}

// A wave gathers items into lots: locators by shard, and any other alone.
type wave struct {
	sharding item.Sharding
	priority priority
	// directLocators says that its locators are not worth passing on. A new block's would wait. And once
	// eight bridges share a backfill, the peers' calls cost more than the bytes: see journal/load-cpu.md.
	directLocators bool
	lots           []*lot
	filling        map[item.Shard]*lot
	size           int
	weight         weight
	// waited leaves out the waits for room, or a bridge that is ahead of its peers would send small waves.
	waited time.Duration
}

func (b *Bridge) newWave(p priority) *wave {
	return &wave{sharding: b.sharding, priority: p, directLocators: p == urgent || b.cfg.Slice.Count >= item.Copies, filling: map[item.Shard]*lot{}}
}

func (w *wave) add(it held, t ticket) {
	key, size := it.record.Key, it.size()
	shard := w.sharding.Of(key)
	l := w.filling[shard]
	if key.Kind != item.Locator || l == nil || len(l.records) == maxLot {
		l = &lot{point: w.sharding.Point(shard), priority: w.priority, spooled: it.spooled}
		if w.lots = append(w.lots, l); key.Kind == item.Locator {
			w.filling[shard], l.direct = l, w.directLocators
		}
	}
	l.records, l.tickets, l.size = append(l.records, it.record), append(l.tickets, t), l.size+size
	w.size, w.weight = w.size+size, w.weight.plus(t.weight)
}

// inOrder returns a backfill's locators first, since every block waits for those.
// The bundles follow by shard, so that a batch has much for few of a peer's files.
func (w *wave) inOrder() []*lot {
	rank := func(l *lot) uint64 {
		if l.records[0].Key.Kind == item.Locator {
			return 0
		}
		return l.point
	}
	if w.priority == backfill {
		slices.SortStableFunc(w.lots, func(a, b *lot) int { return cmp.Compare(rank(a), rank(b)) })
	}
	return w.lots
}
