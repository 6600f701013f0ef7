package routing_test

import (
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
)

// sharing returns so many contacts on each of some hosts, which are numbered from first.
func sharing(rng *rand.Rand, hosts, each, first int) (contacts []transport.Contact) {
	for i := range hosts * each {
		at := netip.AddrPortFrom(addr(first+i/each).Addr(), uint16(1+i%each))
		contacts = append(contacts, transport.Contact{ID: transport.ID(rng.Uint64()), Addr: at})
	}
	return contacts
}

func TestAHostWeighsNoMoreThanItsBound(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	honest, sybils := sharing(rng, 200, 1, 0), sharing(rng, 8, 2048, 1000)
	for _, bound := range []int{1, 4, 20} {
		table := routing.NewTable(0, history.ByAddress.WithPeersPerHost(bound))
		table.Merge(wire.Slice{}, slices.Concat(sybils, honest))
		counted, want := table.Counted(), len(honest)+8*bound
		if len(counted) != want || table.Size() != want {
			t.Errorf("bound %d: %d count, and the size is %d; want %d", bound, len(counted), table.Size(), want)
		}
		point := rng.Uint64()
		if routing.SortByDistance(counted, point); !slices.Equal(routing.Contacts(table.Walk(point, math.MaxInt)), counted) {
			t.Errorf("bound %d: a walk meets other peers than count", bound)
		}
		for _, c := range slices.Concat(table.Sample(50), table.Sources(wire.SliceOf(point, 2), 10)) {
			if !slices.Contains(counted, c) {
				t.Errorf("bound %d: drew %v, which does not count", bound, c)
			}
		}
		if all := table.Nearest(point, math.MaxInt); len(all) != table.Len() || len(all) < len(sybils)*3/4 {
			t.Errorf("bound %d: only %d peers can be found", bound, len(all))
		}
	}
}

func TestEveryPeersTableAgreesOnWhoCounts(t *testing.T) {
	rng := rand.New(rand.NewPCG(2, 2))
	all := slices.Concat(sharing(rng, 6, 20, 0), sharing(rng, 6, 5, 10), sharing(rng, 6, 4, 20))
	outsider := tableOf(all)
	for _, self := range slices.Clone(all) {
		rng.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
		table := routing.NewTable(self.ID, history.ByAddress)
		for _, c := range all {
			table.Add(c)
		}
		table.SetAddr(self.Addr)
		others := slices.DeleteFunc(outsider.Counted(), func(c transport.Contact) bool { return c == self })
		if !slices.Equal(table.Counted(), others) || table.Size() != 18*4 || (table.Rivals() == nil) != outsider.Counts(self) {
			t.Fatalf("%v counts %d others, a size of %d and the rivals %v", self, len(table.Counted()), table.Size(), table.Rivals())
		}
		if rivals := table.Rivals(); rivals != nil {
			if table.Remove(rivals[0]); table.Size() != 18*4 {
				t.Fatalf("no peer took the turn of %v, which left", rivals[0])
			}
		}
	}
}

// BenchmarkSize measures what a change to a full table adds to its next use.
func BenchmarkSize(b *testing.B) {
	for name, each := range map[string]int{"1 a host": 1, "4 a host": 4, "20 a host": 20} {
		b.Run(name, func(b *testing.B) {
			all := sharing(rand.New(rand.NewPCG(1, 1)), 20_000/each, each, 0)
			table := tableOf(all)
			b.ReportAllocs()
			for b.Loop() {
				table.Remove(all[0])
				table.Add(all[0])
				table.Size()
			}
		})
	}
}

func TestAHostIsOneInEveryFormOfItsAddresses(t *testing.T) {
	for name, addresses := range map[string][]string{
		"IPv4":   {"1.2.3.1:1", "1.2.3.2:1", "1.2.3.255:1"},
		"mapped": {"1.2.3.1:1", "[::ffff:1.2.3.2]:1", "[::ffff:1.2.3.3]:1"},
		"IPv6":   {"[2001:db8:1::1]:1", "[2001:db8:1:2::1]:1", "[2001:db8:1:ffff::1]:1"},
	} {
		table := routing.NewTable(0, history.BySubnet.WithPeersPerHost(2))
		for i, at := range append(addresses, "1.2.4.1:1", "[2001:db8:2::1]:1") {
			table.Add(transport.Contact{ID: transport.ID(1+i) << 60, Addr: netip.MustParseAddrPort(at)})
		}
		if walked := len(table.Walk(0, 5)); table.Size() != 4 || walked != 4 {
			t.Errorf("%s: the size is %d, and a walk meets %d; want 4", name, table.Size(), walked)
		}
	}
}
