package routing

import (
	"net/netip"
	"slices"

	"github.com/larchain/tracewell/internal/transport"
	"github.com/larchain/tracewell/internal/wire"
)

// This file decides what a peer's address is, and whether strangers can reach
// it there. It does no I/O. reach.go gathers the evidence.

// A Reach says whether strangers can call a peer.
type Reach = wire.Reach

// What a peer can know of itself.
const (
	Unchecked   = wire.Unchecked
	Reachable   = wire.Reachable
	Unreachable = wire.Unreachable
)

const (
	// missesToFail is how many dials in a row a reachable peer must miss before it
	// believes that it is not. If a fifth of peers lie, as relays and as dialers,
	// that happens by chance once in ten million checks.
	missesToFail = 16
	// roundsToFail is how many rounds with misses a peer that is starting waits
	// before it calls itself unreachable. They have up to 30 dials.
	roundsToFail = 5
	// votesKept is how many hosts' observations of this peer's address count.
	votesKept = 16
	// cellBits divides the space for counting dialers, so that a crowd counts as a few.
	cellBits = 6
)

// A result is what came of one dial.
type result struct {
	relay, dialer transport.Contact
	// stranger says that this peer had not lately sent to the dialer.
	stranger bool
	arrived  bool
}

// A verdict sums up the dials since a stranger last got through.
//
// A dial from a stranger proves that the peer is reachable, and no liar can
// fake one. A dial from a host that the peer has called proves less, since a
// router that filters by address lets it in. That has to do in a network so
// small that it has no strangers, but never outweighs strangers that were kept out.
type verdict struct {
	reach Reach
	votes votes
	// strangers and called are the missed dials from each kind of dialer.
	strangers, called misses
	// passed counts the rounds in which a called host got through, and failed those with a miss.
	passed, failed int
	// visited says that a stranger has called of its own accord before the first
	// verdict. That proves nothing, since it may be a partner from before a
	// restart, but it is why a bootstrap peer has no strangers left.
	visited bool
	// rested says that the peer has kept quiet for a router's memory, to get strangers back.
	rested bool
}

// reached starts afresh, since the peer has been reached.
func (v *verdict) reached() { *v = verdict{reach: Reachable, votes: v.votes} }

// misses are dials that were sent, by others' word, and did not arrive.
type misses struct {
	count int
	// apart holds those that have no host in common, nor a dialer's cell. Each takes a liar of its own to explain.
	apart []result
}

func (m *misses) add(r result) {
	m.count++
	sameCell := func(old result) bool { return (old.dialer.ID^r.dialer.ID)>>(64-cellBits) == 0 }
	if len(m.apart) < missesToFail && !m.involve(r.relay) && !m.involve(r.dialer) && !slices.ContainsFunc(m.apart, sameCell) {
		m.apart = append(m.apart, r)
	}
}

func (m *misses) involve(c transport.Contact) bool {
	return slices.ContainsFunc(m.apart, func(r result) bool { return hostOf(r.relay) == hostOf(c) || hostOf(r.dialer) == hostOf(c) })
}

// prove reports whether neither loss nor liars can explain the misses, if no more than a quarter of hosts lie.
func (m *misses) prove(hosts func() int) bool {
	return m.count >= missesToFail && len(m.apart) >= min(missesToFail, hosts()/4+1)
}

func hostOf(c transport.Contact) netip.Prefix { return transport.HostOf(c.Addr.Addr()) }

// doubted reports whether there seems to be a router that filters by address.
func (v *verdict) doubted() bool {
	return len(v.strangers.apart) > 1 && !v.visited || v.suspected() && (v.rested || v.reach == Unreachable)
}

// suspected reports whether a host that is known to exist was kept out as a stranger. That takes only one liar.
func (v *verdict) suspected() bool {
	return !v.visited && slices.ContainsFunc(v.strangers.apart, func(r result) bool {
		return slices.ContainsFunc(v.votes, func(vote vote) bool { return vote.by == hostOf(r.dialer) })
	})
}

// A step is what a check does next.
type step uint8

const (
	goOn step = iota
	settle
	// rest is to keep quiet until the router has forgotten everyone.
	rest
)

// worthAsking reports whether a stranger's dial could tell anything new.
func (v *verdict) worthAsking(dialer transport.Contact) bool {
	return !v.strangers.involve(dialer) || v.doubted() && (v.reach != Reachable || v.strangers.count < missesToFail)
}

// round takes in dials of which none came through from a stranger. hosts counts
// the network's other hosts.
func (v *verdict) round(results []result, hosts func() int) step {
	arrived := 0
	for _, r := range results {
		switch {
		case r.arrived:
			arrived++
		case r.stranger:
			v.strangers.add(r)
		default:
			v.called.add(r)
		}
	}
	if arrived < len(results) {
		v.failed++
	}
	if arrived > 0 {
		v.passed, v.called = v.passed+1, misses{}
	}
	switch hopeful := arrived > 0 && !v.doubted(); {
	case v.reach == Reachable && !v.strangers.prove(hosts) && !v.called.prove(hosts):
		if 2*arrived <= len(results) {
			return goOn
		}
	case v.reach == Reachable:
		v.reach, v.passed = Unreachable, 0
	case hopeful && v.reach == Unchecked && v.suspected():
		*v = verdict{votes: v.votes, rested: true}
		return rest
	// The later rounds give peers that start together time to hear of each other.
	case hopeful && v.passed >= 2+min(v.strangers.count, roundsToFail-2):
		v.reached()
	case hopeful, v.reach == Unchecked && (v.failed < roundsToFail || !v.doubted() && v.passed > 0):
		return goOn
	default:
		v.reach, v.visited = Unreachable, false
	}
	return settle
}

// votes are where the latest few hosts have seen this peer's packets come from, oldest first.
type votes []vote

type vote struct {
	by   netip.Prefix
	seen netip.Addr
}

func (vs votes) with(v vote) votes {
	vs = slices.DeleteFunc(vs, func(old vote) bool { return old.by == v.by })
	return append(vs[max(0, len(vs)+1-votesKept):], v)
}

// elect returns the IP address to take for this peer's own, if there is one.
// Whoever could name it could put a forwarder in front of the peer. So unless
// it is one of the machine's own, two thirds of those who have seen that family
// of addresses must agree on it, and be at least quorum. One in use needs a third.
func (vs votes) elect(inUse netip.Addr, local []netip.Addr, quorum int) (best netip.Addr) {
	most := 0
	for _, candidate := range vs {
		ip, agree, family := candidate.seen, 0, 0
		for _, v := range vs {
			if v.seen == ip {
				agree++
			}
			if v.seen.Is4() == ip.Is4() {
				family++
			}
		}
		if ip == inUse && 3*agree >= family {
			return ip
		}
		if agree > most && (slices.Contains(local, ip) || agree >= quorum && 3*agree >= 2*family) {
			best, most = ip, agree
		}
	}
	return best
}
