// Package portmap asks a home router to forward a UDP port, by NAT-PMP or UPnP.
package portmap

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/jackpal/gateway"
	natpmp "github.com/jackpal/go-nat-pmp"

	"github.com/larchain/tracewell/internal/base/beat"
)

const (
	// lease is how long a mapping outlasts a peer that was killed. RFC 6886 suggests
	// renewing at half of that, but a router that restarts forgets its mappings.
	lease      = time.Hour
	renewEvery = 5 * time.Minute
	// A router is one hop away, so it answers at once or never.
	answerTime = time.Second
)

// A Router is where to ask.
type Router struct {
	// Addr is the router's address, and Local this machine's on the same network.
	Addr, Local netip.Addr
	// Search is where to send a UPnP search.
	Search netip.AddrPort
}

// DefaultRouter returns the machine's default IPv4 gateway. It sends nothing.
func DefaultRouter() (Router, error) {
	ip, err := gateway.DiscoverGateway()
	if err != nil {
		return Router{}, err
	}
	local, err := gateway.DiscoverInterface()
	r := Router{Search: netip.MustParseAddrPort("239.255.255.250:1900")}
	r.Addr, _ = netip.AddrFromSlice(ip.To4())
	r.Local, _ = netip.AddrFromSlice(local.To4())
	return r, err
}

// A Mapping is one UDP port that a router is asked to forward. It is safe for concurrent use.
type Mapping struct {
	// Port is the one on this machine.
	Port uint16
	// Router finds the router, anew each time, since a machine may move.
	Router func() (Router, error)
	Logger *slog.Logger

	outside atomic.Uint32
}

// Outside returns the port that the router forwards, or zero.
func (m *Mapping) Outside() uint16 { return uint16(m.outside.Load()) }

// Keep has the port forwarded until ctx ends, and then gives it back. It logs each change.
func (m *Mapping) Keep(ctx context.Context) {
	var release func() error
	for first := true; ; first = false {
		port, undo, err := m.ask(ctx)
		was := uint16(m.outside.Swap(uint32(port)))
		switch {
		case ctx.Err() != nil:
		case err != nil && (first || was != 0):
			m.Logger.Info("the router does not forward a port on request", "err", err)
		case port != was:
			m.Logger.Info("the router forwards a port to this peer", "outside", port, "inside", m.Port)
		}
		if err == nil {
			release = undo
		}
		if beat.Sleep(ctx, renewEvery) != nil {
			break
		}
	}
	if m.outside.Store(0); release != nil {
		_ = release() // the lease ends by itself
	}
}

// ask makes or renews the mapping, and returns its outside port and a way to end it.
func (m *Mapping) ask(ctx context.Context) (uint16, func() error, error) {
	r, err := m.Router()
	if err != nil {
		return 0, nil, fmt.Errorf("finding the router: %w", err)
	}
	wanted := cmp.Or(m.Outside(), m.Port)
	client := natpmp.NewClientWithLocalAndTimeout(net.IP(r.Addr.AsSlice()), net.IP(r.Local.AsSlice()), answerTime)
	mapped, pmpErr := client.AddPortMappingWithDuration("udp", int(m.Port), int(wanted), lease)
	if pmpErr == nil {
		return mapped.MappedExternalPort, func() error {
			_, err := client.AddPortMapping("udp", int(m.Port), 0, 0)
			return err
		}, nil
	}
	port, undo, err := mapByUPnP(ctx, r, m.Port, wanted)
	if err != nil {
		return 0, nil, errors.Join(fmt.Errorf("NAT-PMP: %w", pmpErr), fmt.Errorf("UPnP: %w", err))
	}
	return port, undo, nil
}
