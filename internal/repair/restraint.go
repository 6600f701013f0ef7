package repair

import (
	"time"

	"github.com/larchain/tracewell/internal/item"
)

const (
	// A bridge that writes blocks this far behind the tip is making a backfill.
	backfillDepth = 1024
	// Repair stands aside until such writes have paused for backfillLull, since
	// every tally that it could compare is stale at once. But after
	// longestAside it works for workSpell, so that a long backfill is safe too.
	backfillLull = 30 * time.Second
	longestAside = 15 * time.Minute
	workSpell    = 3 * time.Minute
	// crowded is the lateness of replies at which repair does one thing at a
	// time. With more, timeouts would make it doubt its partners, and seek others.
	crowded = 100 * time.Millisecond
)

// standAside returns how long to put off a plan for the sake of a backfill.
func (r *Repairer) standAside() time.Duration {
	since, last, pressing := r.desk.backfill()
	if pressing || time.Since(since)%(longestAside+workSpell) >= longestAside {
		return 0
	}
	return time.Until(last.Add(backfillLull))
}

// atOnce returns how many jobs of a kind may run now, given the most.
func (r *Repairer) atOnce(most int) int {
	if r.cfg.Endpoint.Lateness() > crowded {
		return max(most/8, 1)
	}
	return most
}

// isBackfill reports whether a write brings old items that belong here and are
// not here yet. Anyone may write, but in a settled network nobody has such
// items, so a stranger cannot keep repair standing aside.
func (d *Desk) isBackfill(items []item.Verified) bool {
	elsewhere := map[item.Shard]bool{}
	for _, v := range items {
		it := v.Item()
		shard := d.sharding.Of(it.Key)
		if it.Block+backfillDepth >= d.log.Size() || elsewhere[shard] {
			continue
		}
		point := d.sharding.Point(shard)
		near := d.table.Nearest(point, item.Copies)
		elsewhere[shard] = len(near) == item.Copies && point^uint64(near[item.Copies-1].ID) < point^uint64(d.self)
		if !elsewhere[shard] && !d.store.Has(it.Key) {
			return true
		}
	}
	return false
}

// noteBackfill is called after each write of one. The caller holds d.mu.
func (d *Desk) noteBackfill() {
	if time.Since(d.backfillLast) > backfillLull {
		d.backfillSince = time.Now()
	}
	d.backfillLast = time.Now()
}

// backfill returns when the latest one began and last wrote, and whether there
// is mail that cannot wait for its end.
func (d *Desk) backfill() (since, last time.Time, pressing bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.backfillSince, d.backfillLast, d.mail.full || d.mail.retiring
}
