// Package routing finds the peers near a point.
//
// Identities and keys share Kademlia's XOR space, but the buckets are wide
// enough to hold every peer of a network of tens of thousands, so a lookup
// needs no hop. In a larger one a table holds a sample of each far bucket and
// all of its own, and a lookup takes one hop more.
//
// A table holds hints, which may be stale or false. Nothing depends on them
// but speed: a call proves who answers it. Each peer checks by ping the slice
// of the space that it lives in, which is package membership's job, and a
// [Copier] fetches that slice from it.
// docs/protocol/routing.md has the rules.
package routing

import (
	"bytes"
	"cmp"
	"iter"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
)

const (
	bucketBits = 8
	// farBucket and ownBucket bound a bucket's contacts, and perHost those of one
	// host in it. A bucket has 78 of 20,000 peers, so most of its room is for Sybil clusters.
	farBucket = 1024
	ownBucket = 8192
	perHost   = 8
	// entrySize is the least that an entry takes on the wire.
	entrySize = 14 + hint.Size
)

// A Table is the peers that one node has heard of, with their hints, at 18 bytes each on IPv4.
// It is safe for concurrent use.
type Table struct {
	self    transport.ID
	hosts   history.HostRule
	tallied atomic.Pointer[tally]
	// challenged is signalled when a tally has challengers.
	challenged chan struct{}

	mu                    sync.RWMutex
	buckets               [1 << bucketBits]bucket
	count                 int
	answered              map[transport.Contact]bool // those of the contacts that have ever answered a call
	unanchored            map[transport.ID]bool      // those whose IDs do not fit their hosts, where that is enforced
	addr                  netip.AddrPort             // the owner's
	version, hintsVersion uint64
}

// NewTable returns an empty table, which never holds self. A client's self is zero.
func NewTable(self transport.ID, hosts history.HostRule) *Table {
	return &Table{self: self, hosts: hosts, challenged: make(chan struct{}, 1), answered: map[transport.Contact]bool{}, unanchored: map[transport.ID]bool{}}
}

func bucketOf(point uint64) int { return int(point >> (64 - bucketBits)) }

// Host returns the host on which a peer counts as living.
func (t *Table) Host(c transport.Contact) netip.Prefix { return t.hosts.Of(c.Addr.Addr()) }

// HostRule returns the rule by which peers count.
func (t *Table) HostRule() history.HostRule { return t.hosts }

// Self returns the ID of the table's owner.
func (t *Table) Self() transport.ID { return t.self }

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

// HintsVersion changes whenever the contacts or their hints do.
func (t *Table) HintsVersion() uint64 {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.hintsVersion
}

// SortByDistance puts the contacts nearest to point first.
func SortByDistance(contacts []transport.Contact, point uint64) {
	slices.SortFunc(contacts, func(a, b transport.Contact) int { return compare(a, b, point) })
}

// SortEntries is [SortByDistance] for entries.
func SortEntries(entries []hint.Entry, point uint64) {
	if !ascending(entries, point) {
		slices.SortFunc(entries, func(a, b hint.Entry) int { return compare(a.Contact, b.Contact, point) })
	}
}

// ascending reports whether each entry is further from a point than the one before. Most lists are
// in order already, and the library's sorts take several times as long to find that out.
func ascending(entries []hint.Entry, point uint64) bool {
	for i := 1; i < len(entries); i++ {
		if uint64(entries[i-1].ID)^point >= uint64(entries[i].ID)^point {
			return false
		}
	}
	return true
}

func compare(a, b transport.Contact, point uint64) int {
	if a.ID == b.ID {
		return a.Addr.Compare(b.Addr)
	}
	return cmp.Compare(uint64(a.ID)^point, uint64(b.ID)^point)
}

// Contacts returns entries without their hints.
func Contacts(entries []hint.Entry) []transport.Contact {
	contacts := make([]transport.Contact, len(entries))
	for i, e := range entries {
		contacts[i] = e.Contact
	}
	return contacts
}

// Entries returns contacts with hints that know nothing.
func Entries(contacts []transport.Contact) []hint.Entry {
	entries := make([]hint.Entry, len(contacts))
	for i, c := range contacts {
		entries[i].Contact = c
	}
	return entries
}

// EntriesIn returns the entries in a slice.
func (t *Table) EntriesIn(s wire.Slice) []hint.Entry { return t.appendIn(nil, s) }

func (t *Table) appendIn(found []hint.Entry, s wire.Slice) []hint.Entry {
	t.mu.RLock()
	defer t.mu.RUnlock()
	size := 0
	for _, packed := range t.buckets[bucketOf(s.Prefix) : bucketOf(s.Last())+1] {
		size += packed.len()
	}
	found = slices.Grow(found, size>>max(0, s.Bits-bucketBits)+1) // with room for the owner's
	for b := bucketOf(s.Prefix); b <= bucketOf(s.Last()); b++ {
		for r := range t.buckets[b].records() {
			if s.Contains(r.id(b)) {
				found = append(found, r.entry(b))
			}
		}
	}
	return found
}

// LenIn returns the number of contacts in a slice.
func (t *Table) LenIn(s wire.Slice) (n int) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for b := bucketOf(s.Prefix); b <= bucketOf(s.Last()); b++ {
		for r := range t.buckets[b].records() {
			if s.Contains(r.id(b)) {
				n++
			}
		}
	}
	return n
}

// In returns the contacts in a slice.
func (t *Table) In(s wire.Slice) []transport.Contact { return Contacts(t.EntriesIn(s)) }

// All yields every contact, with no copy of the table. The loop must not use the table.
func (t *Table) All() iter.Seq[transport.Contact] {
	return func(yield func(transport.Contact) bool) {
		t.mu.RLock()
		defer t.mu.RUnlock()
		for b, packed := range &t.buckets {
			for r := range packed.records() {
				if !yield(r.contact(b)) {
					return
				}
			}
		}
	}
}

// HasHost reports whether any peer is on an address's host. It reads the whole table.
func (t *Table) HasHost(ip netip.Addr) bool {
	host := t.hosts.Of(ip)
	for c := range t.All() {
		if host.Contains(c.Addr.Addr()) {
			return true
		}
	}
	return false
}

// Has reports whether the table holds a contact.
func (t *Table) Has(c transport.Contact) bool {
	held, ok := t.Get(c.ID)
	return ok && held.Contact == c
}

// Hint returns what the table knows of a contact, which is nothing unless it holds it.
func (t *Table) Hint(c transport.Contact) hint.Hint {
	if held, _ := t.Get(c.ID); held.Contact == c {
		return held.Hint
	}
	return hint.Hint{}
}

// SetHint changes the hint of a contact, if the table holds it. It reports whether that was news.
func (t *Table) SetHint(c transport.Contact, h hint.Hint) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	r, held := t.find(c.ID)
	if r == nil || held.Contact != c || held.Hint == h {
		return false
	}
	h.Append(r.hint()[:0])
	t.hintsVersion++
	return true
}

// Get returns the entry with an ID, if there is one.
func (t *Table) Get(id transport.ID) (hint.Entry, bool) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	r, held := t.find(id)
	return held, r != nil
}

// find runs with t.mu held.
func (t *Table) find(id transport.ID) (record, hint.Entry) {
	b := bucketOf(uint64(id))
	for r := range t.buckets[b].records() {
		if r.id(b) == id {
			return r, r.entry(b)
		}
	}
	return nil, hint.Entry{}
}

// Excludes reports whether others on a contact's host have taken all its room
// in the contact's bucket. Tables that met those first have no room for the contact.
func (t *Table) Excludes(c transport.Contact) bool {
	others := slices.DeleteFunc(t.In(wire.SliceOf(uint64(c.ID), bucketBits)), func(o transport.Contact) bool { return o == c || t.Host(o) != t.Host(c) })
	return len(others) >= perHost
}

// Random returns a contact drawn at random from those that count, if there is any.
func (t *Table) Random() (transport.Contact, bool) {
	if found := t.Walk(rand.Uint64(), 1); len(found) > 0 {
		return found[0].Contact, true
	}
	return transport.Contact{}, false
}

// Sample returns up to n contacts, in random order. They are drawn by position, so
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
// for its identity. If its host has no room left in the bucket, it evicts another of that host.
func (t *Table) Add(c transport.Contact) {
	others := 0
	t.update(wire.SliceOf(uint64(c.ID), 64), []hint.Entry{{Contact: c}}, func(old transport.Contact) bool {
		if old.ID != c.ID && t.Host(old) == t.Host(c) {
			others++
			return others == perHost
		}
		return old.ID == c.ID
	})
	t.noteAnswer(c)
}

// Remove forgets a contact.
func (t *Table) Remove(c transport.Contact) {
	t.update(wire.SliceOf(uint64(c.ID), 64), nil, func(old transport.Contact) bool { return old == c })
}

// ReplaceEntries makes entries the contents of a slice. One whose hint knows nothing keeps the hint that it had.
func (t *Table) ReplaceEntries(s wire.Slice, entries []hint.Entry) {
	t.update(s, entries, func(old transport.Contact) bool { return s.Contains(old.ID) })
}

// MergeEntries adds the entries that lie in a slice, where their identities are
// new. Of one that it holds already, it takes the hint only if it had none.
func (t *Table) MergeEntries(s wire.Slice, entries []hint.Entry) {
	t.update(s, entries, func(transport.Contact) bool { return false })
}

// Merge is [Table.MergeEntries] with no hints.
func (t *Table) Merge(s wire.Slice, contacts []transport.Contact) {
	t.MergeEntries(s, Entries(contacts))
}

// update drops some of a slice's entries, and adds others where there is
// room. Those that stay come first, and then the new ones in the order given.
func (t *Table) update(s wire.Slice, add []hint.Entry, drop func(transport.Contact) bool) {
	work := spareScratch.Get().(*scratch)
	defer spareScratch.Put(work)
	add = work.byBucket(add, func(id transport.ID) bool { return s.Contains(id) && id != t.self && id != 0 })
	old, entries, packed := work.old, work.entries, work.packed
	defer func() { work.old, work.entries, work.packed = old, entries, packed }()
	t.mu.Lock()
	defer t.mu.Unlock()
	for b := bucketOf(s.Prefix); b <= bucketOf(s.Last()); b++ {
		old = t.buckets[b].unpack(old[:0], b)
		entries = slices.DeleteFunc(append(entries[:0], old...), func(e hint.Entry) bool { return drop(e.Contact) })
		n := 0
		for n < len(add) && bucketOf(uint64(add[n].ID)) == b {
			n++
		}
		offered := add[:n]
		if add = add[n:]; n == 0 && len(entries) == len(old) || len(entries) == 0 && slices.Equal(offered, old) {
			continue
		}
		if entries = append(entries, offered...); !t.roomFor(b, entries) {
			entries = t.admit(b, entries)
		}
		if !ascending(entries, 0) {
			slices.SortStableFunc(entries, byID)
		}
		entries = slices.CompactFunc(entries, func(a, b hint.Entry) bool { return a.ID == b.ID })
		SortEntries(old, 0)
		fillHints(entries, offered)
		fillHints(entries, old)
		if packed = packed[:0].pack(entries); bytes.Equal(packed, t.buckets[b]) {
			continue
		}
		t.buckets[b] = slices.Clone(packed)
		t.count += len(entries) - len(old)
		if t.hintsVersion++; !slices.EqualFunc(old, entries, func(a, b hint.Entry) bool { return a.Contact == b.Contact }) {
			t.version++
			t.noteChanges(old, entries)
		}
	}
}

// noteChanges updates what the table keeps beside a bucket, from its old and its present entries. Both are in order of ID.
func (t *Table) noteChanges(old, present []hint.Entry) {
	before, now := IndexOf(old), IndexOf(present)
	for _, e := range old {
		if !now.Has(e.Contact) {
			delete(t.answered, e.Contact)
			delete(t.unanchored, e.ID)
		}
	}
	for _, e := range present {
		if t.hosts.Enforced() && !before.Has(e.Contact) && t.isUnanchored(e.Contact) {
			t.unanchored[e.ID] = true
		}
	}
}

// fillHints gives entries, which are in order of ID, the hints that they lack and others have.
func fillHints(entries, others []hint.Entry) {
	if !slices.ContainsFunc(entries, func(e hint.Entry) bool { return e.Hint == hint.Hint{} }) {
		return
	}
	index := IndexOf(entries)
	for _, other := range others {
		if e := index.Find(other.Contact); e != nil && e.Hint == (hint.Hint{}) {
			e.Hint = other.Hint
		}
	}
}

func byID(a, b hint.Entry) int { return cmp.Compare(a.ID, b.ID) }

func (t *Table) room(b int) int {
	if t.self != 0 && b == bucketOf(uint64(t.self)) {
		return ownBucket
	}
	return farBucket
}

// roomFor reports whether a bucket surely has room for all of entries, which
// is the usual case. Hosts may share a counter, which can only make it say no.
func (t *Table) roomFor(b int, entries []hint.Entry) bool {
	var counts [256]uint8
	for _, c := range entries {
		i := uint8(hashHost(t.Host(c.Contact)))
		if counts[i]++; counts[i] > perHost {
			return false
		}
	}
	return len(entries) <= t.room(b)
}

// admit keeps the earliest entries of each identity and host. If those are too
// many for a bucket, it thins them where they are densest.
func (t *Table) admit(b int, entries []hint.Entry) []hint.Entry {
	ids, hosts := make(map[transport.ID]bool, len(entries)), make(map[netip.Prefix]int, len(entries))
	entries = slices.DeleteFunc(entries, func(c hint.Entry) bool {
		host := t.Host(c.Contact)
		if ids[c.ID] || hosts[host] >= perHost {
			return true
		}
		ids[c.ID] = true
		hosts[host]++
		return false
	})
	return mostIsolated(entries, t.room(b))
}
