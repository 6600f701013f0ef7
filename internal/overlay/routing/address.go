package routing

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"strconv"

	"github.com/larchain/tracewell/internal/overlay/transport"
)

// Credible drops the contacts that source has no business naming.
func Credible(source netip.AddrPort, contacts []transport.Contact) []transport.Contact {
	return slices.DeleteFunc(contacts, func(c transport.Contact) bool { return !MayBelieve(source, c) })
}

// MayBelieve reports whether to take a contact from source.
func MayBelieve(source netip.AddrPort, c transport.Contact) bool {
	return c.ID != 0 && MayName(source, c.Addr)
}

// MayName reports whether to take an address from source. A peer on the
// internet must not be able to aim a node at its own machine or network.
func MayName(source, addr netip.AddrPort) bool {
	switch from, ip := source.Addr(), addr.Addr(); {
	case addr.Port() == 0:
		return false
	case ip.IsLoopback():
		return from.IsLoopback()
	case !ip.IsGlobalUnicast():
		return false
	default:
		return transport.IsPublic(ip) || !transport.IsPublic(from)
	}
}

// Resolve turns a root file's bootstrap entries into contacts of unknown
// identity. It leaves out the names that do not resolve now.
func Resolve(ctx context.Context, bootstrap []string) []transport.Contact {
	var contacts []transport.Contact
	for _, entry := range bootstrap {
		if addr, err := netip.ParseAddrPort(entry); err == nil {
			contacts = append(contacts, transport.Contact{Addr: addr})
			continue
		}
		host, service, _ := net.SplitHostPort(entry)
		port, err := strconv.ParseUint(service, 10, 16)
		if err != nil {
			continue
		}
		ips, _ := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
		for _, ip := range ips {
			contacts = append(contacts, transport.Contact{Addr: netip.AddrPortFrom(ip.Unmap(), uint16(port))})
		}
	}
	return contacts
}
