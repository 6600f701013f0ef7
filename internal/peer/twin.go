package peer

import (
	"context"
	"errors"
	"net/netip"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

// twinEvery is the time between two questions to a neighbour, for where it has this peer's identity.
const twinEvery = 30 * time.Second

// ErrDuplicate ends the retirement of a peer whose identity another peer has too. Others ignore
// its requests to take its shards, so it must be started again with another [Config.Key].
var ErrDuplicate = errors.New("another peer has the same identity")

// awaitTwin returns [ErrDuplicate] once the peer has a twin, or else ctx's error.
func (p *Peer) awaitTwin(ctx context.Context) error {
	for turn := 0; ; turn++ {
		if twin := p.twin.Load(); twin != nil && twin.IsValid() || p.hasPublicTwin(ctx, turn) {
			return ErrDuplicate
		} else if err := beat.Sleep(ctx, twinEvery); err != nil {
			return err
		}
	}
}

// hasPublicTwin is for a retiring peer that strangers cannot reach. It reports whether they reach another with its identity.
func (p *Peer) hasPublicTwin(ctx context.Context, turn int) bool {
	hidden := func() bool { return p.member.Reach() != wire.Reachable }
	return hidden() && p.saysReachable(ctx, p.listedAt(ctx, turn)) && hidden()
}

// watchForTwins finds another peer that runs with this one's key, as a copy of its folder does, until ctx ends.
// Tables hold one address for an identity, so only one of the two counts.
func (p *Peer) watchForTwins(ctx context.Context) {
	for turn, twin := 0, (netip.AddrPort{}); beat.Sleep(ctx, beat.Align(twinEvery)) == nil; turn++ {
		if !p.reachableAddr().IsValid() { // one that is unreachable must let its router forget
			twin = netip.AddrPort{}
		} else if !p.isTwin(ctx, twin) {
			if twin = p.listedAt(ctx, turn); !p.isTwin(ctx, twin) {
				twin = netip.AddrPort{}
			}
		}
		found := twin
		p.twin.Store(&found)
	}
}

// listedAt returns the address that the next neighbour has for this peer's identity, or the zero address.
func (p *Peer) listedAt(ctx context.Context, turn int) netip.AddrPort {
	near := p.member.Neighbours()
	if len(near) == 0 {
		return netip.AddrPort{}
	}
	ctx, cancel := context.WithTimeout(ctx, routing.PingTimeout)
	defer cancel()
	_, listed, err := routing.AskNearest(ctx, p.endpoint, near[turn%len(near)].Contact, uint64(p.contact.ID), 1)
	if err != nil || len(listed) == 0 || listed[0].ID != p.contact.ID {
		return netip.AddrPort{}
	}
	return listed[0].Addr
}

// isTwin reports whether a peer with this one's identity says that strangers reach it at an address.
// This peer says so of one address alone, however many lead to it.
func (p *Peer) isTwin(ctx context.Context, addr netip.AddrPort) bool {
	own := p.reachableAddr()
	return own.IsValid() && addr != own && p.saysReachable(ctx, addr) && addr != p.member.Addr()
}

// saysReachable reports whether a peer with this one's identity answers at an address, and says that strangers reach it.
func (p *Peer) saysReachable(ctx context.Context, addr netip.AddrPort) bool {
	if !addr.IsValid() {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, routing.PingTimeout)
	defer cancel()
	_, pong, err := routing.AskPing(ctx, p.endpoint, transport.Contact{ID: p.contact.ID, Addr: addr}, wire.Ping{})
	return err == nil && pong.Reach == wire.Reachable
}
