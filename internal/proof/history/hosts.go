package history

import (
	"cmp"
	"fmt"
	"net/netip"
	"strings"
)

const (
	// DefaultPeersPerHost is [HostRule.PeersPerHost] where the root file gives none.
	DefaultPeersPerHost = 4
	maxPeersPerHost     = 100
)

// A HostRule says which addresses count as one host, and so hold one copy, and which of
// a host's peers count in placement. The zero HostRule is [BySubnet].
type HostRule struct {
	byAddress bool
	peers     int  // zero for the default, so that equal rules compare equal
	bits      int  // zero unless identities are anchored
	lenient   bool // peers count even if they are not anchored
}

var (
	// BySubnet takes a /24 or /48 as one host. It suits the internet.
	BySubnet = HostRule{}
	// ByAddress takes each address as a host. It suits a private network.
	ByAddress = HostRule{byAddress: true}
)

// PeersPerHost returns how many peers of one host count in placement and in the network's size.
func (h HostRule) PeersPerHost() int { return cmp.Or(h.peers, DefaultPeersPerHost) }

// WithPeersPerHost returns the rule with another [HostRule.PeersPerHost]. Zero means the default.
func (h HostRule) WithPeersPerHost(peers int) HostRule {
	if h.peers = peers; peers == DefaultPeersPerHost {
		h.peers = 0
	}
	return h
}

// Of returns the host that an address belongs to.
func (h HostRule) Of(addr netip.Addr) netip.Prefix {
	addr = addr.Unmap()
	bits := addr.BitLen()
	switch {
	case h.byAddress:
	case addr.Is4():
		bits = 24
	default:
		bits = 48
	}
	return netip.PrefixFrom(addr, bits).Masked()
}

func (h HostRule) String() string {
	if h.byAddress {
		return "address"
	}
	return "subnet"
}

// MarshalText returns the rule's name in a root file.
func (h HostRule) MarshalText() ([]byte, error) { return []byte(h.String()), nil }

// UnmarshalText reads a rule's name, in any case.
func (h *HostRule) UnmarshalText(text []byte) error {
	for _, rule := range []HostRule{BySubnet, ByAddress} {
		if strings.EqualFold(strings.TrimSpace(string(text)), rule.String()) {
			h.byAddress = rule.byAddress
			return nil
		}
	}
	return fmt.Errorf(`"hosts" is %q, but must be %q or %q`, text, BySubnet, ByAddress)
}
