package repair

import (
	"encoding/binary"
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
	longestAside = 30 * time.Minute
	workSpell    = 3 * time.Minute
	// It also does until the table has grown no more for steadyAfter: a walk
	// through part of a table chooses the wrong holders.
	// That holds only for joinTime, since strangers can make a table grow.
	steadyAfter = 6 * time.Second
	joinTime    = 3 * time.Minute
	// crowdedLateness is the lateness of replies at which repair does one thing at a
	// time. With more, timeouts would make it doubt its partners, and seek others.
	crowdedLateness = 100 * time.Millisecond
)

// A growth follows the size of the table.
type growth struct {
	least int       // since at
	at    time.Time // when it last grew by over an eighth
	began time.Time
}

// unsteady returns how much longer the table must hold still, given its size now.
func (g *growth) unsteady(peers int) time.Duration {
	if g.least = min(g.least, peers); peers > g.least+g.least/8+4 && time.Since(g.began) < joinTime {
		g.least, g.at = peers, time.Now()
	}
	return time.Until(g.at.Add(steadyAfter))
}

// standAside returns how long to put off a plan, while the table fills or for the sake of a backfill.
func (r *Repairer) standAside() time.Duration {
	if wait := r.growth.unsteady(r.cfg.Table.Len()); wait > 0 {
		return min(wait, time.Second)
	}
	since, last, pressing := r.desk.backfill()
	if pressing || time.Since(since)%(longestAside+workSpell) >= longestAside {
		return 0
	}
	return time.Until(last.Add(backfillLull))
}

// crowded reports whether this peer's line or machine has a queue, so that a
// late answer says little about its sender.
func (r *Repairer) crowded() bool {
	return r.cfg.Endpoint.Lateness() > crowdedLateness || r.pace.held()
}

// atOnce returns how many jobs of a kind may run now, given the most.
func (r *Repairer) atOnce(most int) int {
	if r.crowded() {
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
	// No plan will be posted meanwhile, and partners must see that this peer is filling.
	d.status = binary.BigEndian.AppendUint64(nil, uint64(d.backfillLast.Truncate(backfillLull).Unix()))
}

// backfill returns when the latest one began and last wrote, and whether there
// is mail that cannot wait for its end.
func (d *Desk) backfill() (since, last time.Time, pressing bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.backfillSince, d.backfillLast, d.mail.full || d.mail.retiring
}
