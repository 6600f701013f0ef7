package placement_test

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"sort"
	"testing"

	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/placement"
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

// Among 20,000 the exposed shards come some 20 at once, at one seed in ten. So
// the mean of ten seeds is anything from 0 to 8, and the bound is held against a hundred.
func TestAnOwnerOfFewHostsCanTakeAlmostNoShard(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ hosts, sybilHosts, seeds, most int }{{200, 8, 10, 0}, {20_000, 100, 100, 5}} {
		var inCore, inInner []int
		sum := 0
		for seed := range uint64(c.seeds) {
			each := uint64(2048)
			if seed >= 10 {
				each = 2 * history.DefaultPeersPerHost // which weighs the same, and is quicker
			}
			table, honest := flooded(seed, c.hosts, c.sybilHosts, each)
			radius := table.Radius(item.Copies)
			inCore = append(inCore, exposed(honest, placement.Core(radius)))
			if sum += inCore[seed]; seed < 10 {
				inInner = append(inInner, exposed(honest, placement.Crowds{}.InnerCore(radius)))
			}
		}
		t.Logf("%d hosts among %d: %.2f shards on average: %v; on full disks %v", c.sybilHosts, c.hosts, float64(sum)/float64(c.seeds), inCore, inInner)
		if sum > c.seeds*c.most {
			t.Fail()
		}
	}
}

func TestPlacesAtTheDesignSize(t *testing.T) {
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
	if t.Logf("%.2f places", mean); mean > 11 {
		t.Fail()
	}
}
