package history

import (
	"fmt"
	"net/netip"
	"strings"
)

// A HostRule says which addresses count as one host, and so hold one copy.
type HostRule uint8

const (
	// BySubnet takes a /24 or /48 as one host. It suits the internet.
	BySubnet HostRule = iota
	// ByAddress takes each address as a host. It suits a private network.
	ByAddress
)

// Of returns the host that an address belongs to.
func (h HostRule) Of(addr netip.Addr) netip.Prefix {
	addr = addr.Unmap()
	bits := addr.BitLen()
	switch {
	case h == ByAddress:
	case addr.Is4():
		bits = 24
	default:
		bits = 48
	}
	return netip.PrefixFrom(addr, bits).Masked()
}

func (h HostRule) String() string {
	if h == ByAddress {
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
			*h = rule
			return nil
		}
	}
	return fmt.Errorf(`"hosts" is %q, but must be %q or %q`, text, BySubnet, ByAddress)
}
