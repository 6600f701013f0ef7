package planner

import (
	"cmp"
	"net/netip"
	"slices"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
)

// MaxHosts is where an extent stops counting. Once a third of them answer, a shard has all its places.
const MaxHosts = 3 * item.Copies

// An extent is the hosts that the network has, besides this peer's. It decides how few a retiring peer
// makes do with. The table cannot tell, since it drops those behind a line that is down as it does the dead.
type extent struct {
	// present are those that answer and are not retiring. known are the most that were
	// at once, less those that have retired since. As many were last present at wholeAt.
	present, known hostList
	wholeAt        Time
	// retired are those whose farewells this peer has heard, oldest first, unless they are back.
	retired hostList
	// listed are those that are not retiring, in this version of the table.
	listed  hostList
	version uint64
}

// A hostList has one peer for each of up to MaxHosts hosts.
type hostList []hostOf

type hostOf struct {
	transport.Contact
	host netip.Prefix
}

func (l hostList) has(host netip.Prefix) bool {
	return slices.ContainsFunc(l, func(h hostOf) bool { return h.host == host })
}

func (l *hostList) add(h hostOf) {
	if len(*l) < MaxHosts && !l.has(h.host) {
		*l = append(*l, h)
	}
}

func (l hostList) contacts() []transport.Contact {
	contacts := make([]transport.Contact, len(l))
	for i, h := range l {
		contacts[i] = h.Contact
	}
	return contacts
}

func (p *Planner) hostsOf(contacts []transport.Contact) (l hostList) {
	for _, c := range contacts {
		l.add(hostOf{c, p.Overlay.Host(c)})
	}
	return l
}

// least returns how many other hosts must have shown a shard.
func (e *extent) least() int { return min(max(len(e.known), len(e.listed), 1), item.Quorum) }

// cutOff reports whether this peer may be on the small side of a partition, or cannot tell which hosts are others.
func (p *Planner) cutOff() bool {
	return !p.local.Addr.IsValid() || p.partition.cutOff() || 3*len(p.extent.present) < len(p.extent.known) || p.isUncounted()
}

// isUncounted reports whether this peer has lately started with items and no count of hosts, as after an upgrade. Most may not be back yet.
func (p *Planner) isUncounted() bool {
	return p.restarted && len(p.Hosts) == 0 && p.before(p.startedAt.Add(censusTime))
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
	var leaving hostList
	e.present = e.present[:0]
	for _, q := range p.partners {
		switch {
		case q.liveness != live || q.hidden || q.host == p.host:
		case q.leavingUntil > p.now:
			leaving.add(hostOf{q.Contact, q.host})
		default:
			e.present.add(hostOf{q.Contact, q.host})
		}
	}
	e.retired = slices.DeleteFunc(e.retired, func(h hostOf) bool { return e.present.has(h.host) || leaving.has(h.host) })
	for _, h := range leaving {
		if !e.present.has(h.host) {
			e.retired = append(e.retired[max(len(e.retired)+1-holdings.MaxRetired, 0):], h)
		}
	}
	e.known = slices.DeleteFunc(e.known, func(h hostOf) bool { return h.host == p.host || p.hasRetired(h.host) })
	if e.version != p.version || p.local.Retiring || len(leaving) > 0 {
		e.version, e.listed = p.version, p.listedHosts()
	}
	// The table has gossip, so it is believed only where that cannot keep a small network's peers from retiring.
	if len(e.present) >= item.Copies {
		for _, h := range e.listed {
			e.present.add(h)
		}
	}
	if e.wholeAt = cmp.Or(e.wholeAt, p.now); len(e.present) >= len(e.known) || p.now.Sub(e.wholeAt) >= hostMemory {
		// Which hosts make a full list does not matter, and each change is written to the disk.
		if e.wholeAt = p.now; min(len(e.present), len(e.known)) < MaxHosts {
			e.known = slices.SortedFunc(slices.Values(e.present), func(a, b hostOf) int { return a.host.Addr().Compare(b.host.Addr()) })
		}
	}
}

// hasRetired reports whether a host has said farewell, to this peer or to half of the hosts that answer it.
func (p *Planner) hasRetired(host netip.Prefix) bool {
	e, witnesses := &p.extent, 0
	if e.retired.has(host) || !p.local.Retiring || e.present.has(host) {
		return e.retired.has(host)
	}
	for _, h := range e.present {
		witnesses += int(bit(p.byID[h.ID].retired.has(host)))
	}
	return witnesses > 0 && 2*witnesses >= len(e.present)
}

func (p *Planner) listedHosts() (listed hostList) {
	const maxListed = 160
	for _, c := range p.Overlay.Nearest(uint64(p.Self.ID), maxListed) {
		if q, host := p.byID[c.ID], p.Overlay.Host(c); host != p.host && (q == nil || !p.before(q.leavingUntil)) {
			listed.add(hostOf{c, host})
		}
	}
	return listed
}
