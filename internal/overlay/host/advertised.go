package host

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

// Advertised is where others reach a peer, as HOST:PORT. The host is an IP address, or a name whose address may change.
type Advertised string

// hostName leaves out what ends in a number, which is a mistyped IP address.
var hostName = regexp.MustCompile(`^([\w-]+\.)*[a-zA-Z][\w-]*\.?$`)

// ParseAdvertised reads an IP address or a name, with or without a port. Empty text gives the empty result.
func ParseAdvertised(text string, defaultPort uint16) (Advertised, error) {
	if text = strings.TrimSpace(text); text == "" {
		return "", nil
	}
	name, service, err := net.SplitHostPort(text)
	if err != nil {
		name, service = strings.TrimSuffix(strings.TrimPrefix(text, "["), "]"), strconv.Itoa(int(defaultPort))
	}
	ip, _ := netip.ParseAddr(name)
	switch port, err := strconv.ParseUint(service, 10, 16); {
	case err != nil, port == 0:
	case isCallable(ip):
		return Advertised(netip.AddrPortFrom(ip.Unmap(), uint16(port)).String()), nil
	case hostName.MatchString(name):
		return Advertised(fmt.Sprintf("%s:%d", name, port)), nil
	}
	return "", fmt.Errorf("--advertise %q: write the name or IP address at which others reach this peer, such as peer.example, 192.0.2.7 or [2001:db8::7]:7847", text)
}

func isCallable(ip netip.Addr) bool {
	return ip.IsValid() && !ip.Unmap().IsUnspecified() && !ip.IsMulticast() && ip.Zone() == ""
}

// Await waits for a name's first lookup, and reports whether that has given an address.
func (a Advertised) Await(ctx context.Context, bound netip.Addr) bool {
	return choose(routing.Resolve(ctx, []string{string(a)}), bound).IsValid()
}

// Addr returns what a stands for now, to a peer that listens on bound, or the zero address. It never waits.
func (a Advertised) Addr(bound netip.Addr) netip.AddrPort {
	return choose(routing.Resolved([]string{string(a)}), bound)
}

// choose picks one of a name's addresses, whatever their order. It prefers IPv4, which more callers have, unless the socket lacks it.
func choose(contacts []transport.Contact, bound netip.Addr) netip.AddrPort {
	contacts = slices.DeleteFunc(contacts, func(c transport.Contact) bool { return !isCallable(c.Addr.Addr()) })
	if len(contacts) == 0 {
		return netip.AddrPort{}
	}
	byAddress := func(a, b transport.Contact) int { return a.Addr.Compare(b.Addr) } // IPv4 sorts first
	if bound.Unmap().Is6() && !bound.IsUnspecified() {
		return slices.MaxFunc(contacts, byAddress).Addr
	}
	return slices.MinFunc(contacts, byAddress).Addr
}
