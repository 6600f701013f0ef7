// Package routing finds the peers near a point.
//
// Identities and keys share Kademlia's XOR space, but the buckets are wide
// enough to hold every peer of a network of tens of thousands, so a lookup
// needs no hop. In a larger one a table holds a sample of each far bucket and
// all of its own, and a lookup takes one hop more.
//
// A table holds hints, which may be stale or false. Nothing depends on them
// but speed: a call proves who answers it. Each peer checks by ping the slice
// of the space that it lives in, and others copy that slice from it.
package routing

import (
	"cmp"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"

	"github.com/larchain/tracewell/internal/codec"
	"github.com/larchain/tracewell/internal/history"
	"github.com/larchain/tracewell/internal/transport"
	"github.com/larchain/tracewell/internal/wire"
)

const (
	bucketBits = 8
	// farBucket and ownBucket bound a bucket's contacts, and perHost those of one host in it.
	farBucket = 192
	ownBucket = 8192
	perHost   = 8
)

// A Table is the peers that one node has heard of, at 14 bytes each on IPv4.
// It is safe for concurrent use.
type Table struct {
	self  transport.ID
	hosts history.HostRule

	mu      sync.RWMutex
	buckets [1 << bucketBits][]byte // by first byte of ID, as wire.AppendContacts writes them
	count   int
	version uint64
}

// NewTable returns an empty table, which never holds self. A client's self is zero.
func NewTable(self transport.ID, hosts history.HostRule) *Table {
	return &Table{self: self, hosts: hosts}
}

func bucketOf(point uint64) int { return int(point >> (64 - bucketBits)) }

// Host returns the host on which a peer counts as living.
func (t *Table) Host(c transport.Contact) netip.Prefix { return t.hosts.Of(c.Addr.Addr()) }

// Len returns the number of contacts.
func (t *Table) Len() int {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.count
}

// Version changes whenever the contacts do.
func (t *Table) Version() uint64 {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.version
}

func (t *Table) read(dst []transport.Contact, bucket int) []transport.Contact {
	if t.buckets[bucket] == nil {
		return dst
	}
	return wire.ReadContacts(codec.NewReader(t.buckets[bucket]), dst)
}

// SortByDistance puts the contacts nearest to point first.
func SortByDistance(contacts []transport.Contact, point uint64) {
	slices.SortFunc(contacts, func(a, b transport.Contact) int {
		return cmp.Or(cmp.Compare(uint64(a.ID)^point, uint64(b.ID)^point), a.Addr.Compare(b.Addr))
	})
}

// Nearest returns the n contacts nearest to point, nearest first.
func (t *Table) Nearest(point uint64, n int) []transport.Contact {
	var found []transport.Contact
	t.mu.RLock()
	for i := 0; i < len(t.buckets) && len(found) < n; i++ {
		found = t.read(found, bucketOf(point)^i)
	}
	t.mu.RUnlock()
	SortByDistance(found, point)
	return found[:min(n, len(found))]
}

// In returns the contacts in a slice.
func (t *Table) In(s wire.Slice) []transport.Contact {
	var found []transport.Contact
	t.mu.RLock()
	for b := bucketOf(s.Prefix); b <= bucketOf(s.Last()); b++ {
		found = t.read(found, b)
	}
	t.mu.RUnlock()
	return slices.DeleteFunc(found, func(c transport.Contact) bool { return !s.Contains(c.ID) })
}

// Has reports whether the table holds a contact.
func (t *Table) Has(c transport.Contact) bool {
	return slices.Contains(t.In(wire.SliceOf(uint64(c.ID), 64)), c)
}

// Random returns a contact drawn at random, if there is any.
func (t *Table) Random() (transport.Contact, bool) {
	if found := t.Nearest(rand.Uint64(), 1); len(found) > 0 {
		return found[0], true
	}
	return transport.Contact{}, false
}

// Add records a contact that has answered a call, in place of any other
// address for its identity.
func (t *Table) Add(c transport.Contact) {
	t.Replace(wire.SliceOf(uint64(c.ID), 64), []transport.Contact{c})
}

// Remove forgets a contact.
func (t *Table) Remove(c transport.Contact) {
	t.update(wire.SliceOf(uint64(c.ID), 64), nil, func(old transport.Contact) bool { return old == c })
}

// Replace makes contacts the contents of a slice.
func (t *Table) Replace(s wire.Slice, contacts []transport.Contact) {
	t.update(s, contacts, func(old transport.Contact) bool { return s.Contains(old.ID) })
}

// Merge adds the contacts that lie in a slice, where their identities are new.
func (t *Table) Merge(s wire.Slice, contacts []transport.Contact) {
	t.update(s, contacts, func(transport.Contact) bool { return false })
}

func (t *Table) update(s wire.Slice, add []transport.Contact, drop func(transport.Contact) bool) {
	byBucket := map[int][]transport.Contact{}
	for _, c := range add {
		if s.Contains(c.ID) && c.ID != t.self && c.ID != 0 {
			byBucket[bucketOf(uint64(c.ID))] = append(byBucket[bucketOf(uint64(c.ID))], c)
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	var contacts []transport.Contact
	var packed []byte
	for b := bucketOf(s.Prefix); b <= bucketOf(s.Last()); b++ {
		contacts = t.read(contacts[:0], b)
		before := len(contacts)
		contacts = t.admit(b, append(slices.DeleteFunc(contacts, drop), byBucket[b]...))
		if packed = packed[:0]; len(contacts) > 0 {
			packed = wire.AppendContacts(packed, contacts)
		}
		if !slices.Equal(packed, t.buckets[b]) {
			t.buckets[b] = append([]byte(nil), packed...)
			t.count += len(contacts) - before
			t.version++
		}
	}
}

// admit keeps, earliest first, the contacts for which a bucket has room.
func (t *Table) admit(bucket int, contacts []transport.Contact) []transport.Contact {
	room := farBucket
	if t.self != 0 && bucket == bucketOf(uint64(t.self)) {
		room = ownBucket
	}
	ids, hosts := make(map[transport.ID]bool, len(contacts)), make(map[netip.Prefix]int, len(contacts))
	contacts = slices.DeleteFunc(contacts, func(c transport.Contact) bool {
		host := t.Host(c)
		if len(ids) >= room || ids[c.ID] || hosts[host] >= perHost {
			return true
		}
		ids[c.ID] = true
		hosts[host]++
		return false
	})
	SortByDistance(contacts, 0)
	return contacts
}
