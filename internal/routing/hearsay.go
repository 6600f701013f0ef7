package routing

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"strconv"

	"github.com/larchain/tracewell/internal/transport"
	"github.com/larchain/tracewell/internal/wire"
)

// Credible drops the contacts that source has no business naming.
func Credible(source netip.AddrPort, contacts []transport.Contact) []transport.Contact {
	return slices.DeleteFunc(contacts, func(c transport.Contact) bool { return c.ID == 0 || !MayName(source, c.Addr) })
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

// maxContactsReply bounds a list of contacts: a sixteenth of the widest table, on IPv6.
const maxContactsReply = 512 << 10

func askContacts(ctx context.Context, c Caller, to transport.Contact, ask transport.Ask) (transport.Contact, []transport.Contact, error) {
	reply, err := c.Do(ctx, to, ask)
	if err != nil {
		return transport.Contact{}, nil, err
	}
	contacts, err := wire.DecodeContacts(reply.Body)
	return reply.From, Credible(to.Addr, contacts), err
}

// A Caller makes calls. *transport.Endpoint is one.
type Caller interface {
	Do(ctx context.Context, to transport.Contact, ask transport.Ask) (transport.Reply, error)
}

// askPing pings a peer. from is the sender, if it asks to be known.
func askPing(ctx context.Context, c Caller, to, from transport.Contact) (transport.PublicKey, wire.Pong, error) {
	reply, err := c.Do(ctx, to, transport.Ask{Body: wire.Ping{To: to.Addr, From: from}.Encode(), Expect: 1 + wire.MaxStatus, Limit: 1})
	if err != nil {
		return transport.PublicKey{}, wire.Pong{}, err
	}
	pong, err := wire.DecodePong(reply.Body)
	return reply.Key, pong, err
}

// AskNearest asks a peer for n peers round a point, as [Table.Around] picks them. It also returns who answered.
func AskNearest(ctx context.Context, c Caller, to transport.Contact, point uint64, n int) (transport.Contact, []transport.Contact, error) {
	n = min(n, wire.MaxNearest)
	from, contacts, err := askContacts(ctx, c, to, transport.Ask{
		Body: wire.Nearest{Point: point, Count: n}.Encode(), Expect: 4 + contactSize*n, Limit: 4 + 26*n,
	})
	SortByDistance(contacts, point)
	return from, contacts[:min(n, len(contacts))], err
}

// AskSlice asks a peer for all the peers in a slice, itself included.
func AskSlice(ctx context.Context, c Caller, to transport.Contact, s wire.Slice) ([]transport.Contact, error) {
	from, contacts, err := askContacts(ctx, c, to, transport.Ask{Body: s.Encode(), Expect: 1000, Limit: maxContactsReply})
	if err != nil {
		return nil, err
	}
	// A member names itself, at the address that it vouches for, which may not be the one that was called.
	if !slices.ContainsFunc(contacts, func(c transport.Contact) bool { return c.ID == from.ID }) {
		contacts = append(contacts, from)
	}
	return slices.DeleteFunc(contacts, func(c transport.Contact) bool { return !s.Contains(c.ID) }), nil
}

// AskWithin asks a peer for all the peers no further than radius from point,
// and returns them nearest first. No crowd pushes anyone out of this answer.
func AskWithin(ctx context.Context, c Caller, to transport.Contact, point, radius uint64) ([]transport.Contact, error) {
	contacts, err := AskSlice(ctx, c, to, Covering(point, radius))
	return within(contacts, point, radius), err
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
