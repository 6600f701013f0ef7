package planner

import (
	"cmp"
	"net/netip"
	"slices"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
)

// MaxHosts is where a peer stops counting the network's hosts. Once a third of
// that many answer, a shard can fill all its slots.
const MaxHosts = 3 * item.Copies

// otherHosts counts the network's hosts besides this peer's, which decides how
// few copies a retiring peer may leave behind. The routing table cannot tell,
// since it forgets hosts behind a broken link just as it does dead ones.
type otherHosts struct {
	// present has the hosts that answer and are not retiring. known is the
	// largest set that was present at once, less those that have retired since.
	// allPresentAt is when that many were last present.
	present, known hostList
	allPresentAt   Time
	// retired has the hosts that have sent this peer a retirement notice,
	// oldest first, unless they are back.
	retired hostList
	// listed has the hosts in this version of the routing table that are not
	// retiring.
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

// add appends a peer, unless its host is listed already or the list is full.
func (l *hostList) add(h hostOf) {
	if len(*l) < MaxHosts && !l.has(h.host) {
		*l = append(*l, h)
	}
}

// contacts returns each host's peer, as a [Snapshot] saves them.
func (l hostList) contacts() []transport.Contact {
	contacts := make([]transport.Contact, len(l))
	for i, h := range l {
		contacts[i] = h.Contact
	}
	return contacts
}

// hostsOf turns saved or received contacts into a list with one peer for each
// host.
func (p *Planner) hostsOf(contacts []transport.Contact) (l hostList) {
	for _, c := range contacts {
		l.add(hostOf{c, p.Overlay.Host(c)})
	}
	return l
}

// least returns how many other hosts must prove a shard before this peer
// retires: five, or all of them in a smaller network, and at least one.
func (e *otherHosts) least() int { return min(max(len(e.known), len(e.listed), 1), item.Quorum) }

// cutOff reports whether this peer may be on the small side of a partition, or
// does not yet know its own host or how many others there are. A retirement
// must then not settle for under eight copies.
func (p *Planner) cutOff() bool {
	return !p.local.Addr.IsValid() || p.partition.cutOff() || 3*len(p.otherHosts.present) < len(p.otherHosts.known) || p.lacksHostCount()
}

// lacksHostCount reports whether this peer has lately restarted with items but
// no saved list of hosts, as after an upgrade. Most hosts may not be back yet,
// so the network may look smaller than it is.
func (p *Planner) lacksHostCount() bool {
	return p.restarted && len(p.Hosts) == 0 && p.before(p.startedAt.Add(hostCountWait))
}

// Leaving tells the planner of a [RetireNotice] that has come from a proved
// address. The sender counts as retiring for three minutes. It repeats the
// notice until it has gone, and tables list it for a while after that.
func (p *Planner) Leaving(now Time, from transport.Contact) {
	if q := p.byID[from.ID]; q != nil && q.Contact == from {
		q.leavingUntil = now.Add(2 * longestPause)
	}
}

// observeHosts updates which of the network's hosts are present, known and
// retired. The known hosts get fewer only through a retirement notice, or after
// a [hostMemory], so that a partition is not mistaken for a small network.
func (p *Planner) observeHosts() {
	e := &p.otherHosts
	if !p.local.Addr.IsValid() {
		return
	}
	var leaving hostList
	e.present = e.present[:0]
	for _, q := range p.partners {
		switch {
		case q.liveness != live || q.unreachable || q.host == p.host:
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
	// The table may list invented peers. So it is used only once eight hosts
	// answer, when it cannot keep a small network's peers from retiring.
	if len(e.present) >= item.Copies {
		for _, h := range e.listed {
			e.present.add(h)
		}
	}
	if e.allPresentAt = cmp.Or(e.allPresentAt, p.now); len(e.present) >= len(e.known) || p.now.Sub(e.allPresentAt) >= hostMemory {
		// A full list is left alone: its members do not matter, and each change
		// is written to the disk.
		if e.allPresentAt = p.now; min(len(e.present), len(e.known)) < MaxHosts {
			e.known = slices.SortedFunc(slices.Values(e.present), func(a, b hostOf) int { return a.host.Addr().Compare(b.host.Addr()) })
		}
	}
}

// hasRetired reports whether a host has announced its retirement to this peer.
// A retiring peer, which may have missed that, also takes the word of half of
// the hosts that answer it.
func (p *Planner) hasRetired(host netip.Prefix) bool {
	e, confirmations := &p.otherHosts, 0
	if e.retired.has(host) || !p.local.Retiring || e.present.has(host) {
		return e.retired.has(host)
	}
	for _, h := range e.present {
		confirmations += int(bit(p.byID[h.ID].retired.has(host)))
	}
	return confirmations > 0 && 2*confirmations >= len(e.present)
}

// listedHosts returns the other hosts in the table that are not retiring, whether or not they answer.
func (p *Planner) listedHosts() (listed hostList) {
	const mostListed = 160
	for _, c := range p.Overlay.Nearest(uint64(p.Self.ID), mostListed) {
		if q, host := p.byID[c.ID], p.Overlay.Host(c); host != p.host && (q == nil || !p.before(q.leavingUntil)) {
			listed.add(hostOf{c, host})
		}
	}
	return listed
}
