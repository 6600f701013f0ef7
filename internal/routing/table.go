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
	"bytes"
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"

	"github.com/larchain/tracewell/internal/history"
	"github.com/larchain/tracewell/internal/transport"
	"github.com/larchain/tracewell/internal/wire"
)

const (
	bucketBits = 8
	// farBucket and ownBucket bound a bucket's contacts, and perHost those of one
	// host in it. A bucket has 78 of 20,000 peers, so most of its room is for crowds.
	farBucket = 1024
	ownBucket = 8192
	perHost   = 8
	// contactSize is the least that a contact takes on the wire.
	contactSize = 14
)

// A Table is the peers that one node has heard of, at 13 bytes each on IPv4.
// It is safe for concurrent use.
type Table struct {
	self  transport.ID
	hosts history.HostRule

	mu      sync.RWMutex
	buckets [1 << bucketBits]bucket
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

// sized returns an empty list with room for a run of buckets.
func (t *Table) sized(first, last int) []transport.Contact {
	size := 0
	for _, packed := range t.buckets[first : last+1] {
		size += len(packed)
	}
	return make([]transport.Contact, 0, size/packedSize)
}

func (t *Table) read(dst []transport.Contact, b int) []transport.Contact {
	return t.buckets[b].unpack(dst, b)
}

// SortByDistance puts the contacts nearest to point first.
func SortByDistance(contacts []transport.Contact, point uint64) {
	slices.SortFunc(contacts, func(a, b transport.Contact) int {
		if a.ID == b.ID {
			return a.Addr.Compare(b.Addr)
		}
		return cmp.Compare(uint64(a.ID)^point, uint64(b.ID)^point)
	})
}

// Nearest returns the n contacts nearest to point, nearest first.
func (t *Table) Nearest(point uint64, n int) []transport.Contact {
	t.mu.RLock()
	found := t.sized(bucketOf(point), bucketOf(point))
	for i := 0; i < len(t.buckets) && len(found) < n; i++ {
		found = t.read(found, bucketOf(point)^i)
	}
	t.mu.RUnlock()
	SortByDistance(found, point)
	return found[:min(n, len(found))]
}

// In returns the contacts in a slice.
func (t *Table) In(s wire.Slice) []transport.Contact {
	t.mu.RLock()
	found := t.sized(bucketOf(s.Prefix), bucketOf(s.Last()))
	for b := bucketOf(s.Prefix); b <= bucketOf(s.Last()); b++ {
		found = t.read(found, b)
	}
	t.mu.RUnlock()
	return slices.DeleteFunc(found, func(c transport.Contact) bool { return !s.Contains(c.ID) })
}

// Has reports whether the table holds a contact.
func (t *Table) Has(c transport.Contact) bool {
	held, ok := t.get(c.ID)
	return ok && held == c
}

func (t *Table) get(id transport.ID) (transport.Contact, bool) {
	if found := t.In(wire.SliceOf(uint64(id), 64)); len(found) > 0 {
		return found[0], true
	}
	return transport.Contact{}, false
}

// otherHosts counts the hosts in the table, with a crowd's counted as few.
func (t *Table) otherHosts() int {
	hosts := map[netip.Prefix]bool{}
	for _, c := range t.In(wire.Slice{}) {
		hosts[hostOf(c)] = true
	}
	return min(len(hosts), t.Size()-1)
}

// Random returns a contact drawn at random, if there is any.
func (t *Table) Random() (transport.Contact, bool) {
	if found := t.Nearest(rand.Uint64(), 1); len(found) > 0 {
		return found[0], true
	}
	return transport.Contact{}, false
}

// Sample returns up to n contacts, in random order. They are drawn by place, so
// identities that were ground to crowd one spot gain no weight.
func (t *Table) Sample(n int) []transport.Contact {
	var sample []transport.Contact
	for range 2 * n {
		if c, ok := t.Random(); ok && len(sample) < n && !slices.Contains(sample, c) {
			sample = append(sample, c)
		}
	}
	return sample
}

// Add records a contact that has answered a call, in place of any other address
// for its identity. If its host has no place left, it takes another's.
func (t *Table) Add(c transport.Contact) {
	others := 0
	t.update(wire.SliceOf(uint64(c.ID), 64), []transport.Contact{c}, func(old transport.Contact) bool {
		if old.ID != c.ID && t.Host(old) == t.Host(c) {
			others++
			return others == perHost
		}
		return old.ID == c.ID
	})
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

// update drops some of a slice's contacts, and adds others where there is
// room. Those that stay come first, and then the new ones in the order given.
func (t *Table) update(s wire.Slice, add []transport.Contact, drop func(transport.Contact) bool) {
	add = slices.DeleteFunc(slices.Clone(add), func(c transport.Contact) bool {
		return !s.Contains(c.ID) || c.ID == t.self || c.ID == 0
	})
	slices.SortStableFunc(add, func(a, b transport.Contact) int { return bucketOf(uint64(a.ID)) - bucketOf(uint64(b.ID)) })
	t.mu.Lock()
	defer t.mu.Unlock()
	contacts := t.sized(bucketOf(s.Prefix), bucketOf(s.Prefix))
	var packed bucket
	for b := bucketOf(s.Prefix); b <= bucketOf(s.Last()); b++ {
		contacts = t.read(contacts[:0], b)
		before := len(contacts)
		contacts = slices.DeleteFunc(contacts, drop)
		for ; len(add) > 0 && bucketOf(uint64(add[0].ID)) == b; add = add[1:] {
			contacts = append(contacts, add[0])
		}
		if !t.roomFor(b, contacts) {
			contacts = t.admit(b, contacts)
		}
		slices.SortStableFunc(contacts, byID)
		contacts = slices.CompactFunc(contacts, func(a, b transport.Contact) bool { return a.ID == b.ID })
		if packed = packed[:0].pack(contacts); !bytes.Equal(packed, t.buckets[b]) {
			t.buckets[b] = append([]byte(nil), packed...)
			t.count += len(contacts) - before
			t.version++
		}
	}
}

func byID(a, b transport.Contact) int { return cmp.Compare(a.ID, b.ID) }

func (t *Table) room(b int) int {
	if t.self != 0 && b == bucketOf(uint64(t.self)) {
		return ownBucket
	}
	return farBucket
}

// roomFor reports whether a bucket surely has room for all of contacts, which
// is the usual case. Hosts may share a counter, which can only make it say no.
func (t *Table) roomFor(b int, contacts []transport.Contact) bool {
	var counts [256]uint8
	for _, c := range contacts {
		ip := t.Host(c).Addr().As16()
		i := (binary.BigEndian.Uint64(ip[:8]) ^ binary.BigEndian.Uint64(ip[8:])) * 0x9e3779b97f4a7c15 >> 56
		if counts[i]++; counts[i] > perHost {
			return false
		}
	}
	return len(contacts) <= t.room(b)
}

// admit keeps the earliest contacts of each identity and host. If those are too
// many for a bucket, it thins them where they are densest.
func (t *Table) admit(b int, contacts []transport.Contact) []transport.Contact {
	ids, hosts := make(map[transport.ID]bool, len(contacts)), make(map[netip.Prefix]int, len(contacts))
	contacts = slices.DeleteFunc(contacts, func(c transport.Contact) bool {
		host := t.Host(c)
		if ids[c.ID] || hosts[host] >= perHost {
			return true
		}
		ids[c.ID] = true
		hosts[host]++
		return false
	})
	return loneliest(contacts, t.room(b))
}
