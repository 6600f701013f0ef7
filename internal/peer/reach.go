package peer

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/overlay/reach"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/storage/disk"
)

const (
	// unreachableFile exists while the peer is unreachable. It holds an RFC 3339 time,
	// by which the peer will have rewritten it or have stopped.
	unreachableFile = "unreachable"
	// It is rewritten each noteEvery, which is short beside the [reach.RouterMemory] that a restart waits out.
	noteEvery = 20 * time.Second
)

// localAddrs returns the machine's addresses at which a socket takes packets.
func localAddrs(bound netip.Addr) []netip.Addr {
	if !bound.IsUnspecified() {
		return []netip.Addr{bound.Unmap()}
	}
	var local []netip.Addr
	addrs, _ := net.InterfaceAddrs() // without them, the peer goes by what others see
	for _, a := range addrs {
		if prefix, err := netip.ParsePrefix(a.String()); err == nil {
			local = append(local, prefix.Addr())
		}
	}
	return local
}

// ifReachable resets every request unless strangers can reach the peer: a
// receipt for a copy that nobody can read would be a lie.
func (s *session) ifReachable(h transport.Handler) transport.Handler {
	return transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
		select {
		case <-s.member.Checked():
		case <-ctx.Done():
		case <-time.After(5 * time.Second): // a check takes about two
		}
		if s.member.Reach() != wire.Reachable {
			return transport.Response{}
		}
		return h.Serve(ctx, req)
	})
}

// filteredUntil returns when the router will have forgotten the peer's last
// run, if that ended unreachable. Until then old partners would pass for strangers.
func filteredUntil(folder disk.FS) time.Time {
	var stopped time.Time
	if text, err := disk.ReadFile(folder, unreachableFile); err != nil || stopped.UnmarshalText(text) != nil {
		return time.Time{}
	}
	return time.Now().Add(min(time.Until(stopped), 0) + reach.RouterMemory)
}

// noteReach keeps unreachableFile up to date, until ctx ends. A folder that
// takes no writes is reported by the store.
func (s *session) noteReach(ctx context.Context) {
	select {
	case <-s.member.Checked():
	case <-ctx.Done():
		return
	}
	for noted := true; ; {
		if s.member.Reach() == wire.Unreachable {
			noted = true
			_ = disk.Replace(s.folder, unreachableFile, []byte(time.Now().Add(noteEvery).UTC().Format(time.RFC3339)))
		} else if noted {
			noted = disk.IgnoreMissing(s.folder.Remove(unreachableFile)) != nil
		}
		if beat.Sleep(ctx, beat.Align(noteEvery)) != nil {
			return
		}
	}
}

// forward waits until the peer proves to be behind a router, and then keeps its port forwarded.
func (p *Peer) forward(ctx context.Context, f Forward) {
	for beat.Sleep(ctx, beat.Align(time.Second)) == nil {
		ip := p.now().member.Addr().Addr()
		if ip.Is4() && transport.IsPublic(ip) && !p.mayBeAt(ip) {
			f.Keep(ctx, func() uint16 { return p.now().reachableAddr().Port() })
		} else if ip.IsValid() && beat.Sleep(ctx, beat.Align(time.Minute)) != nil {
			return
		}
	}
}

// mayBeAt reports whether an address is the machine's own, or that cannot be told.
func (p *Peer) mayBeAt(ip netip.Addr) bool {
	local := localAddrs(p.bound.Addr())
	return len(local) == 0 || slices.Contains(local, ip)
}
