package reach

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

// familyTrials spaces the trials of the other family ever wider, for as long as the verdict stays the same.
type familyTrials struct {
	reach wire.Reach
	last  time.Time
	gap   time.Duration
}

func (t *familyTrials) due(reach wire.Reach) bool {
	return reach != t.reach || time.Since(t.last) > t.gap
}

func (t *familyTrials) made(reach wire.Reach) {
	gap := recheckEvery / 4
	switch reach {
	case t.reach:
		gap = min(2*t.gap, LongestMemory)
	case wire.Unreachable:
		gap = RouterMemory + recheckEvery/4 // a dialer that gets through is answered, and is no stranger until then
	default:
	}
	*t = familyTrials{reach, time.Now(), gap}
}

// tryOtherFamily sees whether the peer would do better in the other family of addresses. Misses there
// count for nothing. It reports whether there was anyone to ask.
func (k *Checker) tryOtherFamily(ctx context.Context, c routing.Caller) bool {
	switch addr, reach := k.State(); {
	case k.cfg.advertised().IsValid():
	case reach == wire.Reachable && !addr.Addr().Is4():
		return k.tryIPv4(ctx, c)
	case reach == wire.Unreachable && slices.ContainsFunc(k.cfg.Local, netip.Addr.Is4):
		return k.tryIPv6(ctx, c)
	}
	return false
}

// tryIPv6 moves an unreachable peer to IPv6 if a stranger gets through there. The network may list few peers
// in that family, so one relay will do, and it takes dialers of either: one that has both dials from an address
// that this peer has never called. A relay may name no such dialer, so the next is then asked.
func (k *Checker) tryIPv6(ctx context.Context, c routing.Caller) bool {
	if !slices.ContainsFunc(k.cfg.Local, func(ip netip.Addr) bool { return ip.Is6() && ip.IsGlobalUnicast() }) {
		return false
	}
	relays := k.relaysAt(netip.Addr.Is6)
	for _, relay := range relays {
		relay, seen, ok := k.observe(ctx, c, relay)
		if !ok || !slices.Contains(k.cfg.Local, seen.Addr.Addr()) {
			continue
		}
		dialers := slices.DeleteFunc(slices.Clone(seen.Dialers), func(d transport.Contact) bool { return d.ID == k.cfg.Table.Self() })
		ctx, pass := context.WithCancel(ctx)
		var trials sync.WaitGroup
		for _, dialer := range dialers[:min(len(dialers), widestRound)] {
			d := &dial{addr: netip.AddrPortFrom(seen.Addr.Addr(), k.cfg.Port), dialer: dialer, arrived: make(chan struct{}, 1), pass: pass}
			trials.Go(func() { k.try(ctx, c, relay, seen, d) })
		}
		trials.Wait()
		pass()
		if _, reach := k.State(); reach == wire.Reachable {
			break
		}
	}
	return len(relays) > 0
}

// tryIPv4 moves a peer that is reachable over IPv6 to IPv4, if it is reachable there too: a peer
// has one address, and far more callers have that family.
func (k *Checker) tryIPv4(ctx context.Context, c routing.Caller) bool {
	if !k.wantsIPv4() {
		return false
	}
	relays := k.relaysAt(netip.Addr.Is4)
	seen := make([]wire.Observation, len(relays))
	var (
		trials  sync.WaitGroup
		ballot  votes // guarded by k.mu
		arrived atomic.Int32
	)
	for i := range relays {
		trials.Go(func() {
			if relay, observed, ok := k.observe(ctx, c, relays[i]); ok && observed.Addr.Addr().Is4() {
				k.mu.Lock()
				defer k.mu.Unlock()
				relays[i], seen[i], ballot = relay, observed, ballot.with(vote{by: hostOf(relay), seen: observed.Addr.Addr()})
			}
		})
	}
	trials.Wait()
	ip := ballot.elect(netip.Addr{}, k.cfg.Local, addressQuorum)
	// A stranger's dial moves the peer as it arrives, and ends the others.
	ctx, pass := context.WithCancel(ctx)
	defer pass()
	for i, relay := range relays {
		if !ip.IsValid() || seen[i].Addr.Addr() != ip {
			continue
		}
		k.mu.Lock()
		d := &dial{addr: k.withPort(ip, seen[i]), arrived: make(chan struct{}, 1), pass: pass}
		k.mu.Unlock()
		trials.Go(func() {
			if r, _ := k.try(ctx, c, relay, seen[i], d); r.arrived {
				arrived.Add(1)
			}
		})
	}
	// Hosts that it has called will do where no router translates its address.
	if trials.Wait(); slices.Contains(k.cfg.Local, ip) && 2*int(arrived.Load()) > len(ballot) {
		k.change(func() { k.addr = netip.AddrPortFrom(ip, k.cfg.Port) })
	}
	return len(relays) > 0
}

// wantsIPv4 reports whether the machine may have IPv4, and the way in has. Where that is IPv6 alone, every caller has that family.
func (k *Checker) wantsIPv4() bool {
	is4 := func(c transport.Contact) bool { return c.Addr.Addr().Is4() }
	return (len(k.cfg.Local) == 0 || slices.ContainsFunc(k.cfg.Local, netip.Addr.Is4)) &&
		(len(k.cfg.Bootstrap) == 0 || slices.ContainsFunc(routing.Resolved(k.cfg.Bootstrap), is4))
}

// relaysAt draws a few relays on distinct hosts of one family: from the table, and if that has too few, from the book and the bootstrap list.
func (k *Checker) relaysAt(family func(netip.Addr) bool) (relays []transport.Contact) {
	others := slices.Concat(k.cfg.Known, routing.Resolved(k.cfg.Bootstrap))
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	pool := append(k.cfg.Table.Sample(poolSize), others...)
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, c := range pool {
		sameHost := func(r transport.Contact) bool { return hostOf(r) == hostOf(c) }
		if len(relays) <= addressQuorum && family(c.Addr.Addr()) && !k.isPassedOver(c) && !slices.ContainsFunc(relays, sameHost) {
			relays = append(relays, c)
		}
	}
	return relays
}
