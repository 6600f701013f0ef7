package planner

import (
	"cmp"
	"net/netip"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/placement"
)

// MaxHosts is where an extent stops counting. Once a third of them answer, a shard has all its places.
const MaxHosts = 3 * item.Copies

// An extent is how many hosts the network has, besides this peer's. It decides how few a retiring peer
// makes do with. The table cannot tell, since it drops those behind a line that is down as it does the dead.
type extent struct {
	// present counts those that answer and are not retiring. hosts is the most that did, less
	// those that have retired since, which are in retired. All were last present at wholeAt.
	present, hosts int
	retired        map[netip.Prefix]bool
	wholeAt        Time
	// listed counts those that are not retiring, in this version of the table.
	listed  int
	version uint64
}

// least returns how many other hosts must have shown a shard.
func (e *extent) least() int { return min(max(e.hosts, e.listed, 1), item.Quorum) }

// cutOff reports whether this peer may be on the small side of a partition, or cannot tell which hosts are others.
func (p *Planner) cutOff() bool {
	return !p.local.Addr.IsValid() || p.partition.cutOff() || 3*p.extent.present < p.extent.hosts
}

// Leaving tells the planner of a [Farewell] that has come from a proved address. The
// sender repeats it, and tables keep the sender for a while after it has gone.
func (p *Planner) Leaving(now Time, from transport.Contact) {
	if q := p.byID[from.ID]; q != nil && q.Contact == from {
		q.leavingUntil = now.Add(2 * longestPause)
	}
}

func (p *Planner) observeExtent() {
	e := &p.extent
	if !p.local.Addr.IsValid() {
		return
	}
	present := make(map[netip.Prefix]bool, MaxHosts)
	var leaving []netip.Prefix
	for _, q := range p.partners {
		switch {
		case q.liveness != live || q.hidden || q.host == p.host:
		case q.leavingUntil > p.now:
			leaving = append(leaving, q.host)
		case len(present) < MaxHosts:
			present[q.host] = true
			delete(e.retired, q.host)
		}
	}
	if len(leaving) == 0 && len(e.retired) > MaxHosts {
		clear(e.retired)
	}
	for _, host := range leaving {
		if !present[host] && !e.retired[host] {
			e.retired[host] = true
			e.hosts--
		}
	}
	if e.version != p.version || p.local.Retiring || len(leaving) > 0 {
		e.version, e.listed = p.version, p.listedHosts()
	}
	// The table has hearsay, so it is believed only where that cannot keep a small network's peers from retiring.
	if e.present = len(present); e.present >= item.Copies {
		e.present = max(e.present, e.listed)
	}
	if e.wholeAt = cmp.Or(e.wholeAt, p.now); e.present >= e.hosts || p.now.Sub(e.wholeAt) >= hostMemory {
		e.hosts, e.wholeAt = e.present, p.now
	}
}

func (p *Planner) listedHosts() int {
	listed := make(map[netip.Prefix]bool, MaxHosts)
	for _, c := range p.Overlay.Nearest(uint64(p.Self.ID), placement.SmallNetwork) {
		if q, host := p.byID[c.ID], p.Overlay.Host(c); len(listed) < MaxHosts && host != p.host && (q == nil || !p.wakeAt(q.leavingUntil)) {
			listed[host] = true
		}
	}
	return len(listed)
}
