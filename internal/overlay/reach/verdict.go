package reach

import (
	"net/netip"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

// This file decides what a peer's address is, and whether strangers can reach
// it there. It does no I/O. checker.go gathers the evidence.

const (
	// missesToFail is how many dials in a row a reachable peer must miss before it
	// believes that it is not. If a fifth of peers lie, as relays and as dialers,
	// that happens by chance once in ten million checks.
	missesToFail = 16
	// roundsToFail is how many rounds with misses a peer that is starting waits
	// before it calls itself unreachable. They have up to 30 dials.
	roundsToFail = 5
	// maxRests is how often a peer waits for strangers before it calls itself unreachable.
	maxRests = 2
	// votesKept is how many hosts' observations of this peer's address count.
	votesKept = 16
	// A vote lapses once it is voteAge old and votesKept later ones have been cast, by whichever
	// hosts. Otherwise, in a small network, those of hosts that have left would stand for good.
	voteAge = time.Minute
	// cellBits divides the space for counting dialers, so that a Sybil cluster counts as a few.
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
	reach wire.Reach
	votes votes
	// strangers and called are the missed dials from each kind of dialer.
	strangers, called misses
	// doubted is when the misses first suggested a router.
	doubted time.Time
	// passed counts the rounds in which a called host got through, and failed those with a miss.
	passed, failed int
	// visited says that a stranger has called unasked before the first verdict. That proves
	// nothing, since it may be a partner from before a restart. But it explains a lack of
	// strangers: a bootstrap peer has answered everyone, so none is left to dial it.
	visited bool
	// unheard counts the rounds before the first verdict in which one relay answered, and another did not.
	unheard int
	// spent counts the strangers that it has been asked to dial for others.
	spent int
	// rests counts the times that the peer has kept quiet for a router's memory, to get strangers back.
	rests int
	// shut says that the peer is unreachable, and that even called hosts were kept out.
	// If those then get through, the router or the address has changed.
	shut    bool
	opening opening
}

// An opening is a run of rounds over which most dials have reached a peer that was shut. The rounds
// are summed, since the first have only a dial or two, and one liar in any of them would end the run.
type opening struct {
	rounds, dials, arrived int
	// admitted are the hosts that got through, and deniers the relays whose strangers did not.
	admitted, deniers []netip.Prefix
}

func withHost(hosts []netip.Prefix, c transport.Contact) []netip.Prefix {
	if slices.Contains(hosts, hostOf(c)) {
		return hosts
	}
	return append(hosts, hostOf(c))
}

// reached records that the peer is reachable, and forgets the misses.
func (v *verdict) reached() { *v = verdict{reach: wire.Reachable, votes: v.votes} }

// misses are dials that were sent, by others' word, and did not arrive.
type misses struct {
	count int
	// apart holds those that have no host in common, nor a dialer's cell. Each takes a liar of its own to explain.
	apart []result
	// latest holds the last [missesToFail].
	latest []result
}

func (m *misses) add(r result) {
	m.count++
	m.latest = append(m.latest[max(0, len(m.latest)+1-missesToFail):], r)
	if len(m.apart) < missesToFail && !m.involve(r.relay) && !m.coverDialer(r.dialer) {
		m.apart = append(m.apart, r)
	}
}

// coverDialer reports whether a miss from a dialer would take no further liar to explain.
func (m *misses) coverDialer(c transport.Contact) bool {
	return m.involve(c) || slices.ContainsFunc(m.apart, func(r result) bool { return r.dialedNear(c) })
}

func (m *misses) involve(c transport.Contact) bool {
	return slices.ContainsFunc(m.apart, func(r result) bool { return r.involves(c) })
}

// arrangedBy reports whether a host was the relay of one of the latest misses.
func (m *misses) arrangedBy(c transport.Contact) bool {
	return slices.ContainsFunc(m.latest, func(r result) bool { return hostOf(r.relay) == hostOf(c) })
}

func (r result) involves(c transport.Contact) bool {
	return hostOf(r.relay) == hostOf(c) || hostOf(r.dialer) == hostOf(c)
}

func (r result) dialedNear(c transport.Contact) bool { return (r.dialer.ID^c.ID)>>(64-cellBits) == 0 }

// explains reports whether so many liars could be behind some misses. One of them must be behind the first.
func explains(liars int, missed []result) bool {
	if len(missed) == 0 || liars == 0 {
		return len(missed) == 0
	}
	blaming := func(blamed func(result) bool) bool {
		return explains(liars-1, slices.DeleteFunc(slices.Clone(missed), blamed))
	}
	relay, dialer := missed[0].relay, missed[0].dialer
	return blaming(func(r result) bool { return r.involves(relay) }) ||
		blaming(func(r result) bool { return r.involves(dialer) || r.dialedNear(dialer) })
}

// prove reports whether neither loss nor liars can explain the misses, if no more than a quarter of hosts lie.
func (m *misses) prove(hosts func() int) bool {
	return m.count >= missesToFail && len(m.apart) >= beyondLiars(hosts())
}

// beyondLiars returns how many of so many hosts are too many to be liars.
func beyondLiars(hosts int) int { return min(missesToFail, hosts/4+1) }

func hostOf(c transport.Contact) netip.Prefix { return transport.HostOf(c.Addr.Addr()) }

// seemsFiltered reports whether there seems to be a router that filters by address.
func (v *verdict) seemsFiltered() bool { return len(v.strangers.apart) > 1 && !v.visited }

// suspected reports whether a host that is known to exist was kept out as a stranger. That takes only one liar.
func (v *verdict) suspected() bool {
	return !v.visited && slices.ContainsFunc(v.votes, func(vote vote) bool {
		return slices.ContainsFunc(v.strangers.latest, func(r result) bool { return hostOf(r.dialer) == vote.by })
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
	if v.unsorted() {
		return false
	}
	// A miss that adds nothing to the proof would keep the rounds wide, and their relays would never become strangers.
	if v.reach == wire.Reachable && v.strangers.count >= missesToFail {
		return !v.strangers.coverDialer(dialer)
	}
	// Until a called host has been tried, the router may filter by port.
	again := v.seemsFiltered() && (v.passed > 0 || v.called.count > 0) || v.reach == wire.Unreachable
	return again || !v.strangers.involve(dialer)
}

// roundsToPass is how often called hosts must get through. Each round hears of more peers, and so may find a stranger.
// It waits longer for each that was kept out: one relay may have arranged every miss, and it takes a second to show that the first is no liar.
// A round whose new relay was silent has heard of nobody, and is made up for.
func (v *verdict) roundsToPass() int {
	if v.visited {
		return min(2+v.strangers.count, roundsToFail)
	}
	return min(roundsToFail+2*v.strangers.count+v.unheard, missesToFail)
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
	if v.seemsFiltered() && v.doubted.IsZero() {
		v.doubted = time.Now()
	}
	if arrived < len(results) {
		v.failed++
	}
	if arrived > 0 {
		v.passed, v.called = v.passed+1, misses{}
	}
	var next step
	switch {
	case v.reach == wire.Reachable:
		next = v.recheck(arrived, len(results), hosts)
	case v.shut:
		return v.reopen(results, arrived, hosts)
	default:
		next = v.check(arrived > 0)
	}
	if v.reach == wire.Unreachable {
		v.shut = v.called.prove(hosts) || v.passed == 0 && len(v.called.apart) >= beyondLiars(max(hosts(), len(v.votes)))
	}
	if v.unsorted() && len(results) > 0 {
		return goOn
	}
	return next
}

// unsorted reports whether an unreachable peer has yet to learn whether hosts that it has called get through.
func (v *verdict) unsorted() bool {
	return v.reach == wire.Unreachable && !v.shut && v.passed == 0 && v.called.count < missesToFail
}

// reopen decides for a peer that was shut. The strangers that were kept out then say nothing of
// a router that has changed, and a small network has no new ones: the peer keeps calling its shards' owners.
func (v *verdict) reopen(results []result, arrived int, hosts func() int) step {
	o := &v.opening
	for _, r := range results {
		if r.arrived {
			o.admitted = withHost(o.admitted, r.dialer)
		} else if r.stranger {
			o.deniers = withHost(o.deniers, r.relay)
		}
	}
	o.dials, o.arrived = o.dials+len(results), o.arrived+arrived
	if len(results) == 0 || 2*o.arrived <= o.dials || len(o.deniers) >= beyondLiars(hosts()) {
		v.opening, v.passed = opening{}, 0
		return settle
	}
	// A liar can dial from the port that the peer has called, so it takes more hosts than may lie.
	if o.rounds++; o.rounds >= roundsToFail && len(o.admitted) >= beyondLiars(hosts()) {
		v.reached()
		return settle
	}
	if o.rounds >= missesToFail {
		return settle
	}
	return goOn
}

// recheck decides for a peer that is reachable. Only proof changes that.
func (v *verdict) recheck(arrived, of int, hosts func() int) step {
	switch {
	case v.strangers.prove(hosts) || v.called.prove(hosts) || v.provedTogether(hosts):
		v.reach, v.passed = wire.Unreachable, 0
	case 2*arrived <= of:
		return goOn
	}
	return settle
}

// provedTogether reports whether the misses from both kinds of dialer add up to a proof. When called hosts
// become strangers in the middle of a check, neither kind may be enough. It takes many called hosts to have been
// kept out in a row, or else one lost dial would complete what liars have begun.
func (v *verdict) provedTogether(hosts func() int) bool {
	both := misses{count: v.called.count, apart: slices.Clone(v.called.apart)}
	for _, r := range v.strangers.apart {
		both.add(r)
	}
	return len(v.called.apart) > missesToFail/3 && both.prove(hosts)
}

// check decides for a peer that is not known to be reachable, after a round in which a called host got through or none did.
func (v *verdict) check(passed bool) step {
	unblamed := !v.seemsFiltered() && !v.suspected() && v.rests == 0
	switch {
	case passed && unblamed && v.passed >= v.roundsToPass():
		v.reached()
		return settle
	case passed && unblamed, v.reach == wire.Unchecked && max(v.failed, v.passed) < roundsToFail:
		return goOn
	case v.reach == wire.Unreachable:
		return settle
	case v.passed > 0 && unblamed:
		return goOn
	// Called hosts get through, and strangers do not or there are none left. Two liars could do that.
	case v.passed > 0 && explains(2, slices.Concat(v.strangers.apart, v.strangers.latest)) && v.rests < maxRests && (v.rests == 0 || v.strangers.count == 0):
		*v = verdict{votes: v.votes, rests: v.rests + 1}
		return rest
	}
	v.reach, v.visited = wire.Unreachable, false
	return settle
}

// votes are where the latest few hosts have seen this peer's packets come from, oldest first.
type votes []vote

type vote struct {
	by   netip.Prefix
	from netip.Addr
	seen netip.Addr
	at   time.Time
	// later counts the votes that have been cast since.
	later int
}

func (vs votes) with(v vote) votes {
	for i := range vs {
		vs[i].later++
	}
	vs = slices.DeleteFunc(vs, func(old vote) bool {
		return old.by == v.by || old.later >= votesKept && v.at.Sub(old.at) > voteAge
	})
	return append(vs[max(0, len(vs)+1-votesKept):], v)
}

// cover reports whether any vote is of an address's family. The others say nothing about it.
func (vs votes) cover(ip netip.Addr) bool {
	return slices.ContainsFunc(vs, func(v vote) bool { return v.seen.Is4() == ip.Is4() })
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

// otherHosts counts the hosts in a table, with a Sybil cluster's counted as few.
func otherHosts(t *routing.Table) int {
	hosts := map[netip.Prefix]bool{}
	for c := range t.All() {
		hosts[hostOf(c)] = true
	}
	return min(len(hosts), t.Size()-1)
}
