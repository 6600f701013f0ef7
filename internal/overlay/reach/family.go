package reach

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

// tryIPv4 moves a peer that is reachable over IPv6 to IPv4, if it is reachable there too: a peer
// has one address, and far more callers have that family. Misses there count for nothing.
// It reports whether there was anyone to ask.
func (k *Checker) tryIPv4(ctx context.Context, c routing.Caller) bool {
	if addr, reach := k.State(); reach != wire.Reachable || addr.Addr().Is4() || k.cfg.Advertise.IsValid() {
		return false
	}
	relays := k.ipv4Relays()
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

// ipv4Relays draws a few relays on distinct IPv4 hosts: from the table, and if that has too few, from the book and the bootstrap list.
func (k *Checker) ipv4Relays() (relays []transport.Contact) {
	if !slices.ContainsFunc(k.cfg.Local, netip.Addr.Is4) && len(k.cfg.Local) > 0 {
		return nil
	}
	// Where the way in is IPv6 alone, that is the family that every caller has.
	entries := routing.Resolved(k.cfg.Bootstrap)
	if len(k.cfg.Bootstrap) > 0 && !slices.ContainsFunc(entries, func(c transport.Contact) bool { return c.Addr.Addr().Is4() }) {
		return nil
	}
	others := slices.Concat(k.cfg.Known, entries)
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	pool := append(k.cfg.Table.Sample(poolSize), others...)
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, c := range pool {
		sameHost := func(r transport.Contact) bool { return hostOf(r) == hostOf(c) }
		if len(relays) <= addressQuorum && c.Addr.Addr().Is4() && !k.isPassedOver(c) && !slices.ContainsFunc(relays, sameHost) {
			relays = append(relays, c)
		}
	}
	return relays
}
