package routing

import (
	"cmp"
	"math/bits"
	"net/netip"
	"slices"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

// Keys are free and hosts are not. So only a few of a host's peers count: in placement, in the
// network's size, and in random draws. Where the root file anchors identities, they must also lie at
// the host's positions. The others stay in the table, since they may hold data.

// rank orders the peers of one host that have answered, and the lowest count. It depends on the ID alone, so all tables agree.
// It starts from the ID's last bit, so the peers that count are spread evenly over the space.
func rank(id transport.ID) uint64 { return bits.Reverse64(uint64(id)) }

// A tally says which peers count in one version of a table. It is never changed.
type tally struct {
	version uint64
	// buckets are the table's in that version. Only their hints change.
	buckets [1 << bucketBits]bucket
	// counted has the peers that count, for each host that has too many: those that have answered, and then the others, senior first.
	counted map[netip.Prefix][]transport.Contact
	// excess has the others of those hosts, but for the unanchored.
	excess map[transport.ID]bool
	// challengers are, for such hosts, the names that would count for good if they answered. They are in order of rank.
	challengers [][]transport.Contact
	// rivals are the peers that count on the owner's host, if the owner does not.
	rivals []transport.Contact
	size   int
}

// isUnanchored reports whether a contact fails to count because its ID does not fit its host.
func (t *Table) isUnanchored(c transport.Contact) bool {
	return t.hosts.Enforced() && !t.hosts.Fits(uint64(c.ID), c.Addr.Addr())
}

// selfUnanchored is isUnanchored for the owner, if its address is known. It runs with t.mu held.
func (t *Table) selfUnanchored() bool {
	return t.addr.IsValid() && t.isUnanchored(transport.Contact{ID: t.self, Addr: t.addr})
}

func (t *Table) withinBound(in *tally, c transport.Contact) bool {
	counted, over := in.counted[t.Host(c)]
	return !over || slices.Contains(counted, c)
}

// tally runs with t.mu held, at least for reading.
func (t *Table) tally() *tally {
	last := t.tallied.Load()
	if last != nil && last.version == t.version {
		return last
	}
	var perBucket [1 << bucketBits]int
	for b, packed := range t.buckets {
		perBucket[b] = packed.len()
	}
	for id := range t.unanchored {
		perBucket[bucketOf(uint64(id))]--
	}
	if t.self != 0 && !t.selfUnanchored() {
		perBucket[bucketOf(uint64(t.self))]++
	}
	now := &tally{version: t.version, buckets: t.buckets, counted: map[netip.Prefix][]transport.Contact{}, excess: map[transport.ID]bool{}}
	for host, peers := range t.largeHosts() {
		counted, challengers := t.choose(peers, last)
		if now.counted[host] = counted; len(challengers) > 0 {
			now.challengers = append(now.challengers, challengers)
		}
		for _, c := range peers {
			if slices.Contains(counted, c) {
				continue
			}
			now.excess[c.ID] = true
			if perBucket[bucketOf(uint64(c.ID))]--; c.ID == t.self {
				now.rivals = counted
			}
		}
	}
	now.size = estimateSize(perBucket[:])
	if t.tallied.Store(now); len(now.challengers) > 0 {
		beat.Signal(t.challenged)
	}
	return now
}

// choose picks the peers that count on a host that has too many. Any liar can invent names on any
// host, so one that has never answered displaces nobody: such names fill the rest of the bound, in order of seniority.
func (t *Table) choose(peers []transport.Contact, last *tally) (counted, challengers []transport.Contact) {
	slices.SortFunc(peers, func(a, b transport.Contact) int { return cmp.Compare(rank(a.ID), rank(b.ID)) })
	bound := t.hosts.PeersPerHost()
	for _, c := range peers {
		if len(counted) == bound {
			break
		}
		if t.answered[c] || c.ID == t.self {
			counted = append(counted, c)
		} else {
			challengers = append(challengers, c)
		}
	}
	var senior []transport.Contact
	if last != nil {
		if senior = last.counted[t.Host(peers[0])]; senior == nil {
			senior = slices.DeleteFunc(slices.Clone(challengers), func(c transport.Contact) bool { return !last.has(c) })
		}
	}
	for _, c := range slices.Concat(senior, challengers) {
		if len(counted) < bound && slices.Contains(challengers, c) && !slices.Contains(counted, c) {
			counted = append(counted, c)
		}
	}
	return counted, challengers
}

func (in *tally) has(c transport.Contact) bool {
	b := bucketOf(uint64(c.ID))
	for r := range in.buckets[b].records() {
		if r.id(b) == c.ID {
			return r.contact(b) == c
		}
	}
	return false
}

// noteAnswer records that a contact has answered a call, for as long as the table holds it.
func (t *Table) noteAnswer(c transport.Contact) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if _, held := t.find(c.ID); held.Contact != c || t.answered[c] {
		return
	}
	t.answered[c] = true
	if last := t.tallied.Load(); last != nil && last.counted[t.Host(c)] != nil {
		t.version++
		t.hintsVersion++
	}
}

// SetAddr says at which address other tables hold this one's owner, or that they do not. The
// owner is then ranked among the peers of that host, as it is in those tables.
func (t *Table) SetAddr(addr netip.AddrPort) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if addr != t.addr {
		t.addr = addr
		t.version++
		t.hintsVersion++
	}
}

// Counts reports whether a contact is anchored, where it must be, and within its host's bound.
func (t *Table) Counts(c transport.Contact) bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	if c.ID == t.self { // whose address may not be known yet
		return !t.selfUnanchored() && t.tally().rivals == nil
	}
	return !t.isUnanchored(c) && t.withinBound(t.tally(), c)
}

// Counted returns every contact that counts.
func (t *Table) Counted() []transport.Contact {
	return slices.DeleteFunc(t.In(wire.Slice{}), func(c transport.Contact) bool { return !t.Counts(c) })
}

// Rivals returns the peers of the owner's host that count in its stead, or nil if the owner is within the bound.
// All have answered, but may have died since. The caller must not change them.
func (t *Table) Rivals() []transport.Contact {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.tally().rivals
}
