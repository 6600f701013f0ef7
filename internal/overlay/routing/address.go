package routing

import (
	"net/netip"
	"slices"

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
