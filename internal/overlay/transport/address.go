package transport

import (
	"net/netip"
	"slices"
)

// HostOf returns the addresses that count as one caller: an IPv4 address, or the
// /64 of an IPv6 one, since that is the least that a subscriber is given.
func HostOf(ip netip.Addr) netip.Prefix {
	ip = ip.Unmap()
	host, _ := ip.Prefix(min(ip.BitLen(), 64)) // the length is never out of range
	return host
}

// IsPublic reports whether ip can be a host on the internet. That leaves out
// multicast, and the special-purpose ranges of RFC 6890 and its updates.
func IsPublic(ip netip.Addr) bool {
	ip = ip.Unmap().WithZone("")
	return ip.IsGlobalUnicast() && !ip.IsPrivate() && (ip.Is4() || globalIPv6.Contains(ip)) &&
		!slices.ContainsFunc(specialRanges, func(p netip.Prefix) bool { return p.Contains(ip) })
}

// globalIPv6 is all that has been given out for the internet. The prefixes of
// IPv4 translators, through which a private address could be named, lie outside it.
var globalIPv6 = netip.MustParsePrefix("2000::/3")

// specialRanges are those that package netip has no test for.
var specialRanges = []netip.Prefix{
	netip.MustParsePrefix("0.0.0.0/8"),       // this network
	netip.MustParsePrefix("100.64.0.0/10"),   // carrier-grade NAT
	netip.MustParsePrefix("192.0.0.0/24"),    // protocol assignments
	netip.MustParsePrefix("192.0.2.0/24"),    // documentation
	netip.MustParsePrefix("192.88.99.0/24"),  // 6to4 relays
	netip.MustParsePrefix("198.18.0.0/15"),   // benchmarking
	netip.MustParsePrefix("198.51.100.0/24"), // documentation
	netip.MustParsePrefix("203.0.113.0/24"),  // documentation
	netip.MustParsePrefix("240.0.0.0/4"),     // reserved
	netip.MustParsePrefix("2001::/23"),       // protocol assignments, with Teredo
	netip.MustParsePrefix("2001:db8::/32"),   // documentation
	netip.MustParsePrefix("2002::/16"),       // 6to4
	netip.MustParsePrefix("3fff::/20"),       // documentation
}
