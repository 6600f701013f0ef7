package placement_test

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"sort"
	"testing"

	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

const allShards = item.Sharding(16)

// flooded returns a table of honest hosts with a peer each, and of one owner's hosts with so many each. honest is in order.
func flooded(seed uint64, hosts, sybilHosts int, each uint64) (table *routing.Table, honest []uint64) {
	random := rand.New(rand.NewPCG(seed, 9))
	var contacts []transport.Contact
	add := func(id uint64, host int, port uint64) {
		ip := netip.AddrFrom4([4]byte{10, byte(host >> 8), byte(host), 1})
		contacts = append(contacts, transport.Contact{ID: transport.ID(id), Addr: netip.AddrPortFrom(ip, uint16(1+port))})
	}
	for host := range hosts {
		honest = append(honest, random.Uint64())
		add(honest[host], host, 0)
	}
	for host := range sybilHosts {
		for i := range each {
			add(random.Uint64(), hosts+host, i)
		}
	}
	table = routing.NewTable(0, history.BySubnet)
	table.Merge(wire.Slice{}, contacts)
	slices.Sort(honest)
	return table, honest
}

// within returns, in order, the distances from a point of the IDs within a radius, and perhaps of some more.
func within(ids []uint64, point, radius uint64) (distances []uint64) {
	s := routing.Covering(point, radius)
	for i := sort.Search(len(ids), func(i int) bool { return ids[i] >= s.Prefix }); i < len(ids) && ids[i] <= s.Last(); i++ {
		distances = append(distances, ids[i]^point)
	}
	slices.Sort(distances)
	return distances
}

// exposed counts the shards with no honest peer within a distance. No choice of IDs gives an owner every place at any other.
func exposed(honest []uint64, distance uint64) (shards int) {
	for shard := range item.Shard(allShards.Count()) {
		if near := within(honest, allShards.Point(shard), distance); len(near) == 0 || near[0] > distance {
			shards++
		}
	}
	return shards
}

// An attack is an owner of some hosts among honest ones. It should take at most so many shards, in the mean.
type attack struct{ hosts, sybilHosts, most int }

var small, large = attack{200, 8, 0}, attack{20_000, 100, 5}

// check counts the exposed shards at the first seeds. core gives, for a radius, the distance within which every honest peer holds a shard.
func (a attack) check(t *testing.T, seeds uint64, core func(radius uint64) uint64) {
	t.Helper()
	var sum, firstTen int
	for seed := range seeds {
		each := uint64(2048)
		if seed >= 10 {
			each = 2 * history.DefaultPeersPerHost // which weighs the same, and is quicker
		}
		table, honest := flooded(seed, a.hosts, a.sybilHosts, each)
		if sum += exposed(honest, core(table.Radius(item.Copies))); seed < 10 {
			firstTen = sum
		}
	}
	mean := float64(sum) / float64(seeds)
	if t.Logf("%d hosts among %d: %.1f shards over ten seeds, and %.1f over all %d", a.sybilHosts, a.hosts, float64(firstTen)/10, mean, seeds); mean > float64(a.most) {
		t.Errorf("want at most %d", a.most)
	}
}

func TestAnOwnerOfEightHostsCanTakeNoShard(t *testing.T) {
	t.Parallel()
	small.check(t, 10, regionRadius)
}

// This is for a network that has not anchored its identities, or an owner that can have any address.
func TestAnOwnerOfAHundredHostsTakesFewShardsInTheLongRun(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	large.check(t, 100, regionRadius)
}

func TestPlacesAtTheDesignSize(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	const seeds = 10
	sum := 0
	for seed := range uint64(seeds) {
		table, honest := flooded(seed, 20_000, 0, 0)
		radius := table.Radius(item.Copies)
		for shard := range item.Shard(allShards.Count()) {
			sum += len(placesBy(within(honest, allShards.Point(shard), 4*radius), radius))
		}
	}
	mean := float64(sum) / seeds / float64(allShards.Count())
	if t.Logf("%.2f places", mean); mean > 18 {
		t.Fail()
	}
}

// aim returns a table of an attack, and the owner's IDs. The owner knows every honest ID. On each of its hosts it runs
// peers at the host's position, with the free bits chosen to be nearest a shard, and peers right at one shard's point.
func (a attack) aim(seed uint64, rule history.HostRule) (*routing.Table, map[transport.ID]bool) {
	const fixed = history.DefaultAnchorBits
	anchored, random := history.BySubnet.WithAnchoring(history.DefaultPositions, fixed), rand.New(rand.NewPCG(seed, 10))
	var contacts []transport.Contact
	owned, first, target := map[transport.ID]bool{}, 11<<16+random.Uint32N(1<<22), allShards.Point(item.Shard(random.Uint32N(allShards.Count())))
	for host := range uint32(a.hosts + a.sybilHosts) {
		subnet := first + host
		addr := netip.AddrPortFrom(netip.AddrFrom4([4]byte{byte(subnet >> 16), byte(subnet >> 8), byte(subnet), 1}), 1)
		position := anchored.Position(addr) >> (64 - fixed) << (64 - fixed)
		if host < uint32(a.hosts) {
			contacts = append(contacts, transport.Contact{ID: transport.ID(position | random.Uint64()>>fixed), Addr: addr})
			continue
		}
		for i := range uint64(8) {
			id := transport.ID([]uint64{allShards.Point(item.Shard(position >> (64 - allShards))), target}[i%2] ^ (uint64(host)<<3 + i))
			contacts, owned[id] = append(contacts, transport.Contact{ID: id, Addr: netip.AddrPortFrom(addr.Addr(), uint16(1+i))}), true
		}
	}
	table := routing.NewTable(0, rule)
	table.Merge(wire.Slice{}, contacts)
	return table, owned
}

// taken counts the shards of a slice whose eight nearest hosts are all the owner's. Those are the only places that full disks keep.
func taken(table *routing.Table, owned map[transport.ID]bool, s wire.Slice, counted []transport.Contact) (shards int) {
	counted = slices.DeleteFunc(slices.Clone(counted), func(c transport.Contact) bool { return !s.Contains(c.ID) })
	hosts, owners := map[netip.Prefix]bool{}, 0
	for _, c := range counted {
		if owned[c.ID] {
			owners++
		} else if len(hosts) < item.Copies {
			hosts[table.Host(c)] = true
		}
	}
	switch {
	case len(hosts) == item.Copies && owners < item.Copies: // the places of every shard in the slice lie in it
		return 0
	case s.Bits < int(allShards):
		return taken(table, owned, wire.SliceOf(s.Prefix, s.Bits+1), counted) + taken(table, owned, wire.SliceOf(s.Last(), s.Bits+1), counted)
	}
	clear(hosts)
	for _, e := range table.Walk(allShards.Point(item.Shard(s.Prefix>>(64-allShards))), item.Copies*history.DefaultPeersPerHost) {
		if !owned[e.ID] {
			return 0
		} else if hosts[table.Host(e.Contact)] = true; len(hosts) == item.Copies {
			break
		}
	}
	return 1
}

func TestAnOwnerThatGrindsFreelyTakesNoShardEvenFromFullDisks(t *testing.T) {
	t.Parallel()
	longtest.Skip(t)
	for _, a := range []attack{small, large} {
		for seed := range uint64(200) {
			table, owned := a.aim(seed, history.BySubnet.WithAnchoring(history.DefaultPositions, history.DefaultAnchorBits))
			counted := routing.Contacts(table.Walk(0, table.Len()))
			if len(counted) != a.hosts+a.sybilHosts {
				t.Fatalf("seed %d: %d peers count, and there are %d hosts with the owner's", seed, len(counted), a.hosts+a.sybilHosts)
			}
			if shards := taken(table, owned, wire.Slice{}, counted); shards > 0 {
				t.Errorf("seed %d: %d hosts among %d take %d shards", seed, a.sybilHosts, a.hosts, shards)
			}
		}
	}
}

// This is the control: the same owners have the nearest hosts of a shard if any key counts.
func TestWithoutAnchoringTheSameOwnerTakesShards(t *testing.T) {
	t.Parallel()
	for _, a := range []attack{small, large} {
		table, owned := a.aim(0, history.BySubnet.WithPeersPerHost(8))
		if taken(table, owned, wire.Slice{}, table.Counted()) == 0 {
			t.Errorf("%d hosts among %d take no shard", a.sybilHosts, a.hosts)
		}
	}
}
