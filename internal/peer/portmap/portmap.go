// Package portmap asks a home router to forward a UDP port, by PCP, NAT-PMP or UPnP.
package portmap

import (
	"cmp"
	"context"
	"crypto/rand"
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
	// A card can have several addresses. Connecting a socket asks the kernel from which it reaches the router.
	conn, err := net.DialUDP("udp4", nil, &net.UDPAddr{IP: ip, Port: 1})
	if err != nil {
		return Router{}, err
	}
	r := Router{Local: conn.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap(), Search: netip.MustParseAddrPort("239.255.255.250:1900")}
	r.Addr, _ = netip.AddrFromSlice(ip.To4())
	return r, conn.Close()
}

// A Mapping is one UDP port that a router is asked to forward. It is safe for concurrent use.
type Mapping struct {
	// Port is the one on this machine.
	Port uint16
	// Addr is the address on which the peer listens. If it is zero or unspecified, the router's [Router.Local] is taken.
	Addr netip.Addr
	// Router finds the router, anew each time, since a machine may move.
	Router func() (Router, error)
	// Secret gives bytes that are the same after a restart, and that nobody else knows. PCP's nonce and UPnP's
	// other ports follow from them, so a mapping outlives a kill. Without them the nonce is random.
	Secret func() ([]byte, error)
	Logger *slog.Logger

	outside atomic.Uint32
}

// Outside returns the port that the router forwards, or zero.
func (m *Mapping) Outside() uint16 { return uint16(m.outside.Load()) }

// Keep has the port forwarded until ctx ends, and then gives it back. It logs each change.
// reached returns the outside port at which strangers reach this machine, or zero.
func (m *Mapping) Keep(ctx context.Context, reached func() uint16) {
	var release func() error
	secret := []byte(rand.Text())
	if m.Secret != nil {
		if lasting, err := m.Secret(); err == nil {
			secret = lasting
		}
	}
	var held term
	for first := true; ; first = false {
		asked := time.Now()
		g, err := m.ask(ctx, secret, reached)
		held.update(asked, g, err)
		switch was := m.Outside(); {
		case err == nil:
			release = g.release
			if m.outside.Store(uint32(g.outside)); g.outside != was {
				m.Logger.Info("the router forwards a port to this peer", "outside", g.outside, "inside", m.Port)
			}
		case ctx.Err() == nil && time.Now().After(held.ends) && (first || was != 0):
			m.outside.Store(0)
			m.Logger.Info("the router does not forward a port on request", "err", err)
		}
		if beat.Sleep(ctx, nextRequest(time.Until(held.ends))) != nil {
			break
		}
	}
	if m.outside.Store(0); release != nil {
		_ = release() // the lease ends by itself
	}
}

// A term says how long a mapping can be counted on.
type term struct {
	ends time.Time
	// permanent says that the router set no end. It may still forget, so each sight of the mapping counts for one lease.
	permanent bool
}

// update takes in the outcome of a request.
func (t *term) update(asked time.Time, g grant, err error) {
	switch {
	case errors.Is(err, errGivenBack) && (t.ends.IsZero() || t.ends.After(asked)):
		*t = term{ends: asked}
	case err != nil:
	case !g.unrenewed:
		*t = term{asked.Add(cmp.Or(g.lifetime, lease)), g.permanent}
	case t.permanent:
		t.ends = asked.Add(lease)
	}
}

// nextRequest returns the wait before the next request, given what is left of the mapping. That is half of it, as in
// RFC 6887, so unanswered renewals come ever closer. Once the mapping has ended they space out in the same way.
func nextRequest(left time.Duration) time.Duration {
	return min(max(left.Abs()/2, answerTime), renewEvery)
}

// A grant is a mapping that a router has made.
type grant struct {
	outside uint16
	// lifetime is zero if the router did not say.
	lifetime time.Duration
	// unrenewed says that it is the last one, which still ends when that does.
	unrenewed bool
	permanent bool
	release   func() error
}

// ask makes or renews the mapping, by the first protocol that the router takes.
func (m *Mapping) ask(ctx context.Context, secret []byte, reached func() uint16) (grant, error) {
	r, err := m.Router()
	if err != nil {
		return grant{}, fmt.Errorf("finding the router: %w", err)
	}
	if m.Addr.Is4() && !m.Addr.IsUnspecified() {
		r.Local = m.Addr
	}
	wanted := cmp.Or(m.Outside(), m.Port)
	g, pcpErr := mapByPCP(r, secret, m.Port, wanted)
	if pcpErr == nil {
		return g, nil
	}
	g, pmpErr := mapByNATPMP(r, m.Port, wanted)
	if pmpErr == nil {
		return g, nil
	}
	granted := m.Outside()
	works := func(port uint16) bool { return port == granted && port == reached() }
	if g, err = mapByUPnP(ctx, r, secret, m.Port, wanted, works); err != nil {
		return grant{}, fmt.Errorf("PCP: %w; NAT-PMP: %w; UPnP: %w", pcpErr, pmpErr, err)
	}
	return g, nil
}

func mapByNATPMP(r Router, inside, wanted uint16) (grant, error) {
	client := natpmp.NewClientWithLocalAndTimeout(net.IP(r.Addr.AsSlice()), net.IP(r.Local.AsSlice()), answerTime)
	mapped, err := client.AddPortMappingWithDuration("udp", int(inside), int(wanted), lease)
	if err != nil {
		return grant{}, err
	}
	return grant{outside: mapped.MappedExternalPort, lifetime: time.Duration(mapped.PortMappingLifetimeInSeconds) * time.Second, release: func() error {
		_, err := client.AddPortMapping("udp", int(inside), 0, 0)
		return err
	}}, nil
}
