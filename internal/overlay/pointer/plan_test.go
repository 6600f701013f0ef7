package pointer

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/larchain/tracewell/internal/overlay/peerselect"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

const sharding item.Sharding = 16

func address(host, port int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{20, byte(host >> 16), byte(host >> 8), byte(host)}), uint16(7000+port))
}

func somePeers(rng *rand.Rand, n, perHost int) []transport.Contact {
	peers := make([]transport.Contact, n)
	for i := range peers {
		peers[i] = transport.Contact{ID: transport.ID(rng.Uint64()), Addr: address(i/perHost, i%perHost)}
	}
	return peers
}

func tableOf(self transport.ID, peers []transport.Contact) *routing.Table {
	t := routing.NewTable(self, history.ByAddress)
	t.Merge(wire.Slice{}, peers)
	return t
}

func allShards(s item.Sharding) []item.Shard {
	shards := make([]item.Shard, s.Count())
	for i := range shards {
		shards[i] = item.Shard(i)
	}
	return shards
}

// hostsNearer counts by brute force.
func hostsNearer(peers []transport.Contact, self transport.ID, point uint64) int {
	hosts := map[netip.Addr]bool{}
	for _, c := range peers {
		if uint64(c.ID)^point < uint64(self)^point {
			hosts[c.Addr.Addr()] = true
		}
	}
	return len(hosts)
}

func TestFarMeansOutsideTheRadiusAndBehindTwelveHosts(t *testing.T) {
	const coarse item.Sharding = 10
	for seed, size := range [][2]int{{8, 1}, {12, 1}, {60, 1}, {240, 20}, {500, 20}, {1000, 1}} {
		peers := somePeers(rand.New(rand.NewPCG(uint64(seed), 0)), size[0], size[1])
		self := peers[0].ID
		table := tableOf(self, peers)
		radius := table.Radius(searched.expected)
		want := slices.DeleteFunc(allShards(coarse), func(s item.Shard) bool {
			return coarse.Point(s)^uint64(self) <= radius || hostsNearer(peers, self, coarse.Point(s)) < searched.hosts
		})
		if got := far(table, peers[0], coarse, allShards(coarse)); !slices.Equal(got, want) {
			t.Errorf("%d peers, %d to a host: %d far shards, want %d", size[0], size[1], len(got), len(want))
		}
	}
}

func TestAHolderThatItsHostKeepsOutOfTablesAnnouncesEvenItsNearestShard(t *testing.T) {
	peers := somePeers(rand.New(rand.NewPCG(5, 5)), 500, 1)
	holder, liars := peers[0], []transport.Contact{}
	nearest := []item.Shard{item.Shard(holder.ID >> (64 - sharding))}
	if got := far(tableOf(holder.ID, peers), holder, sharding, nearest); len(got) > 0 {
		t.Fatalf("it announces %v with no liars about", got)
	}
	for i := range 8 {
		liars = append(liars, transport.Contact{ID: holder.ID ^ transport.ID(1+i), Addr: address(0, 1+i)})
	}
	if tableOf(0, slices.Concat(liars, peers)).Has(holder) {
		t.Fatal("the liars have not kept the holder out of a client's table")
	}
	if got := far(tableOf(holder.ID, slices.Concat(liars, peers)), holder, sharding, nearest); !slices.Equal(got, nearest) {
		t.Errorf("it announces %v, want %v", got, nearest)
	}
}

func TestEveryKeeperThatIsAskedHasBeenTold(t *testing.T) {
	for seed, size := range [][2]int{{13, 1}, {40, 1}, {240, 1}, {500, 20}, {20_000, 1}} {
		rng := rand.New(rand.NewPCG(uint64(seed), 1))
		peers := somePeers(rng, size[0], size[1])
		table := tableOf(0, peers)
		shards := slices.DeleteFunc(allShards(sharding), func(item.Shard) bool { return rng.IntN(3) > 0 })
		p := planFor(table, sharding, shards)
		const trials = 500
		calls := 0
		for range trials {
			shard := shards[rng.IntN(len(shards))]
			keepers := Keepers(table, sharding, shard)
			calls += len(keepers)
			for _, c := range keepers {
				if !p[c].Has(shard) || len(p[c]) > MaxRuns {
					t.Fatalf("%d peers: %v is asked for shard %d, and was told %v", size[0], c, shard, p[c])
				}
			}
		}
		if mean := float64(calls) / trials; mean < 6 || mean > 15 {
			t.Errorf("%d peers: a client asks %.1f keepers, want about a dozen", size[0], mean)
		}
	}
}

func TestASybilClusterAtEveryPointDisplacesNoKeeperWithinTheRadius(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	honest := somePeers(rng, 2000, 1)
	for range 50 {
		shard := item.Shard(rng.Uint32N(sharding.Count()))
		peers := slices.Clone(honest)
		for i := range 300 {
			id := inQuarter(sharding.Point(shard), i%quarters) ^ rng.Uint64()>>24
			peers = append(peers, transport.Contact{ID: transport.ID(id), Addr: address(10_000+i, 0)})
		}
		table := tableOf(0, peers)
		p, reached := planFor(table, sharding, []item.Shard{shard}), 0
		// They must also come early, so that silent Sybil clusters cost little time.
		for _, c := range Keepers(table, sharding, shard)[:32] {
			if slices.Contains(honest, c) && p[c].Has(shard) {
				reached++
			}
		}
		if reached < 3 {
			t.Errorf("shard %d: %d honest keepers are told and asked", shard, reached)
		}
	}
}

func TestJoinFillsOnlyTheNarrowestGaps(t *testing.T) {
	var runs []Run
	at := item.Shard(0)
	for gap := range item.Shard(MaxRuns + 2) {
		at += 1 + gap
		runs = append(runs, Run{at, at})
	}
	got := join(slices.Clone(runs))
	if want := slices.Concat([]Run{{runs[0].First, runs[2].Last}}, runs[3:]); !slices.Equal(got, want) {
		t.Errorf("joined %v, want %v", got, want)
	}
}

func BenchmarkPlan(b *testing.B) {
	for name, size := range map[string]struct{ peers, shards int }{
		"healthy": {20_000, 26}, "grown-30-fold": {240, 1 << 16}, "grown-2500-fold": {20_000, 1 << 16},
	} {
		peers := somePeers(rand.New(rand.NewPCG(1, 3)), size.peers, 1)
		self := transport.ID(1)
		table, shards := tableOf(self, peers), allShards(sharding)[:size.shards]
		b.Run(name, func(b *testing.B) {
			var p plan
			for b.Loop() {
				p = planFor(table, sharding, far(table, transport.Contact{ID: self}, sharding, shards))
			}
			b.ReportMetric(float64(len(p)), "keepers")
		})
	}
}

func TestAHolderAmongFewHostsIsInTheSearchOrLeavesPointers(t *testing.T) {
	const coarse item.Sharding = 8
	for seed, size := range [][2]int{{198, 18}, {600, 100}, {1500, 100}} {
		rng := rand.New(rand.NewPCG(uint64(seed), 2))
		holder := transport.Contact{ID: transport.ID(rng.Uint64()), Addr: address(999, 0)}
		peers := append(somePeers(rng, size[0], size[1]), holder)
		client, announced := tableOf(0, peers), far(tableOf(holder.ID, peers), holder, coarse, allShards(coarse))
		for _, shard := range allShards(coarse) {
			if !slices.Contains(announced, shard) && !slices.Contains(peerselect.Members(client, coarse.Point(shard), client.Size()), holder) {
				t.Fatalf("%d peers, %d to a host: nothing leads to its copy of shard %d", size[0], size[1], shard)
			}
		}
	}
}
