package census

import (
	"context"
	"errors"
	"net/netip"
	"slices"

	"github.com/larchain/tracewell/internal/overlay/reach"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

// A copy counts only if a stranger can get it. A census is that stranger, unless a peer runs on its
// host: other peers have then called the host, and their routers may admit it. This file covers that case.

// observers is how many peers are asked where the census calls from. If a quarter of all peers lie, they are the most of so many less than once in 100,000 times.
const observers = 64

// confirmReach marks the members that strangers cannot reach, or are not known to.
//
// Dialers find out a peer that lies, but only if most of them are strangers to it. A small network has none, and
// there an honest peer may only presume that it is reachable. So it must also say that a stranger has got through.
//
// Neither is proof. A holder can open its router to every host that has a peer, and none is told when its port closes.
// So it also reports whether some copy may count only because the census is no stranger.
func (t *Taker) confirmReach(ctx context.Context, members []member, live []transport.Contact) (besidePeer bool) {
	own := t.ownAddresses(ctx, live)
	isOwn := func(c transport.Contact) bool { return slices.Contains(own, c.Addr.Addr()) }
	shared := slices.DeleteFunc(slices.Clone(own), func(ip netip.Addr) bool {
		return !slices.ContainsFunc(live, func(c transport.Contact) bool { return c.Addr.Addr() == ip })
	})
	if len(own) > 0 && len(shared) == 0 {
		return false
	}
	dialers := reach.NewDialers(t.table)
	each(len(members), func(i int) {
		m := &members[i]
		peer := m.remote.Peer
		private := isOwn(peer) && peer.Addr.Addr().IsLoopback() // it has neither router nor strangers
		if m.sound && !private {
			m.hidden = errors.Is(dialers.Check(ctx, t.endpoint, peer), reach.ErrHidden)
			m.unconfirmed = !m.hidden && (m.vitals == nil || !m.vitals.Visited)
		}
	})
	// One observer's word costs only the dials, but a few liars must not keep every check from passing.
	return 2*len(shared) > len(own) && slices.ContainsFunc(members, func(m member) bool { return m.sound && !m.remote.Peer.Addr.Addr().IsLoopback() })
}

// ownAddresses returns where some peers see this host's packets come from.
func (t *Taker) ownAddresses(ctx context.Context, live []transport.Contact) []netip.Addr {
	ctx, cancel := context.WithTimeout(ctx, helloTimeout)
	defer cancel()
	seen := make([]netip.Addr, min(observers, len(live)))
	each(len(seen), func(i int) {
		ask := transport.Ask{Body: wire.Observe{}.Encode(), Class: transport.Urgent, Limit: wire.MaxObservationSize}
		if reply, err := t.endpoint.Do(ctx, live[i*len(live)/len(seen)], ask); err == nil {
			if o, err := wire.DecodeObservation(reply.Body); err == nil {
				seen[i] = o.Addr.Addr()
			}
		}
	})
	return slices.DeleteFunc(seen, func(ip netip.Addr) bool { return !ip.IsValid() })
}

// disowns reports whether a peer says that strangers cannot reach it at the address
// where it has just answered. Its router may know this machine, if a peer runs here too.
func disowns(word wire.Pong) bool {
	return word.Reach == wire.Unreachable || word.Reach == wire.Elsewhere
}

// ping returns a peer's word on itself and on an address, or the zero Pong if it gives none.
func (t *Taker) ping(ctx context.Context, c transport.Contact) wire.Pong {
	ctx, cancel := context.WithTimeout(ctx, helloTimeout)
	defer cancel()
	reply, err := t.endpoint.Do(ctx, c, transport.Ask{Body: wire.Ping{To: c.Addr}.Encode(), Class: transport.Urgent, Limit: 1})
	if err != nil {
		return wire.Pong{} // the audit will tell
	}
	pong, err := wire.DecodePong(reply.Body)
	if err != nil {
		return wire.Pong{}
	}
	return pong
}
