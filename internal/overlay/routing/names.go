package routing

import (
	"context"
	"errors"
	"iter"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
)

// This file turns a root file's bootstrap entries into contacts of unknown identity. Names are
// looked up side by side and in the background, so none holds up an address that is known.

const (
	// A name's addresses are looked up again when they are wanted and older than nameAge. They serve meanwhile.
	nameAge = 30 * time.Second
	// nameTimeout lets the system try three silent servers twice each.
	nameTimeout = 40 * time.Second
)

// systemNames is shared by the whole process, as the system's resolver is.
var systemNames = &names{lookUp: func(ctx context.Context, host string) ([]netip.Addr, error) {
	return net.DefaultResolver.LookupNetIP(ctx, "ip", host)
}}

// Resolved returns the addresses of bootstrap entries that are known now. It never waits.
func Resolved(bootstrap []string) []transport.Contact {
	known, _ := systemNames.known(bootstrap, true)
	return known
}

// Resolve is [Resolved], but while no address is known it waits for the first.
func Resolve(ctx context.Context, bootstrap []string) []transport.Contact {
	for first := range Resolving(ctx, bootstrap) {
		return first
	}
	return nil
}

// Resolving yields the addresses of bootstrap entries, each once: those that are known
// now, and then more as names resolve. It ends when no lookup is left, or ctx does.
func Resolving(ctx context.Context, bootstrap []string) iter.Seq[[]transport.Contact] {
	return func(yield func([]transport.Contact) bool) {
		var told []transport.Contact
		for first := true; ; first = false {
			known, more := systemNames.known(bootstrap, first)
			known = slices.DeleteFunc(known, func(c transport.Contact) bool { return slices.Contains(told, c) })
			if told = append(told, known...); len(known) > 0 && !yield(known) || more == nil {
				return
			}
			select {
			case <-ctx.Done():
				return
			case <-more:
			}
		}
	}
}

// names remembers what host names have resolved to.
type names struct {
	lookUp func(ctx context.Context, host string) ([]netip.Addr, error)

	mu    sync.Mutex
	hosts map[string]*name
	// ended, if not nil, is closed when the next lookup ends.
	ended chan struct{}
}

type name struct {
	ips     []netip.Addr
	foundAt time.Time
	busy    bool
}

// known returns the entries' addresses, after it has started the lookups that are due if renew is set.
// While one of their names is being looked up, it also returns a channel that is closed when there may be more.
func (n *names) known(bootstrap []string, renew bool) (contacts []transport.Contact, more <-chan struct{}) {
	n.mu.Lock()
	defer n.mu.Unlock()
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
		h := n.of(host)
		if renew && !h.busy && time.Since(h.foundAt) > nameAge {
			h.busy = true
			go n.renew(host, h)
		}
		if h.busy {
			if n.ended == nil {
				n.ended = make(chan struct{})
			}
			more = n.ended
		}
		for _, ip := range h.ips {
			contacts = append(contacts, transport.Contact{Addr: netip.AddrPortFrom(ip.Unmap(), uint16(port))})
		}
	}
	return contacts, more
}

// of runs with n.mu held.
func (n *names) of(host string) *name {
	if n.hosts == nil {
		n.hosts = map[string]*name{}
	}
	if n.hosts[host] == nil {
		n.hosts[host] = &name{}
	}
	return n.hosts[host]
}

// renew looks a name up. If the resolver cannot tell, the name keeps the addresses that it had.
func (n *names) renew(host string, h *name) {
	ctx, cancel := context.WithTimeout(context.Background(), nameTimeout)
	defer cancel()
	ips, err := n.lookUp(ctx, host)
	n.mu.Lock()
	defer n.mu.Unlock()
	if err == nil {
		h.ips, h.foundAt = ips, time.Now()
	} else if failure := new(net.DNSError); errors.As(err, &failure) && failure.IsNotFound {
		h.ips = nil
	}
	if h.busy = false; n.ended != nil {
		close(n.ended)
		n.ended = nil
	}
}
