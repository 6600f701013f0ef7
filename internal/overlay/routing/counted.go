package routing

import (
	"cmp"
	"hash/maphash"
	"maps"
	"math"
	"math/bits"
	"net/netip"
	"slices"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

// Keys are free and hosts are not. So only the root file's peers_per_host of a host's
// peers count: in placement, in the network's size, and in random draws. The others
// stay in the table, since they may hold data.

// rank orders the peers of one host, and the lowest count. It depends on the ID alone, so all tables agree.
// It starts from the ID's last bit, so the peers that count are spread evenly over the space.
func rank(id transport.ID) uint64 { return bits.Reverse64(uint64(id)) }

// A tally says which peers count in one version of a table. It is never changed.
type tally struct {
	version uint64
	// lastRank is the highest rank that counts, for each host that has too many peers.
	lastRank map[netip.Prefix]uint64
	// rivals are the peers that count on the owner's host, if the owner does not.
	rivals []transport.Contact
	size   int
}

func (t *Table) counts(in *tally, c transport.Contact) bool {
	if len(in.lastRank) == 0 {
		return true
	}
	last, over := in.lastRank[t.Host(c)]
	return !over || rank(c.ID) <= last
}

// tally runs with t.mu held, at least for reading.
func (t *Table) tally() *tally {
	if known := t.tallied.Load(); known != nil && known.version == t.version {
		return known
	}
	var perBucket [1 << bucketBits]int
	for b, packed := range t.buckets {
		perBucket[b] = packed.len()
	}
	if t.self != 0 {
		perBucket[bucketOf(uint64(t.self))]++
	}
	now, bound := &tally{version: t.version, lastRank: map[netip.Prefix]uint64{}}, t.hosts.PeersPerHost()
	for host, peers := range t.largeHosts() {
		slices.SortFunc(peers, func(a, b transport.Contact) int { return cmp.Compare(rank(a.ID), rank(b.ID)) })
		now.lastRank[host] = rank(peers[bound-1].ID)
		for _, c := range peers[bound:] {
			if perBucket[bucketOf(uint64(c.ID))]--; c.ID == t.self {
				now.rivals = slices.Clone(peers[:bound])
			}
		}
	}
	now.size = estimateSize(perBucket[:])
	t.tallied.Store(now)
	return now
}

// largeHosts returns the peers, the table's owner included, of each host that has more than may count.
// Usually there is none, so it first counts by a cheaper means than a map of hosts.
func (t *Table) largeHosts() map[netip.Prefix][]transport.Contact {
	bound, counts, over := t.hosts.PeersPerHost(), newHostCounts(t.count+1), false
	if t.addr.IsValid() {
		counts.add(t.hosts.Of(t.addr.Addr()))
	}
	for _, packed := range t.buckets {
		for r := range packed.records() {
			over = counts.add(t.hosts.Of(r.ip())) > bound || over
		}
	}
	if !over {
		return nil
	}
	large := map[netip.Prefix][]transport.Contact{}
	if t.addr.IsValid() {
		large[t.hosts.Of(t.addr.Addr())] = []transport.Contact{{ID: t.self, Addr: t.addr}}
	}
	for b, packed := range t.buckets {
		for r := range packed.records() {
			if host := t.hosts.Of(r.ip()); int(counts.slot(host).count) > bound {
				large[host] = append(large[host], r.entry(b).Contact)
			}
		}
	}
	maps.DeleteFunc(large, func(_ netip.Prefix, peers []transport.Contact) bool { return len(peers) <= bound })
	return large
}

// hostCounts is an open-addressed hash table. Hosts may share a slot, so a count can be too high.
type hostCounts []hostCount

type hostCount struct{ tag, count uint16 }

func newHostCounts(hosts int) hostCounts { return make(hostCounts, hosts+hosts/2+1) }

func (c hostCounts) slot(host netip.Prefix) *hostCount {
	hash := hashHost(host)
	i, _ := bits.Mul64(hash, uint64(len(c)))
	tag := uint16(hash)
	for c[i].count > 0 && c[i].tag != tag {
		if i++; i == uint64(len(c)) {
			i = 0
		}
	}
	c[i].tag = tag
	return &c[i]
}

func (c hostCounts) add(host netip.Prefix) int {
	s := c.slot(host)
	s.count = min(s.count, math.MaxUint16-1) + 1
	return int(s.count)
}

var hostSeed = maphash.MakeSeed()

func hashHost(host netip.Prefix) uint64 { return maphash.Comparable(hostSeed, host.Addr().As16()) }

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

// Counts reports whether a contact is within its host's bound.
func (t *Table) Counts(c transport.Contact) bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.counts(t.tally(), c)
}

// Counted returns every contact that is within its host's bound.
func (t *Table) Counted() []transport.Contact {
	return slices.DeleteFunc(t.In(wire.Slice{}), func(c transport.Contact) bool { return !t.Counts(c) })
}

// Rivals returns the peers of the owner's host that count in its stead, or nil if the owner counts.
// Like any entry they may be invented. The caller must not change them.
func (t *Table) Rivals() []transport.Contact {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.tally().rivals
}
