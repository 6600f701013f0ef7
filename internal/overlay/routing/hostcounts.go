package routing

import (
	"encoding/binary"
	"hash/maphash"
	"maps"
	"math"
	"math/bits"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"

	"github.com/larchain/tracewell/internal/overlay/transport"
)

// largeHosts returns the peers, the table's owner included, of each host that has more than may count. Unanchored ones are no rivals.
// It reads the whole table after every change, and usually finds none. So it first counts by a cheaper means than a map of hosts.
func (t *Table) largeHosts() map[netip.Prefix][]transport.Contact {
	memory := spareHostCounts.Get().(*hostCounts)
	defer spareHostCounts.Put(memory)
	bound, counts, over := t.hosts.PeersPerHost(), memory.reset(t.count+1), false
	hostMask := ^uint32(0) << (32 - t.hosts.Of(netip.IPv4Unspecified()).Bits())
	slotOf := func(r record) *hostCount {
		if len(r) == recordV4 {
			return counts.slot(hashIPv4(binary.BigEndian.Uint32(r[ipOffset:]) & hostMask))
		}
		return counts.slot(hashHost(t.hosts.Of(r.ip())))
	}
	withSelf := t.addr.IsValid() && !t.selfUnanchored()
	if withSelf {
		counts.slot(hashHost(t.hosts.Of(t.addr.Addr()))).add()
	}
	for _, packed := range &t.buckets {
		for r := range packed.records() {
			over = slotOf(r).add() > bound || over
		}
	}
	if !over {
		return nil
	}
	large := map[netip.Prefix][]transport.Contact{}
	if withSelf {
		large[t.hosts.Of(t.addr.Addr())] = []transport.Contact{{ID: t.self, Addr: t.addr}}
	}
	for b, packed := range &t.buckets {
		for r := range packed.records() {
			if int(slotOf(r).count) > bound && !t.unanchored[r.id(b)] {
				host := t.hosts.Of(r.ip())
				large[host] = append(large[host], r.contact(b))
			}
		}
	}
	maps.DeleteFunc(large, func(_ netip.Prefix, peers []transport.Contact) bool { return len(peers) <= bound })
	return large
}

// hostCounts is an open-addressed hash table. Hosts may share a slot, so a count can be too high.
type hostCounts []hostCount

type hostCount struct{ tag, count uint16 }

var spareHostCounts = sync.Pool{New: func() any { return new(hostCounts) }}

// reset empties the table, makes room for so many hosts, and returns it.
func (c *hostCounts) reset(hosts int) hostCounts {
	slots := 2*hosts + 1
	*c = slices.Grow((*c)[:0], slots)[:slots]
	clear(*c)
	return *c
}

func (c hostCounts) slot(hash uint64) *hostCount {
	i, _ := bits.Mul64(hash, uint64(len(c)))
	tag := uint16(hash)
	for c[i].tag != tag && c[i].count > 0 {
		if i++; i == uint64(len(c)) {
			i = 0
		}
	}
	c[i].tag = tag
	return &c[i]
}

func (s *hostCount) add() int {
	s.count = min(s.count, math.MaxUint16-1) + 1
	return int(s.count)
}

// Nobody can know these seeds, and so choose addresses that share slots.
var (
	hostSeed  = maphash.MakeSeed()
	ipv4Seeds = [2]uint64{rand.Uint64(), rand.Uint64()}
)

func hashHost(host netip.Prefix) uint64 {
	if ip := host.Addr(); ip.Is4() {
		bytes := ip.As4()
		return hashIPv4(binary.BigEndian.Uint32(bytes[:]))
	}
	return maphash.Comparable(hostSeed, host.Addr().As16())
}

// hashIPv4 is far cheaper than maphash. Each fold of a product spreads every bit over the word.
func hashIPv4(ip uint32) uint64 {
	const golden = 0x9e3779b97f4a7c15
	hash := uint64(ip)
	for _, seed := range ipv4Seeds {
		high, low := bits.Mul64(hash^seed, golden)
		hash = high ^ low
	}
	return hash
}
