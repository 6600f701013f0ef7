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
func (s *session) awaitTwin(ctx context.Context) error {
	for turn := 0; ; turn++ {
		if twin := s.twin.Load(); twin != nil && twin.IsValid() || s.hasPublicTwin(ctx, turn) {
			return ErrDuplicate
		} else if err := beat.Sleep(ctx, twinEvery); err != nil {
			return err
		}
	}
}

// hasPublicTwin is for a retiring peer that strangers cannot reach. It reports whether they reach another with its identity.
func (s *session) hasPublicTwin(ctx context.Context, turn int) bool {
	hidden := func() bool { return s.member.Reach() != wire.Reachable }
	return hidden() && s.saysReachable(ctx, s.listedAt(ctx, turn)) && hidden()
}

// watchForTwins finds another peer that runs with this one's key, as a copy of its folder does, until ctx ends.
// Tables hold one address for an identity, so only one of the two counts.
func (s *session) watchForTwins(ctx context.Context) {
	for turn, twin := 0, (netip.AddrPort{}); beat.Sleep(ctx, beat.Align(twinEvery)) == nil; turn++ {
		if !s.reachableAddr().IsValid() { // one that is unreachable must let its router forget
			twin = netip.AddrPort{}
		} else if !s.isTwin(ctx, twin) {
			if twin = s.listedAt(ctx, turn); !s.isTwin(ctx, twin) {
				twin = netip.AddrPort{}
			}
		}
		found := twin
		s.twin.Store(&found)
	}
}

// listedAt returns the address that the next neighbour has for this peer's identity, or the zero address.
func (s *session) listedAt(ctx context.Context, turn int) netip.AddrPort {
	near := s.member.Neighbours()
	if len(near) == 0 {
		return netip.AddrPort{}
	}
	ctx, cancel := context.WithTimeout(ctx, routing.PingTimeout)
	defer cancel()
	_, listed, err := routing.AskNearest(ctx, s.endpoint, near[turn%len(near)].Contact, uint64(s.contact.ID), 1)
	if err != nil || len(listed) == 0 || listed[0].ID != s.contact.ID {
		return netip.AddrPort{}
	}
	return listed[0].Addr
}

// isTwin reports whether a peer with this one's identity says that strangers reach it at an address.
// This peer says so of one address alone, however many lead to it.
func (s *session) isTwin(ctx context.Context, addr netip.AddrPort) bool {
	own := s.reachableAddr()
	return own.IsValid() && addr != own && s.saysReachable(ctx, addr) && addr != s.member.Addr()
}

// saysReachable reports whether a peer with this one's identity answers at an address, and says that strangers reach it.
func (s *session) saysReachable(ctx context.Context, addr netip.AddrPort) bool {
	if !addr.IsValid() {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, routing.PingTimeout)
	defer cancel()
	_, pong, err := routing.AskPing(ctx, s.endpoint, transport.Contact{ID: s.contact.ID, Addr: addr}, wire.Ping{})
	return err == nil && pong.Reach == wire.Reachable
}
