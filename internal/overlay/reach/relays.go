package reach

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

// This file chooses the relay, the dialer and the address for each dial of a check.

// A draw is the relays of a round, one for each dial, and spares to try in turn while none answers.
type draw struct{ relays, spares []transport.Contact }

// relays draws the relays for a round. A peer that is asked is a stranger no
// more, so where strangers are few it asks those that it has called anyway, and one other.
func (k *Checker) relays(n int, callers []transport.Contact) draw {
	pool := k.cfg.Table.Sample(poolSize)
	_, reach := k.State()
	var entries []transport.Contact
	if reach != wire.Reachable || len(pool) == 0 {
		entries = routing.Resolved(k.cfg.Bootstrap)
		pool = slices.Concat(pool, k.cfg.Known, entries, callers[:min(len(callers), widestRound)])
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	// One liar can invent enough peers to hide all others, and to make strangers seem plentiful.
	if reach == wire.Unchecked && (k.misled <= 0 || !slices.ContainsFunc(pool, k.isUntried)) {
		pool = append(pool, k.heard...)
	}
	slices.SortFunc(pool, func(a, b transport.Contact) int { return a.Addr.Compare(b.Addr) })
	pool = slices.CompactFunc(pool, func(a, b transport.Contact) bool { return a.Addr == b.Addr })
	if fresh := slices.DeleteFunc(slices.Clone(pool), k.isPassedOver); len(fresh) > 0 {
		pool = fresh
	}
	rand.Shuffle(len(pool), func(i, j int) { pool[i], pool[j] = pool[j], pool[i] })
	called := slices.DeleteFunc(slices.Clone(pool), func(c transport.Contact) bool { return k.cfg.Sent.QuietFor(c.Addr.Addr(), RouterMemory) })
	if missed := &k.verdict.strangers; reach == wire.Reachable && missed.count > 0 {
		// Strangers are scarce in a small network, so a host that was called long ago is left to become one.
		// Liars can choose to be called last, but there they are too few to make a proof.
		if otherHosts(k.cfg.Table) < 4*missesToFail {
			slices.SortStableFunc(called, func(a, b transport.Contact) int { return k.cfg.Sent.compare(b.Addr.Addr(), a.Addr.Addr()) })
			if rand.N(recheckFactor) > 0 { // so it draws from all no more often than it does without a doubt
				pool = slices.Concat(called, slices.DeleteFunc(pool, func(c transport.Contact) bool { return slices.Contains(called, c) }))
			}
		}
		// A miss counts only through a relay that has arranged no other.
		called, pool = putOff(called, missed.involve), putOff(pool, missed.involve)
		slices.Reverse(pool)
	}
	// After a restart, each miss uses its stranger up (see hasNoRoute). If two relays arranged them all, two liars could explain them.
	spread := k.testsRoutes() && k.verdict.strangers.count > 0 && slices.ContainsFunc(pool, k.isUntried)
	if spread {
		called = slices.DeleteFunc(called, k.verdict.strangers.arrangedBy)
	}
	// Some are drawn from all, in case those that it has called are liars.
	relays := called[:min(n-1, len(called))]
	distinct := len(relays) + 1
	if v := &k.verdict; v.rests > 0 && v.passed+v.failed == 0 { // it has waited for these strangers
		distinct = max(1, len(relays))
	} else if len(pool)-len(called) >= missesToFail {
		relays, distinct = relays[:min(n/2, len(relays))], n
	}
	var spares []transport.Contact
	for _, c := range slices.Backward(pool) {
		switch {
		case slices.Contains(relays, c):
		case len(relays) < distinct:
			relays = append(relays, c)
		case reach != wire.Reachable:
			spares = append(spares, c)
		}
	}
	// A relay can arrange several dials, which tries the strangers before they are used up.
	for i := 0; reach == wire.Unchecked && !spread && len(relays) > 0 && len(relays) < min(n, widestRound/2); i++ {
		relays = append(relays, relays[i])
	}
	return draw{relays, inTurn(spares, entries)}
}

// inTurn gives every second place among the spares to the bootstrap entries, in their order: those that the user has named stand first.
func inTurn(spares, entries []transport.Contact) (ordered []transport.Contact) {
	for _, entry := range entries {
		if i := slices.IndexFunc(spares, func(c transport.Contact) bool { return c.Addr == entry.Addr }); i >= 0 {
			spares[0], spares[i] = spares[i], spares[0]
			n := min(2, len(spares))
			ordered, spares = append(ordered, spares[:n]...), spares[n:]
		}
	}
	return append(ordered, spares...)
}

// spareDue returns when in a round a spare is tried, if no relay has answered. The first few go singly,
// since each that is alive is a stranger no more.
func spareDue(turn int) time.Duration {
	const singly = widestRound / 2
	return time.Duration(1+min(turn, singly+(turn-singly)/(2*widestRound))) * spareGap
}

// putOff returns contacts in their order, but with those that a function picks last.
func putOff(contacts []transport.Contact, picks func(transport.Contact) bool) []transport.Contact {
	var first, last []transport.Contact
	for _, c := range contacts {
		if picks(c) {
			last = append(last, c)
		} else {
			first = append(first, c)
		}
	}
	return append(first, last...)
}

// isUntried runs with k.mu held.
func (k *Checker) isUntried(c transport.Contact) bool {
	return !k.isPassedOver(c) && k.cfg.Sent.QuietFor(c.Addr.Addr(), RouterMemory)
}

// isPassedOver runs with k.mu held.
func (k *Checker) isPassedOver(c transport.Contact) bool {
	until, _ := k.passedOver.Get(c.Addr)
	return c.ID == k.cfg.Table.Self() || c.Addr.Port() == k.cfg.Port && slices.Contains(k.cfg.Local, c.Addr.Addr()) || time.Now().Before(until)
}

// plan takes in what a relay has seen. It picks a dial's address, if that has none and one
// can be trusted yet, and its dialer, if there is a stranger. The caller holds k.mu.
func (k *Checker) plan(d *dial, relay transport.Contact, seen wire.Observation) {
	if !slices.ContainsFunc(k.verdict.votes, func(v vote) bool { return v.by == hostOf(relay) }) && len(k.verdict.votes) < votesKept {
		k.stalled = 0
	}
	k.verdict.votes = k.verdict.votes.with(vote{by: hostOf(relay), from: relay.Addr.Addr(), seen: seen.Addr.Addr(), at: time.Now()})
	// A few from each relay, so that one cannot fill the list.
	k.heard = append(k.heard[max(0, len(k.heard)-poolSize):], seen.Dialers[:min(len(seen.Dialers), widestRound)]...)
	if !d.addr.IsValid() {
		d.addr = k.pickAddress(seen)
	}
	for _, c := range putOff(seen.Dialers, k.verdict.strangers.coverDialer) {
		inUse := false
		for _, other := range k.dials {
			inUse = inUse || hostOf(other.dialer) == hostOf(c)
		}
		if d.addr.IsValid() && c.Addr.Addr().Is4() == d.addr.Addr().Is4() && k.isStranger(c.Addr, d.addr, RouterMemory) &&
			!inUse && !k.isPassedOver(c) && k.verdict.worthAsking(c) {
			d.dialer = c
			return
		}
	}
}

// pickAddress returns the address to try next, if any. The caller holds k.mu.
func (k *Checker) pickAddress(seen wire.Observation) netip.AddrPort {
	if addr := k.cfg.advertised(); addr.IsValid() {
		return addr
	}
	quorum := addressQuorum
	if k.stalled >= roundsToFail { // no more hosts are to be had
		quorum = 1
	}
	var inUse netip.Addr
	if k.verdict.reach == wire.Reachable || k.verdict.passed > 0 && !k.verdict.seemsFiltered() || k.verdict.opening.rounds > 0 {
		inUse = k.addr.Addr()
	}
	ip := k.verdict.votes.elect(inUse, k.cfg.Local, quorum)
	switch {
	case !ip.IsValid():
		k.stalled++
		return netip.AddrPort{}
	case ip == inUse, k.verdict.reach == wire.Reachable && ip.Is4() != inUse.Is4() && !k.verdict.votes.cover(inUse):
		return k.addr
	}
	return k.withPort(ip, seen)
}

// withPort returns the next port to try at one of the peer's IP addresses. The caller holds k.mu.
func (k *Checker) withPort(ip netip.Addr, seen wire.Observation) netip.AddrPort {
	if slices.Contains(k.cfg.Local, ip) {
		return netip.AddrPortFrom(ip, k.cfg.Port)
	}
	// A router may forward one port and send from another.
	ports := []uint16{k.cfg.Port, seen.Addr.Port()}
	if k.cfg.MappedPort != nil && k.cfg.MappedPort() != 0 {
		ports[0] = k.cfg.MappedPort()
	}
	k.turn++
	return netip.AddrPortFrom(ip, ports[k.turn%len(ports)])
}
